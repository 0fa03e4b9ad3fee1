# An added lane could put rows into a closed period

**Found by** review, and then forced in a test.

**How it showed.** A lane whose clocks were an hour behind was added, and dated its first decisions in an hour that had been answered as closed.

**Cause.** A period closes once every lane that may hold decisions has passed its end. An added lane counts only once another has ceded ids to it, and its time began at its own clocks.

**Fix.** Time goes with the ids. A lane that cedes says what its time was by then. The heir takes no answer from it, and so issues nothing, until it has replicated a time at least as late.
A period that closed without the heir was read from every earlier lane before that lane ceded, so it ends no later.

Counting each lane from its amendment would have been less code. But a lane that is added and never started would then have stopped every search.

**What it costs.** Each node of the new lane waits for a few more commands, once. An heir also inherits a time that a majority of wrong clocks has put into the future, as it must, since those periods are closed.

**Test.** `RecordsFeedTest.anAddedLaneWhoseClocksLagAddsNoRowToAClosedPeriod`.
