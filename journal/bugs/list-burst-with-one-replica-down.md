# A burst of requests for a list convicted an honest operator

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** 65,000 requests on one connection, with the engine's token, stalled sealing while one replica was down. With all three up, they filled the heap of one leader after another. Nothing was refused.

**Cause.** Look-ups, lists, cancellations and events had no admission. They queued with the archive's writes, and went on after their caller had gone.

**Fix.** Every route has a bounded door, the leader bounds each kind of question, and callers' reads have threads of their own. See [No caller can cost the bond](../admission.md).

**Test.** `FloodedRoutesTest`, `DoorTest.aFloodIsRefusedAndLeavesOtherRoutesAlone` and `CrowdedReadsTest.aSearchThroughABacklogEndsWhenItsCallerLeaves`.
