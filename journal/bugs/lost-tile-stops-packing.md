# A lost tile of hashes stopped the packing for good

**Found by** reading, as what remained of [lost-entry-stops-packing](lost-entry-stops-packing.md).

**How it showed.** With an entry and its tile damaged, nothing more was packed, whatever `give_up_before_window` said.

**Cause.** A tile says where its 32 entries lie, and holds their hashes. The packer, the loans among peers and the refill from a watch all needed it.

**Fix.** `TileSalvage` works bad tiles out again from the entries between the sound ones. If every entry is there, nothing is lost and no leave is needed.
Otherwise the replica asks its peers for the tile, and the watches for the entries with their own proof. A hash that is still unknown is stored as zeros.
A block then gives its other entries as before, and no proof that would need that hash. None could be made anyway.

The first fix also asked for the proof of an entry of which a watch had only the leaf. On real processes that passed for silence, so the packing waited for the watch.

**Cost.** Earlier releases take such a block for damaged. Its entries without a proof are checked only by the node's digest of the block.
A peer that has already packed the window lends its entries, and not a lost entry's hash, so that peer alone may keep the proofs.

**Test.** `PackingTest.packingPassesAnEntryThatIsGivenUpThoughItsTileIsLostToo` and `packingPassesAWindowThatHasLostAllItsTiles`, and three in `GivingUpTest`. Each of those three fails on the commit before its fix.
