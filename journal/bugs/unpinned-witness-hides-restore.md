# A restored shard paid again if its only witness had been unpinned

**Found by** independent testing of the core, by reading. A test then showed it.

**How it showed.** One watch was down from before the backup, and the other witnessed a grant and was then unpinned while the shard ran. The shard was restored, the first watch came back, and its old mark cleared the start.

**Cause.** A cold shard does not wait for a witness that is unpinned. That is how a person says that the disks are current, and the copy cannot tell when it was said.

**Fix.** After `restore --force` the disks are known not to be current. So a leader with [that command's note](backup-of-010-pays-twice-beside-empty-watches.md) records a rollback if any witness that the copy names is unpinned. A node deletes the note once its shard serves.

**Not covered.** A file-system snapshot leaves no note. The manual named only an unpinning while the shard is cold, and now names this too.

**Cost.** Such a restore needs `doubts resume` even if it lost nothing.

**Test.** `RollbackTest.aBackupIsNotClearedWithoutAWitnessThatHasBeenUnpinnedSince`.
For the snapshot, `RollbackTest.unpinningTheOnlyWatchThatSawAGrantClearsNoColdShard` and `BoardMarkTest.aShardThatGoesBackAfterItsOnlyWitnessWasUnpinnedGrantsNothingAgain`.

**Mended later.** Unpinning now clears no cold shard, and [the board's mark](../marks-on-the-board.md) finds a snapshot out.
