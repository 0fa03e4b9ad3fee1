package org.tallyway.archive.pack;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.runtime.store.ObjectId;

/**
 * All that is needed to fetch a block and to check it, with no further use of the archive.
 *
 * @param copies the object as it is listed, and then as it was before each time that it was remade
 */
record BlockPlace(List<ObjectId> copies, BlockRow row, Hash windowRoot, WrittenOff writtenOff) {
  ObjectId object() {
    return copies.getFirst();
  }

  /** Refuses any bytes but the block's. */
  Block open(byte[] bytes) {
    require(row.fits(bytes), "a block has changed");
    return new Block(bytes, windowRoot, writtenOff);
  }

  boolean holds(long slot) {
    return slot / Block.SLOTS == row.firstSlot() / Block.SLOTS;
  }
}
