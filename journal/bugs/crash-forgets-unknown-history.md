# A crash made a replica forget that its state was of an unknown history

**Found by** reading the fix for [two histories](backup-from-before-rollback-pays-twice.md).

**How it showed.** A replica with a lost history's state and no log took a new log from its leader, and was killed before it had copied the state. At its next start the log seemed to vouch for that state, and it served.

**Cause.** The verdict was only in memory, and the log's change was on disk.

**Fix.** Before the log changes, the replica syncs an empty file among the state's own. A start that finds it replaces the state, and the file goes with that. It is not written at a start that only finds the log missing, so a disk that was merely not mounted condemns nothing.

**Cost.** One sync on the loop, once.

**Test.** `TwoHistoriesTest.suchAStateIsStillReplacedAfterACrashThatCameBeforeItsCopy`.
