package org.tallyway.client.board;

import java.util.List;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A page of the demands that wait for an answer. It is one node's word, and carries no proof.
 *
 * @param next the cursor that follows this page
 */
public record OpenDemands(List<OpenDemand> demands, long next) implements Wire {
  public static OpenDemands decode(Decoder in) {
    return new OpenDemands(in.list(BoardApi.MAX_ITEMS, OpenDemand::decode), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.list(demands).number(next);
  }
}
