# A cold shard opened without a witness that its trust file lacked

**Found by** independent testing of restores with divided watches.

**How it showed.** With the trust file from before the division, 20 of 20 receipts were paid twice while the processes that had seen them ran.

**Cause.** A cold shard waited only for the names that its trust file listed and that the other replicas had already confirmed.

**Fix.** It also waits for every process on its replicated [roster](old-ledger-unwitnessed.md), and for each key that it pins and cannot name. Only most voters' word that a key is not pinned excuses one. A process leaves the roster only while the shard serves.

**Cost.** A cold shard waits for a pinned key that no trust file lists. Its health names the key.

**Test.** `RollbackTest.aColdShardWaitsForAWitnessThatItsTrustFileHasLost` and `aColdShardWaitsForAPinnedKeyThatHasNoName`.
