# One damaged record made its 31 neighbours unreadable

**Found by** independent testing of the board.

**How it showed.** `prove` failed for a sound entry that a statement listed, and the watches gave up all 32 entries of the tile.

**Cause.** A read by slot took the whole tile's records at once, and failed with any of them.

**Fix.** After such a failure, `RecentWindow` looks for the tile's sound records, and gives them if they are all that was asked for and match the tile's hashes. The flaw is noted for repair as before.

**Test.** `BesideALostEntryTest.theOthersOfItsTileAreReadBySlot`.
