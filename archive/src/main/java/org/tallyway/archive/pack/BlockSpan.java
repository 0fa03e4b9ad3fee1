package org.tallyway.archive.pack;

import org.tallyway.protocol.window.Windows;

/**
 * What the node's own tables say of a block, and so all that is known of one that cannot be read.
 *
 * @param used how many slots its window uses
 * @param endPosition where its entries end in the stream of entries
 */
public record BlockSpan(BlockRow row, int used, long endPosition) {
  public long firstSlot() {
    return row.firstSlot();
  }

  public long position() {
    return row.position();
  }

  public long window() {
    return Windows.windowOf(firstSlot());
  }

  public int slots() {
    return Math.min(Block.SLOTS, used - Windows.indexOf(firstSlot()));
  }

  /** Whether these are the block's bytes. */
  public boolean fits(byte[] bytes) {
    return row.fits(bytes);
  }
}
