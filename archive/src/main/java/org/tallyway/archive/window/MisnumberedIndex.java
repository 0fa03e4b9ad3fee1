package org.tallyway.archive.window;

import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.tallyway.archive.pack.StoredEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * Finds an account's {@link Misnumbered} leaves, and the malformed ones that bear its tag. Those,
 * and one that reuses an ordinal, are in no chain, so nothing else leads to them. An honest log's
 * index is empty.
 */
public final class MisnumberedIndex {
  /** Sets these keys apart from the store's others. */
  private static final int LEAF = 'x';

  /**
   * Present once every sealed window is indexed. Release 0.1.0 indexed none, and 0.2.0, whose key
   * was one letter, left out malformed leaves.
   */
  private static final byte[] WHOLE = {'w', 2};

  /** A leaf's place, and how many ordinals above the next in turn it is; negative if below. */
  public record Item(long slot, long skipped) {}

  private final KeyValue index;
  private final WindowStore windows;

  public MisnumberedIndex(KeyValue index, WindowStore windows) {
    this.index = index;
    this.windows = windows;
    if (windows.sealedWindows() == 0) {
      complete(LongStream.empty());
    }
  }

  public boolean isWhole() {
    return index.get(WHOLE) != null;
  }

  /** Indexes the sealed windows that an earlier release stored, given all that may need it. */
  public void complete(LongStream suspectWindows) {
    if (!isWhole()) {
      suspectWindows.filter(window -> window < windows.sealedWindows()).forEach(this::indexWindow);
      index.write(new Batch().put(WHOLE, new byte[] {1}));
    }
  }

  /**
   * Shows a tag's items in a range of slots to {@code visitor}, in order, while it returns true.
   */
  public void visit(Hash tag, long fromSlot, long endSlot, Predicate<Item> visitor) {
    if (fromSlot < endSlot) {
      index.scan(
          key(tag, fromSlot),
          key(tag, endSlot),
          (_, value) -> {
            var in = new Decoder(value);
            return visitor.test(new Item(in.i64(), in.i64()));
          });
    }
  }

  /** Indexes a leaf unless it carries the ordinal after {@code previousCount}. */
  static void note(Batch batch, Leaf leaf, long previousCount) {
    long skipped = leaf.ordinal() - previousCount - 1;
    if (skipped != 0) {
      batch.put(
          key(leaf.tag(), leaf.slot()),
          new Encoder(2 * Long.BYTES).i64(leaf.slot()).i64(skipped).toArray());
    }
  }

  private void indexWindow(long window) {
    SealedWindow sealed = windows.sealed(window);
    WindowReader reader = windows.reader(window, sealed);
    var batch = new Batch();
    for (int i = 0; i < sealed.used(); i++) {
      long slot = Windows.firstSlot(window) + i;
      reader
          .stored(i, 1)
          .forEach(
              stored ->
                  Leaf.tagged(stored.raw().leaf(), slot)
                      .ifPresent(leaf -> note(batch, leaf, countBefore(stored))));
    }
    index.write(batch);
  }

  private long countBefore(StoredEntry stored) {
    return stored.previous() == 0 ? 0 : windows.follow(stored.previous()).leaf().ordinal();
  }

  private static byte[] key(Hash tag, long slot) {
    return new Encoder(1 + Hash.BYTES + Long.BYTES).u8(LEAF).put(tag).i64(slot).toArray();
  }
}
