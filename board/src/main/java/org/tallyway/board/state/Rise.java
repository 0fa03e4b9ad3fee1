package org.tallyway.board.state;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * How things stood when the rules rose to the fourth level.
 *
 * @param convictions how many there were, or at the rise to the fifth level once that has come
 * @param reviewed how many of those have been read again since, for what they paid for
 */
public record Rise(long timeMs, long convictions, long reviewed) implements Wire {
  static Rise decode(Decoder in) {
    return new Rise(in.number(), in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(timeMs).number(convictions).number(reviewed);
  }
}
