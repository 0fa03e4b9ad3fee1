# A new leader went on paying a stopped worker

**Found by** independent testing of release 0.5.0, on real processes.

**How it showed.** The leader crashed 20 s after a stop, and 26 cash-outs were paid over 32 s after it.

**Cause.** `Takeover` tested bars and freezes, and no stop.

**Fix.** [One gate](../one-gate-for-stops.md) in the dispatcher judges every try, whoever opened the payout.

**Test.** `StopGateTest.nothingThatAStopCoversLeavesUnlessItsAnswerNamesIt` fails on 22 of its 24 seeds without the gate.
