# Rows that the index had dropped stayed on its disk, in the clear

**Found by** reading, in independent testing of restarts and object stores.

**How it showed.** In a test, a decision's id was still in the index's files after its month had been dropped.

**Cause.** Dropping only marks a range as deleted. RocksDB rewrites files when new keys overlap them, and none overlaps the oldest.

**Fix.** After each day's drop, and at each start, the index compacts the dropped ranges on a thread of its own. That also clears what an earlier release left.

**Cost.** The files at the edge of those ranges are rewritten once a day. Not measured.

**Test.** `AnswersTest.aDroppedDecisionLeavesTheDisk`.
