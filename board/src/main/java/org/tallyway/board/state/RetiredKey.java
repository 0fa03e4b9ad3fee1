package org.tallyway.board.state;

import org.tallyway.protocol.board.KeySchedule;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A signing key that a rotation has replaced.
 *
 * @param term its place in the {@link KeySchedule}
 * @param bond the number of the newest bond at the rotation
 * @param liableUntilMs the board time up to which it answers for windows that it never had
 */
public record RetiredKey(int term, long bond, long liableUntilMs) implements Wire {
  static RetiredKey decode(Decoder in) {
    return new RetiredKey(in.number(KeySchedule.MAX_KEYS), in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(term).number(bond).number(liableUntilMs);
  }
}
