package org.tallyway.archive.pack;

import java.util.LinkedHashMap;
import java.util.Optional;

/** The last blocks that were opened, for callers that read neighbouring slots one at a time. */
final class BlockCache {
  /** About 100 KB each, once all of their tiles are decoded. */
  private static final int KEPT = 64;

  private final LinkedHashMap<Long, Block> blocks = new LinkedHashMap<>(KEPT, 1, true);

  synchronized Optional<Block> holding(long slot) {
    return Optional.ofNullable(blocks.get(slot / Block.SLOTS));
  }

  synchronized void clear() {
    blocks.clear();
  }

  /** Checks a block's bytes, and keeps it. */
  Block open(BlockPlace place, byte[] bytes) {
    return keep(place, place.open(bytes));
  }

  Block keep(BlockPlace place, Block block) {
    synchronized (this) {
      blocks.put(place.row().firstSlot() / Block.SLOTS, block);
      if (blocks.size() > KEPT) {
        blocks.pollFirstEntry();
      }
    }
    return block;
  }
}
