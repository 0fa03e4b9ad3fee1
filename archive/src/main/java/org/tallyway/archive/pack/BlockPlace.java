package org.tallyway.archive.pack;

import static org.tallyway.protocol.wire.InvalidException.require;

import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.store.ObjectId;

/** All that is needed to fetch a block and to check it, with no further use of the archive. */
record BlockPlace(ObjectId object, BlockRow row, Hash windowRoot, WrittenOff writtenOff) {
  /** Refuses any bytes but the block's. */
  Block open(byte[] bytes) {
    require(BlockRow.digestOf(bytes) == row.digest(), "a block has changed");
    return new Block(bytes, windowRoot, writtenOff);
  }

  boolean holds(long slot) {
    return slot / Block.SLOTS == row.firstSlot() / Block.SLOTS;
  }
}
