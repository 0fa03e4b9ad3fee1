package org.tallyway.ledgerapi;

import java.util.Optional;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * How far a shard has got, as its witnesses and the board keep it.
 *
 * @param generation rises each time that the shard resumes after a rollback
 * @param era drawn at random by each leader, so that a shard which went back and has since passed
 *     the index still lacks the mark
 * @param index of the last entry applied
 */
public record Mark(long generation, long era, long index) implements Wire {
  /** Both what a witness holds and what it is given to keep. */
  public static final LedgerWire.Format<Optional<Mark>> OR_NONE =
      new LedgerWire.Format<>((mark, out) -> out.optional(mark), in -> in.optional(Mark::decode));

  public static Mark decode(Decoder in) {
    return new Mark(in.number(), in.i64(), in.number());
  }

  /** Whether the same leader gave both, and this one later. */
  public boolean continues(Mark earlier) {
    return generation == earlier.generation && era == earlier.era && index > earlier.index;
  }

  @Override
  public void encode(Encoder out) {
    out.number(generation).i64(era).number(index);
  }
}
