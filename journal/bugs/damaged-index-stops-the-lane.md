# A lane whose index was damaged on every replica stayed stopped

**Found by** the fix for [the bond in that case](damaged-index-on-every-replica.md).

**How it showed.** One byte was flipped in a table of each replica's id index. The lane sealed its windows and never issued again.

**Cause.** RocksDB refuses every write once a compaction has met a bad block, and after a restart the next compaction meets it again.

**Fix.** With everything sealed and no sound peer for 5 s, a replica opens its files again. A store that had refused writes is then only read, and never compacted. A new one above it takes the writes.
So a bad block fails only the look-ups that need it, and such an id gets `no_leader`, never a second slot. On real processes the lane issued again after 10 s.

**Not taken.** Merging the replicas' readable keys. They hold the same ids in the same blocks, so like damage would have lost the same on all, and their books are flushed at different points.

**What is open.** If no replica can open its index of ids at all, the lane seals and stays stopped. No fix is possible: the ids are nowhere else in the clear, so a repeat could be paid twice.
It also stops again whenever its writer needs a payout's record that lies in a bad block. It then tries again, at most five minutes apart.

**Cost.** Until a sound peer is copied, look-ups read two stores, each with its own cache, and `status` names the damage.

**Test.** `DamageTest.suchALaneIssuesAgain`, and `KeyValueTest.aStoreWhoseCompactionMetDamageTakesWritesOnceThatIsSetAside` with RocksDB itself.
`DamageTest.aLaneWhoseIdIndexesAllFailToOpenIssuesAgain` is expected to fail.
