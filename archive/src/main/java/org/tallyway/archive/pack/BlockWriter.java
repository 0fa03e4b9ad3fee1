package org.tallyway.archive.pack;

import java.util.Optional;
import org.tallyway.archive.tree.Tile;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.receipt.Entry;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.Halt;

/** Makes one {@link Block}, as a pure function of its slots and its window's tree. */
public final class BlockWriter {
  private static final int USUAL_SLOT_BYTES = 224;
  private static final int MAX_HEADER_BYTES = 640;

  private final long firstSlot;
  private final long firstPosition;
  private final Encoder slots = new Encoder(Block.SLOTS * USUAL_SLOT_BYTES);
  private final int[] tileBytes = new int[Block.SLOTS / Tile.WIDTH];
  private final int[] tileSpans = new int[Block.SLOTS / Tile.WIDTH];
  private long position;
  private int count;

  /** {@code position} is that of the block's first entry in the stream of entries. */
  public BlockWriter(long firstSlot, long position) {
    this.firstSlot = firstSlot;
    this.position = position;
    firstPosition = position;
  }

  /** Leaves out the slot and the commitment, unless a crooked operator sealed other bytes there. */
  public void add(StoredEntry stored) {
    int before = slots.size();
    Optional<Entry> ordinary =
        stored
            .raw()
            .wellFormed(firstSlot + count)
            .filter(
                entry ->
                    stored.previous() <= position
                        && entry.body().commitment().equals(entry.leaf().commitment()));
    if (ordinary.isPresent()) {
      Leaf leaf = ordinary.get().leaf();
      Body body = ordinary.get().body();
      slots
          .number((long) Block.ORDINARY + body.ciphertext().length())
          .put(leaf.tag())
          .number(leaf.ordinal());
      slots.number(
          stored.previous() == 0 ? 0 : position - StoredEntry.positionOf(stored.previous()));
      slots.put(body.keyHash()).raw(body.salt().array()).raw(body.ciphertext().array());
    } else {
      slots.number(Block.VERBATIM).number(stored.previous()).put(stored.raw());
    }
    added(slots.size() - before, stored.span());
  }

  /** Adds a leaf whose entry is not held. The next entry is at {@code nextPosition}. */
  public void addHash(Hash leaf, long nextPosition) {
    int before = slots.size();
    slots.number(Block.HASH_ONLY).put(leaf).number(nextPosition - position);
    added(slots.size() - before, Math.toIntExact(nextPosition - position));
  }

  /** Where the next entry lies in the stream of entries. */
  public long position() {
    return position;
  }

  /**
   * The block's bytes, once all of its slots are added.
   *
   * @param used how many slots the window uses
   * @param window its tree {@link Windows#withVoids with voids}, of which levels from 5 up are read
   */
  public byte[] finish(int used, Subtrees window) {
    int first = Windows.indexOf(firstSlot);
    Halt.check(count == Math.min(Block.SLOTS, used - first), "a block is full, or ends its window");
    var out =
        new Encoder(MAX_HEADER_BYTES + slots.size())
            .u8(Block.VERSION)
            .number(firstSlot)
            .number(used);
    for (int level = Block.HEIGHT; level < Windows.BITS; level++) {
      if (Block.hasSibling(first, level, used)) {
        out.put(window.hash(level, (first >> level) ^ 1));
      }
    }
    out.number(firstPosition);
    for (int tile = 0; tile * Tile.WIDTH < count; tile++) {
      out.put(window.hash(Tile.HEIGHT, (long) first / Tile.WIDTH + tile))
          .number(tileBytes[tile])
          .number(tileSpans[tile]);
    }
    return out.raw(slots.toArray()).toArray();
  }

  private void added(int bytes, int span) {
    tileBytes[count / Tile.WIDTH] += bytes;
    tileSpans[count++ / Tile.WIDTH] += span;
    position += span;
  }
}
