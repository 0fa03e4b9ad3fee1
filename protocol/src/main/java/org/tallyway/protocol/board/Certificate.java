package org.tallyway.protocol.board;

import java.util.List;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** A status and the signatures of at least 4 of the 7 parties, in the order of their seats. */
public record Certificate(Status status, List<PartySignature> signatures) implements Wire {
  public static Certificate decode(Decoder in) {
    return new Certificate(Status.decode(in), in.list(Genesis.PARTIES, PartySignature::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.put(status).list(signatures);
  }

  /** The status, once its signatures are checked. */
  public Status verify(Genesis genesis) {
    status.seats(genesis).checkQuorum(signatures, status.signedBytes(genesis));
    return status;
  }
}
