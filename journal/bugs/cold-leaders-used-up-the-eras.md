# Cold leaders used up a shard's eras

**Found by** the review of [an earlier fix](offers-of-freezes-hid-a-rollback.md), and left as a limit.

**Cause.** A shard keeps 4,096 eras, and trusts an older mark. Each cold leader that took an order began an era. So an old copy that heard nobody for that many elections dropped the era of the marks that it lacked, and paid again.

**Fix.** No mark is ever given in such an era, so one serves all cold leaders. It has a fixed id, by which the next leader knows that it may write at once. That needs no new command, and 0.5.0 replays it alike. The proposed fixes, replacing the last era or refusing writes near the limit, both needed a stored count.

**Cost.** None.

**Test.** `OldCopyTest.notEvenIfEachOfThoseLeadersTakesAnOrder`.
