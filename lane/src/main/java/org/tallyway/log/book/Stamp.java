package org.tallyway.log.book;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * When a batch was logged. While some replicas' clocks are unheard, the safe guess differs by use.
 *
 * @param utcMs by {@link Calendar#millis}, from which a payout's age counts
 * @param reachedMs by {@link Calendar#datingMillis}, which dates its row
 */
public record Stamp(long utcMs, long reachedMs) implements Wire {
  /** No clock shows this. Older releases wrote one time, which is still the usual form. */
  private static final long TWO_FOLLOW = Decoder.MAX_NUMBER;

  public static Stamp at(long utcMs) {
    return new Stamp(utcMs, utcMs);
  }

  public static Stamp now(Calendar clock) {
    return new Stamp(clock.millis(), clock.datingMillis());
  }

  public static Stamp decode(Decoder in) {
    long first = in.number();
    return first == TWO_FOLLOW ? new Stamp(in.number(), in.number()) : at(first);
  }

  @Override
  public void encode(Encoder out) {
    if (utcMs != reachedMs || utcMs == TWO_FOLLOW) {
      out.number(TWO_FOLLOW).number(utcMs);
    }
    out.number(reachedMs);
  }
}
