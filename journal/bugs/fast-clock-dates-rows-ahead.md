# One fast clock dated rows in the future

**Found by** review, and then forced in a test.

**How it showed.** Two of three replicas started, one with its clock a year ahead. New decisions were rows of next year, and so missing from this month's export.

**Cause.** One time served two uses. Of two clocks, a payout's age should go by the later, so that nothing too old is sent. Its row should go by the earlier.

**Fix.** A batch has a `Stamp` with both. Every row is now dated by a time that a majority have reached. When the two agree, its bytes are those of older releases.

Two simpler ways lost. With the earlier time for both, one slow clock makes every new payout too old. Issuing nothing until the clocks agree stops payments for the sake of a date.

**What remains.** With two clocks that disagree, nobody can tell which is right. If the wrong one is slow, the lane's time stands still until the third replica is heard. Rows then have that time, which is too early but in no closed period,
and a later period is refused and not closed. The same holds for a leader that has heard no peer yet; it asks every 50 ms.

**Test.** `RecordsFeedTest.oneFastClockDatesNoRowInTheFutureWhileAReplicaIsUnheard`.
