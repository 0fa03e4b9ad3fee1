# A new replica passed for a whole copy before it had the old history

**Found by** reading how a replica is copied, once history was in [objects](../history-in-objects.md).

**How it showed.** A replica that had taken a peer's state, and none of its 50 objects, reported no concern. So `status` said that nothing needed attention, and `member remove` and `backup` went ahead.
An operator who replaced the replicas in turn, waiting for each to be ready, could delete the log's last copies of old objects. The only alert comes after an hour.

**Cause.** A replica used to vote only with all history, so "ready" also meant "whole". Objects parted the two, and only `stores show` knew.
A backup also took the note of how far the fetching had come, which on a running node is newer than its list of files. The restored node then reported that it lacked nothing.

**Fix.** The replica still votes and answers early. Until it has tried every object, it reports a concern, and `member remove` waits. In a log that never had a store it is also not ready, and gives no backup. A backup leaves the note out.

**Not taken.** Withholding the vote, which takes hours on an old log. Staying unready until every object is there: one that is lost for good would leave no replica ready. That stays a concern.

**The same, in a backup.** That fix asked the node whether it was whole. A stopped node, a watch, a log with stores and a node that had lost a file still gave backups that lacked objects.
Now the command asks the finished copy: it reads the copy's own lists of objects, and each must be in the copy with its hash, or in one of the node's stores at that moment. The node's notes of what it has uploaded count for nothing.
So the command needs the stores' credentials, reads the objects a second time, and refuses for ever if an object is lost for good.

**What remains.** With dropped local copies, only `stores show` says that a replica is still fetching.

**Test.** `UpkeepTest.aReplicaThatTookAPeersStateWarnsUntilItHasFetchedEveryObject` and `MainTest.aBackupCarriesNoNoteThatObjectsWereFetched`. `e2e.MissingObjectsTest` covers readiness, `member remove` and each kind of backup, and `CopiedFolderTest` the stores.
