package org.tallyway.ledger.store;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/**
 * The held attempts that the log wants back, so as to judge them again, and those that have come
 * back. The latter are kept for ever: their payments may be sent again, so every copy of a file
 * that has one must stay void.
 */
public final class TakeBacks {
  private final KeyValue store;
  private final ParkedSlots wanted;
  private final Map<SlotId, List<Long>> unwritten = new TreeMap<>();

  TakeBacks(KeyValue store) {
    this.store = store;
    wanted = new ParkedSlots(store, Keys.WANTED_BACK);
  }

  /** A wish ends with the attempt that it met. */
  public ParkedSlots wanted() {
    return wanted;
  }

  public void noteTakenBack(SlotId slot, long attempt) {
    unwritten.put(slot, Stream.concat(takenBackIn(slot).stream(), Stream.of(attempt)).toList());
  }

  public List<Long> takenBackIn(SlotId slot) {
    List<Long> newest = unwritten.get(slot);
    if (newest != null) {
      return newest;
    }
    byte[] stored = store.get(Keys.TAKEN_BACK.of(slot.lane(), slot.slot()));
    return stored == null
        ? List.of()
        : Decoder.parse(stored, in -> in.list(in.remaining(), Decoder::i64));
  }

  void writeTo(Batch batch) {
    wanted.writeTo(batch);
    unwritten.forEach(
        (slot, attempts) ->
            batch.put(
                Keys.TAKEN_BACK.of(slot.lane(), slot.slot()),
                new Encoder().u8(Wire.VERSION).list(attempts, Encoder::i64).toArray()));
    unwritten.clear();
  }
}
