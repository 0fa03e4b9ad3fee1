# `backup` of a linked data directory copied nothing and succeeded

**Found by** independent testing of backup and restore.

**How it showed.** Three backups and three restores exited 0, and the shard had nothing to start from.

**Cause.** The walk did not follow links. The replication log was listed the same way, so a linked `raft/` looked blank at every start.

**Fix.** `FileTrees.walk` follows links, and deleting still does not. `backup` fails on a link that leads nowhere. It and `restore` refuse a copy with no data, or a replica's without `raft/` or `state/`. Both now sync the directories too.

**Cost.** A node that has never run, and a gateway, can no longer be backed up.

**Test.** `MainTest.aBackupFollowsLinksAndFailsRatherThanLeaveDataOut` and `anEmptyBackupIsNotRestored`; `LostDiskTest.aLogOnAnotherDiskIsFoundThroughItsLink`.
