# A stopped worker's doubt was paid a minute later

**Found by** independent testing of release 0.5.0, on real processes.

**How it showed.** A cash-out was in doubt when its worker was stopped. The bank came back after 60 s, and the gateway fenced the attempt and paid a new one.

**Cause.** The backlog compared only what had not gone out, and a doubt counts as gone.

**Fix.** [One gate](../one-gate-for-stops.md) in the dispatcher judges every try. The doubt is parked, and is listed once it proves unsent.

**Cost.** At a bank with keys, a stopped doubt that no look-up ends needs a person, even after the stop is lifted.

**Test.** `StopGateTest.nothingThatAStopCoversLeavesUnlessItsAnswerNamesIt` fails on 22 of its 24 seeds without the gate.
