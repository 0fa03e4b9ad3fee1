# A mended log replica never proved a new window again

**Found by** independent testing of the core under load and faults.

**How it showed.** A replica was mended with a peer's records, and `status` was content. It answered `retry` to every new proof until it was restarted. With all three like that, a demand went unanswered and the operator was slashed.

**Cause.** `HashList.append` read a finished tile back to hash it, after writing its rows. A bad row threw there, and left the mirror's two lists at different sizes. A whole copy had cured that by reopening them, and [mending](flawed-replicas-never-mend-each-other.md) does not.

**Fix.** A tile's root is worked out from the tree's right edge in memory, so an append reads nothing. Undoing a failed append, as the tester proposed, would hold the mirror up until the row was mended.

**Cost.** None.

**Test.** `RecoveryTest.sealsAndTheMirrorGoOnPastAFlippedBitAtTheEndOfAnyFile`. `MerkleListTest` holds the tree against a model.
