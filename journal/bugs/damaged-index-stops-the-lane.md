# A lane whose index was damaged on every replica stayed stopped

**Found by** the fix for [the bond in that case](damaged-index-on-every-replica.md).

**How it showed.** One byte was flipped in a table of each replica's id index. The lane sealed its windows and never issued again.

**Cause.** RocksDB refuses every write once a compaction has met a bad block, and after a restart the next compaction meets it again.

**Fix.** With everything sealed and no sound peer for 5 s, a replica opens its files again. A store that had refused writes is then only read, and never compacted. A new one above it takes the writes.
So a bad block fails only the look-ups that need it, and such an id gets `no_leader`, never a second slot. On real processes the lane issued again after 10 s.

**Not taken.** Merging the replicas' readable keys. They hold the same ids in the same blocks, so like damage would have lost the same on all, and their books are flushed at different points.

**Later.** An index that opened nowhere still stopped the lane for good, and so did a payout's record in a bad block. This entry said that no fix was possible, since the ids were nowhere else. That was wrong: every command carries their hashes,
and they only had to be kept. Such an index is now [rebuilt from the journal](../journal-of-ids.md). If the journal is damaged in the same place on every replica too, the lane stays stopped, and keeps its old index.

**Cost.** Until a sound peer is copied, look-ups read two stores, each with its own cache, and `status` names the damage.

**Test.** `DamageTest.suchALaneIssuesAgain`, and `KeyValueTest.aStoreWhoseCompactionMetDamageTakesWritesOnceThatIsSetAside` with RocksDB itself.
`DamageTest.aLaneWhoseIdIndexesAllFailToOpenIssuesAgain`, `JournalTest` and `LostHistoryTest` cover the rebuild.
