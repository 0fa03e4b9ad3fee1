# A return that was undone after the upgrade came back with a backup of 0.2.0

**Found by** independent testing of the operator's tools.

**How it showed.** After the restore and `doubts resume`, the look-up said `returned`, and every step exited 0.

**Cause.** The returns of 0.2.0 were numbered once the shard served, which was after the resumption. That passed for a person's confirmation.

**Fix.** The leader numbers them in the resumption's own entry, ahead of it. A resumption that 0.2.0 logged replays as before.

**Cost.** None.

**Test.** `RollbackTest.aReturnThatTheLastReleaseRecordedIsInDoubtAfterAResumptionToo`.
