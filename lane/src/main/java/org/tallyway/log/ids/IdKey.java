package org.tallyway.log.ids;

import java.util.List;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The first 128 bits of an id's hash. Two ids that shared them would meet as an id conflict, never
 * as one receipt, because a repeat must also match the commitment.
 */
public record IdKey(long high, long low) implements Wire {
  public static final int BYTES = 2 * Long.BYTES;

  static final IdKey FIRST = new IdKey(0, 0);

  public static IdKey of(Hash idHash) {
    return new IdKey(idHash.w0(), idHash.w1());
  }

  /** A mark is known by its hash, as an id is. */
  public static List<IdKey> ofMarks(List<String> marks) {
    return marks.isEmpty()
        ? List.of()
        : marks.stream().map(Decision::hashOfId).map(IdKey::of).toList();
  }

  public static IdKey decode(Decoder in) {
    return new IdKey(in.i64(), in.i64());
  }

  @Override
  public void encode(Encoder out) {
    out.i64(high).i64(low);
  }
}
