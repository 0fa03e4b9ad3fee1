package org.tallyway.board.certify;

import java.util.List;
import org.tallyway.protocol.crypto.Signature;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * One party's signatures on the status at a height, and on each lane's checkpoint and tenure there.
 */
public record Vote(long height, Signature status, List<Signature> ofLanes) implements Wire {
  public static Vote decode(Decoder in) {
    return new Vote(
        in.number(), Signature.decode(in), in.list(2 * Genesis.MAX_LANES, Signature::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.number(height).put(status).list(ofLanes);
  }
}
