package org.tallyway.log.ids;

import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * Where a decision sits, and in which signed batch: what it takes to make its receipt again.
 *
 * @param position how many leaves of its batch come before it
 */
public record Placement(long batchStart, int batchSize, int position) implements IdState, Wire {
  public static Placement decode(Decoder in) {
    var read =
        new Placement(
            in.number(), in.number(BatchHeader.MAX_COUNT), in.number(BatchHeader.MAX_COUNT - 1));
    InvalidException.require(read.slot() <= Decoder.MAX_NUMBER, "there is no such slot");
    return read;
  }

  @Override
  public void encode(Encoder out) {
    out.number(batchStart).number(batchSize).number(position);
  }

  /** The inverse of {@link #packed}. */
  static Placement unpack(long packed, long baseSlot) {
    long batch = packed / BatchHeader.MAX_COUNT;
    return new Placement(
        baseSlot + batch / BatchHeader.MAX_COUNT,
        (int) (batch % BatchHeader.MAX_COUNT) + 1,
        (int) (packed % BatchHeader.MAX_COUNT));
  }

  /** As one number, counted from a slot that is not far before it. */
  long packed(long baseSlot) {
    long batch = (batchStart - baseSlot) * BatchHeader.MAX_COUNT + batchSize - 1;
    return batch * BatchHeader.MAX_COUNT + position;
  }

  public long slot() {
    return batchStart + position;
  }
}
