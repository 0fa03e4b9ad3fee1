package org.tallyway.watch.audit;

import java.util.List;
import java.util.Optional;
import org.tallyway.archive.Notes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.watch.mirror.LostSlots;

/**
 * What a {@link Loss} had learnt, for after a restart. The operator can make each step of the
 * learning take a whole deadline, and the mirror is not saved meanwhile.
 */
record LossNote(List<LostSlots.Run> slots, List<Gap> ordinals, Optional<SearchStep> search)
    implements Wire {
  /** The notes from 1 on are those of {@link WaitingSuspects}. */
  private static final long NUMBER = 0;

  static Optional<LossNote> readFrom(Notes notes) {
    return notes.get(NUMBER).map(stored -> Decoder.parse(stored, LossNote::decode));
  }

  private static LossNote decode(Decoder in) {
    return new LossNote(
        in.list(in.remaining(), LostSlots.Run::decode),
        in.list(in.remaining(), Gap::decode),
        in.remaining() > 0 ? Optional.of(SearchStep.decode(in)) : Optional.empty());
  }

  @Override
  public void encode(Encoder out) {
    out.list(slots).list(ordinals);
    search.ifPresent(out::put);
  }

  void writeTo(Notes notes) {
    notes.put(NUMBER, toBytes());
  }

  long lastWindow() {
    return slots.getLast().window();
  }
}
