package org.tallyway.protocol.window;

import java.util.random.RandomGenerator;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * One spell of a lane's work. The lane commits it in its own log, and the board takes only the
 * first with each number, so that of a lane and a copy of it only one goes on.
 *
 * @param id random, but for its first word, which is how many windows the lane had closed
 */
public record Tenure(long number, Hash id) implements Wire {
  public static final Tenure NONE = new Tenure(0, Hash.ZERO);

  /** The tenure after this one, for a lane that has closed this many windows. */
  public Tenure next(long closed, RandomGenerator random) {
    Hash drawn = Hash.random(random);
    return new Tenure(number + 1, new Hash(closed, drawn.w1(), drawn.w2(), drawn.w3()));
  }

  /** Whether the lane has closed no window since this tenure was drawn. */
  public boolean isUnused(long closed) {
    return !equals(NONE) && id.w0() == closed;
  }

  /** One random word of the id, by which a process knows this tenure again. */
  public long note() {
    return id.w1();
  }

  public static Tenure decode(Decoder in) {
    return new Tenure(in.number(), Hash.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.number(number).put(id);
  }
}
