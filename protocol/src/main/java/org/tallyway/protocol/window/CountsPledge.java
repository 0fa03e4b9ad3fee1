package org.tallyway.protocol.window;

import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * A lane's word that it keeps its counts under every seal from now on, for as long as a demand may
 * name one. It is signed with the key of the lane's first unsealed window.
 */
public record CountsPledge(int lane) implements Signable {
  public static CountsPledge decode(Decoder in) {
    return new CountsPledge(Genesis.decodeLane(in));
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane);
  }

  @Override
  public byte[] signedBytes(Genesis genesis) {
    return Domain.PLEDGE.message(genesis.logId(lane), this);
  }
}
