package org.tallyway.ledger.store;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.spend.Earmark;

/** The earmarks that an older release left standing, until they become orphans. */
public final class Earmarks {
  /** A second's worth, at more than twice the usual peak. */
  public static final int LIMIT = 16_384;

  private final Map<SlotId, Earmark> standing = new LinkedHashMap<>();
  private long link;
  private boolean unwritten;

  Earmarks(KeyValue store) {
    byte[] stored = store.get(Keys.EARMARKS.first());
    if (stored != null) {
      link =
          Decoder.parse(
              stored,
              in -> {
                in.list(LIMIT, Earmark::decode).forEach(each -> standing.put(each.slot(), each));
                return in.i64();
              });
    }
  }

  public boolean isEmpty() {
    return standing.isEmpty();
  }

  /** Oldest first. A live view. */
  public Collection<Earmark> all() {
    return standing.values();
  }

  /** Does nothing if the slot has one, or there is no room. */
  public void add(Earmark earmark) {
    if (standing.size() < LIMIT) {
      standing.putIfAbsent(earmark.slot(), earmark);
      unwritten = true;
    }
  }

  public void remove(SlotId slot) {
    unwritten |= !standing.isEmpty() && standing.remove(slot) != null;
  }

  /** The number by which the next entry shows that it follows on from the last. */
  public long link() {
    return link;
  }

  public void link(long next) {
    link = next;
    unwritten = true;
  }

  void writeTo(Batch batch) {
    if (unwritten) {
      batch.put(
          Keys.EARMARKS.first(),
          new Encoder().u8(Wire.VERSION).list(List.copyOf(all())).i64(link).toArray());
      unwritten = false;
    }
  }
}
