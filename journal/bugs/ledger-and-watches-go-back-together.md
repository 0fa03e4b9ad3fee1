# A shard that went back to snapshots with all of its watches paid again

**Found by** reading the rollback guard. It was then listed as a known issue.

**Cause.** The only evidence of a shard's progress was on its watches' disks, and a site's snapshots take those back too.

**The wrong guess.** This was held to have no fix, since a mark that is posted now and then only shortens the window. But it shortens it from any age to seconds, and real snapshots are hours old.

**Fix.** The shard also keeps [a mark on the board](../marks-on-the-board.md), and a cold shard must cover it.

**What remains.** Snapshots from after the board's last mark look like a power cut. They lack at most one lease of grants.

**Cost.** Grants stop 15 s after the board was last heard.

**Test.** `BoardMarkTest.aShardThatGoesBackToSnapshotsWithAllOfItsWatchesGrantsNothingAgain`; `SimulationTest.aSiteThatIsPutBackToSnapshotsPaysNothingAgain`; and on real processes, `RollbackTest.aSiteOnOldSnapshotsPaysNothingAgainAndCallsNoReturnedPaymentPaid`.
