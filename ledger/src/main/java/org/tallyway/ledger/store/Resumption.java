package org.tallyway.ledger.store;

import java.util.List;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The order that a shard go on from a state that is, or may be, old.
 *
 * @param reservedWindows for each lane, as the board showed them after the shard had stopped
 * @param boardHeight from the same status, or zero if the order does not give it, as none of
 *     release 0.2.0 does
 */
public record Resumption(long era, List<Long> reservedWindows, long boardHeight) implements Wire {
  /** Decades of blocks. */
  public static final long MAX_HEIGHT = 1L << 34;

  public Resumption(long era, List<Long> reservedWindows) {
    this(era, reservedWindows, 0);
  }

  public static Resumption decode(Decoder in) {
    return new Resumption(
        in.i64(),
        in.list(Genesis.MAX_LANES, Windows::decodeWindow),
        in.remaining() > 0 ? in.number() : 0);
  }

  @Override
  public void encode(Encoder out) {
    out.i64(era).list(reservedWindows, Encoder::number).number(boardHeight);
  }
}
