# A snapshot of a running lane signed slots twice

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** A copy of the lane's disks was started beside the lane. Slots were signed twice in 3 of 6 seeds.

**Cause.** The copy took the next tenure, and the running lane, which never asks again, went on filling the same windows.

**Fix.** `TenureCheck` bids only once the board has shown the lane standing still for 3 s. A lane whose replicas all crashed pays that wait. See [Which of two copies of a lane may work](../cloned-lane.md#a-snapshot-of-a-lane-that-keeps-running).

**Test.** `ClonedLaneTest.aCopyOfARunningLaneNeverIssues` and `norDoesOneThatWasMadeAsTheLaneResumed`.
