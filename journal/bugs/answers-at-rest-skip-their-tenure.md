# Some answers of a lane at rest did not wait for a tenure

**Found by** a review of [the fix for pauses](restore-loses-a-pause.md).

**How it showed.** In the log's rig, a paused lane that was restored just after a freeze or a cancellation had no record of it. A lane that had run out of windows under a silent board
acknowledged a payout, though a backup from that outage could have sealed those windows and gone on without it.

**Cause.** Both were exempt from `Lane.whenLasting`, so that they would work without the board.

**Fix.** The second exemption is gone. A freeze or cancellation still acts at once, and its answer waits up to 2 s for the tenure.

**Not taken.** A 503 after those 2 s. The ledger has the freeze or the cancellation, so the answer is true. Only its audit record can then be lost with the lane.

**Cost.** Once the board has been silent for 15 s, a lane answers as a paused one does that cannot reach it: after any change, payouts, orders and both feeds get 503 or `unknown`.

**Test.** `RestoredLaneTest.aLaneThatRanOutOfWindowsUnderASilentBoardAcknowledgesNothing` and `aFreezeOrCancellationInAPauseIsInTheFeedOfALaneThatIsRestoredAtOnce`.
