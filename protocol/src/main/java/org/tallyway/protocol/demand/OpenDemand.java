package org.tallyway.protocol.demand;

import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A demand that the board confirmed.
 *
 * @param bond the number of the bond that stood then
 * @param sealedWindows how many of the lane's windows were sealed then, or up to the seal that the
 *     demand names
 */
public record OpenDemand(
    Demand demand, long bond, long sealedWindows, long deadlineMs, long deadlineHeight)
    implements Wire {
  /** The demand as confirmed at this board time and height. */
  public static OpenDemand confirmed(
      Demand demand, long bond, long sealedWindows, long timeMs, long height, Timing timing) {
    return new OpenDemand(
        demand,
        bond,
        demand.namedSeal().map(window -> window + 1).orElse(sealedWindows),
        timeMs + timing.demandMs(),
        height + timing.demandBlocks());
  }

  public static OpenDemand decode(Decoder in) {
    return new OpenDemand(Demand.decode(in), in.number(), in.number(), in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.put(demand).number(bond).number(sealedWindows).number(deadlineMs).number(deadlineHeight);
  }

  /** Both deadlines must pass, so that a board that makes few blocks convicts nobody. */
  public boolean isOverdue(long timeMs, long height) {
    return timeMs > deadlineMs && height > deadlineHeight;
  }

  /** The window that the demand is about. For an entry, the last of {@code sealedWindows}. */
  public long window() {
    return switch (demand) {
      case Demand.Inclusion(PublicPart part) -> part.window();
      case Demand.NthEntry _ -> Math.max(0, sealedWindows - 1);
      case Demand.Range range -> Windows.windowOf(range.firstSlot());
    };
  }
}
