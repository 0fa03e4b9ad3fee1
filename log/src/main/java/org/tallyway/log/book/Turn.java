package org.tallyway.log.book;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * A moment at which a bank's queue had moved on as far as one payout, so that those behind it were
 * only waiting their turn.
 *
 * @param hurried whether that was the queue of instant payouts, which no file holds up
 * @param sinceUtcMs when that payout had joined the queue
 */
public record Turn(long slot, boolean hurried, long sinceUtcMs, long utcMs) implements Wire {
  /** For each bank. Its three queues together make fewer within one age limit. */
  private static final int KEPT = 4 * PayoutRules.TURNS_IN_AGE_LIMIT;

  /** Oldest first. */
  static List<Turn> of(KeyValue store, String bank) {
    byte[] stored = store.get(key(bank));
    return stored == null ? List.of() : Decoder.parse(stored, in -> in.list(KEPT, Turn::decode));
  }

  /** Any with a later time was dated by a wrong clock, and goes. */
  void addTo(Batch write, KeyValue store, String bank) {
    List<Turn> all = new ArrayList<>(of(store, bank));
    all.removeIf(other -> other.utcMs > utcMs);
    all.add(this);
    Wire kept = out -> out.list(all.subList(Math.max(0, all.size() - KEPT), all.size()));
    write.put(key(bank), kept.toBytes());
  }

  @Override
  public void encode(Encoder out) {
    out.number(slot).bool(hurried).number(sinceUtcMs).number(utcMs);
  }

  private static Turn decode(Decoder in) {
    return new Turn(in.number(), in.bool(), in.number(), in.number());
  }

  private static byte[] key(String bank) {
    return Keys.TURNS.begin(new Encoder()).text(bank).toArray();
  }
}
