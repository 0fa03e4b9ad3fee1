package org.tallyway.watch.audit;

import java.util.List;
import java.util.Optional;
import org.tallyway.archive.Notes;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.watch.mirror.LostSlots;

/**
 * What a {@link Loss} had learnt, for after a restart. The operator can make each step of the
 * learning take a whole deadline, and the mirror is not saved meanwhile.
 */
record LossNote(List<LostSlots.Run> slots, List<Ordinals> ordinals, Optional<SearchStep> search)
    implements Wire {
  /** The notes from 1 on are those of {@link WaitingSuspects}. */
  private static final long NUMBER = 0;

  /** A tag's lost ordinals above {@code after}, and up to {@code last}. */
  record Ordinals(Hash tag, long after, long last) implements Wire {
    static Ordinals decode(Decoder in) {
      return new Ordinals(Hash.decode(in), in.i64(), in.i64());
    }

    @Override
    public void encode(Encoder out) {
      out.put(tag).i64(after).i64(last);
    }
  }

  static Optional<LossNote> readFrom(Notes notes) {
    return notes.get(NUMBER).map(stored -> Decoder.parse(stored, LossNote::decode));
  }

  private static LossNote decode(Decoder in) {
    return new LossNote(
        in.list(in.remaining(), LostSlots.Run::decode),
        in.list(in.remaining(), Ordinals::decode),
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
