package org.tallyway.log.intake;

import java.util.List;
import org.tallyway.log.book.Origin;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** Decisions on their way from one log node to their lane's leader. */
public record Forwarded(Origin origin, List<Decision> decisions) implements Wire {
  public static Forwarded read(Decoder in, int most) {
    return new Forwarded(
        Origin.decode(in),
        in.list(most, from -> Decision.parse(from.bytes(from.remaining()).array())));
  }

  @Override
  public void encode(Encoder out) {
    out.put(origin).list(decisions, (to, each) -> to.bytes(each.toBytes()));
  }
}
