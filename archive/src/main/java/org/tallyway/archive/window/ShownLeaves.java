package org.tallyway.archive.window;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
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

  private static final int RECEIPT = 'p';

  private final KeyValue index;
  private final WrittenOff writtenOff;

  public ShownLeaves(KeyValue index, WrittenOff writtenOff) {
    this.index = index;
    this.writtenOff = writtenOff;
  }

  /** Keeps a proven receipt if its entry cannot be read, and says whether that is so. */
  public boolean keepIfLost(WindowReader reader, PublicPart part) {
    long slot = part.slot();
    boolean lost;
    try {
      lost = reader.leaf(Windows.indexOf(slot)).isEmpty();
    } catch (DamagedException damage) {
      lost = true;
    }
    if (lost) {
      index.write(
          new Batch()
              .put(key(SHOWN, slot), part.leafBytes().array())
              .put(key(RECEIPT, slot), part.toBytes()));
    }
    return lost;
  }

  /** Keeps one for a write-off, where the hash that could prove it is lost. */
  public void keepUnproven(PublicPart part) {
    if (index.get(key(RECEIPT, part.slot())) == null) {
      index.write(new Batch().put(key(RECEIPT, part.slot()), part.toBytes()));
    }
  }

  /** The first so many receipts that were kept for wanted slots. */
  List<PublicPart> receipts(LongPredicate wanted, int most) {
    List<PublicPart> found = new ArrayList<>();
    index.scan(
        key(RECEIPT, 0),
        key(RECEIPT, Long.MAX_VALUE),
        (_, value) -> {
          PublicPart part = Decoder.parse(value, PublicPart::decode);
          if (wanted.test(part.slot())) {
            found.add(part);
          }
          return found.size() < most;
        });
    return found;
  }

  /**
   * The leaf in a slot of the reader's window, from its entry or else as it was shown or written
   * off.
   */
  public Optional<Bytes> leaf(WindowReader reader, long slot) {
    try {
      return reader.leaf(Windows.indexOf(slot)).or(() -> shown(reader, slot));
    } catch (DamagedException damage) {
      return Optional.of(shown(reader, slot).orElseThrow(() -> damage));
    }
  }

  private Optional<Bytes> shown(WindowReader reader, long slot) {
    return Stream.concat(
            writtenOff.leaf(slot).stream(),
            Stream.ofNullable(index.get(key(SHOWN, slot))).map(Bytes::wrap))
        .filter(leaf -> reader.holds(Windows.indexOf(slot), leaf))
        .findFirst();
  }

  private static byte[] key(int kind, long slot) {
    return new Encoder(1 + Long.BYTES).u8(kind).i64(slot).toArray();
  }
}
