package org.tallyway.archive.window;

import java.util.Optional;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.DamagedException;
import org.tallyway.runtime.store.KeyValue;

/**
 * The leaves of lost entries that demands have shown. A watch that missed the demand, or has
 * forgotten it, learns here whose the entry was. Any thread may use it.
 */
public final class ShownLeaves {
  /** Sets them apart from the store's other keys. */
  private static final int SHOWN = 's';

  private final KeyValue index;

  public ShownLeaves(KeyValue index) {
    this.index = index;
  }

  /** Keeps a slot's proven leaf if its entry cannot be read, and says whether that is so. */
  public boolean keepIfLost(WindowReader reader, long slot, Bytes leaf) {
    boolean lost;
    try {
      lost = reader.leaf(Windows.indexOf(slot)).isEmpty();
    } catch (DamagedException damage) {
      lost = true;
    }
    if (lost) {
      index.write(new Batch().put(key(slot), leaf.array()));
    }
    return lost;
  }

  /** The leaf in a slot of the reader's window, from its entry or else as it was shown. */
  public Optional<Bytes> leaf(WindowReader reader, long slot) {
    try {
      return reader.leaf(Windows.indexOf(slot)).or(() -> shown(reader, slot));
    } catch (DamagedException damage) {
      return Optional.of(shown(reader, slot).orElseThrow(() -> damage));
    }
  }

  private Optional<Bytes> shown(WindowReader reader, long slot) {
    return Optional.ofNullable(index.get(key(slot)))
        .map(Bytes::wrap)
        .filter(leaf -> reader.holds(Windows.indexOf(slot), leaf));
  }

  private static byte[] key(long slot) {
    return new Encoder(1 + Long.BYTES).u8(SHOWN).i64(slot).toArray();
  }
}
