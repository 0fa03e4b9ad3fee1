# An unpinned watch's outcomes verified for another hour

**Found by** a review of the project's records. It was not run on real processes.

**Cause.** A pinning lasted an hour, to be safe from wrong clocks, though it is renewed every minute.

**Fix.** It lasts two minutes. A watch renews it every 15 s, and turns to another ledger replica if what it got would soon end by the board's calendar.

**What remains.** The two minutes. A statement is checked offline, so nothing can be called back. The life cannot fall under a minute while watches of 0.2.0 must work, and
a dishonest watch can always ask as those do. A ledger replica whose clock is fast adds its error.

**Cost.** If every ledger replica's clock is two minutes slow, only the payment side's own watches give outcomes. For a watch of 0.2.0, one minute on the replica that it asks is enough.

**Test.** `PinnerTest` and `PinningFeedTest`.
