# A frozen leader woke among replicas on old disks, and granted at once

**Found by** independent testing of restores.

**How it showed.** 50 of 50 receipts were paid twice, though a pinned watch that was down held a later mark.

**Cause.** A leader that had opened never closed, and followers became warm merely by hearing that it was granting. Others' warmth was believed for 2 s by a clock that a frozen machine stops.

**Fix.** Warmth is now said of one life of a process, by Raft's boot id, and has no age. An entry is *sure* once a majority of warm lives holds it (`WarmQuorum`). Marks cover only sure entries, so no grant leaves without one, and other replies wait for that too. A new life becomes warm when it holds a sure entry that was proposed after it began. A leader that commits for 1 s without a warm majority goes cold. A watch without a mark is given one only after a new sure entry, or a stale leader would make good what it had lost. See also [the shared design](old-ledger-unwitnessed.md).

**Cost.** One empty entry for each restart of a replica. If one replica restarts while another is out of reach, the shard must hear every pinned watch.

**Test.** `RollbackTest.aLeaderThatWakesAmongReplicasOnOldDisksHearsEveryWatchFirst` and `aLeaderThatWakesGivesNoMarkToAWatchThatHasLostALaterOne`.
