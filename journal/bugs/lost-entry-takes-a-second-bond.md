# One lost entry takes a second bond when its worker demands it (open)

**Found by** independent testing of the fixes to the core.

**How it showed.** A watch's range demand took one bond, and `statement --demand` for the same entry took the next.

**Cause.** A missed range settles only demands for its window's slots. An entry demand names a tag and an ordinal, and the lost leaf was all that tied those to a slot. By reading, a missed inclusion demand settles nothing either.

**Not fixed,** and no code was tried. The board could take the account's neighbouring leaves as proof that the entry was due by the paid window. A last entry has no later neighbour.

**Test.** `OneBondTest.aLostEntryCostsOneBondThoughItIsAskedForByItsSlotAndItsOrdinal` is expected to fail.
