# An interrupted `up --replace` could not be finished

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** It was stopped once the board had the amendment, and running it again failed.

**Cause.** The second run did not take up the amendment that the board had enacted.

**Fix.** `SeatChange` first takes it up from what the board's nodes have saved.

**Test.** `ReplacedPartyTest.aReplacementThatWasInterruptedIsFinishedByTheSameCommand`.
