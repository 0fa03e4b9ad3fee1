# A snapshot of a running lane signed slots twice

**Found by** stress tests, a code audit and public incident reports, which together gave the first list of 0.2.0's faults.

**How it showed.** A copy of the lane's disks was started beside the lane. Slots were signed twice in 3 of 6 seeds.

**Cause.** The copy took the next tenure, and the running lane, which never asks again, went on filling the same windows.

**Fix.** `TenureCheck` waits before it bids. That was first for 3 s, [which was too short](copy-of-cut-off-lane-issues.md). See [Which of two copies of a lane may work](../cloned-lane.md#a-snapshot-of-a-lane-that-keeps-running).

**Test.** `ClonedLaneTest.aCopyOfARunningLaneNeverIssues` and `aCopyThatWasMadeAsTheLaneResumedNeverIssues`.
