# One slow disk blocked every election, and an honest operator lost the bond

**Found by** independent testing, with `strace` delaying one follower's syncs by 400 ms.

**How it showed.** The leader's machine was lost. The other two went through over 80 terms and elected nobody. Nothing was sealed, and the operator was convicted. A shard did the same, and a board with slow disks changed leaders without end.

**Cause.** A candidate gave up after 150 to 250 ms, and no vote may leave before it is synced. That wait never grew.

**Fix.** A voter says that its vote is coming, and the election [waits for it](../slow-is-not-dead.md). That entry has the six other places that took slow for dead.

**Cost.** None that shows on quick disks.

**Test.** `SlowDiskTest` in `replication` and in `board`, the simulator's `SlowDisksTest`, and the promise check's plan `slow-disks`.
