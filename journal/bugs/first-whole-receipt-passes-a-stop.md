# A stopped payout's first whole receipt was given out

**Found by** independent testing of release 0.5.0, on real processes. A record of clients' requests showed it in all of its 12 runs.

**How it showed.** A repeat of a resumed decision, and the list entry of a batch's row that a stop had caught, had the private part. A gateway paid both under the stop.

**Cause.** Answers tested only whether a decision was ever cleared.

**Fix.** Every answer asks [the gate](../one-gate-for-stops.md). Only a decision that had its whole receipt as it was logged gets it again.

**Test.** `StopGateTest.nothingThatAStopCoversLeavesUnlessItsAnswerNamesIt` fails on 22 of its 24 seeds without the gate.
