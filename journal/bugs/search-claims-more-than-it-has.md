# A search left out a payout from before its `until`

**Found by** a client that searched for each payout as soon as it was acknowledged, around the loss of a leader.

**How it showed.** 2 of 1,851 searches lacked a payout whose `logged_at_ms` was 3 and 5 ms before their `until`.

**Cause.** `until` was the index's own clock at the start of its last read. That read has all that was committed by then. But a decision is dated when it is proposed, by the lane's clocks, and is committed later.
The lost leader was a wrong lead: the gap is always there, and a slow commit only widens it. Totals were right, because they go by the lane's own time.

**Fix.** One rule for every answer: `until` is the least of the lanes' own times, under which nothing is ever entered later. A search has each lane move that time on, as totals do.

**What it costs.** A search adds a command of about 20 bytes to each lane. Searches share those, so a lane gets at most 100 a second.

**Test.** `AnswersTest.aPayoutThatIsDatedBeforeASearchAndCommittedAfterItIsNotBeforeItsUntil`.
