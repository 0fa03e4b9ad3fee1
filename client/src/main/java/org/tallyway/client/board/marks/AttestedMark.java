package org.tallyway.client.board.marks;

import java.util.List;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** A mark, with the signatures of parties who had it from a node of its own group. */
public record AttestedMark(GroupMark mark, List<PartySignature> signatures) implements Wire {
  /** One party may lie, so a block needs two. */
  public static final int SIGNERS = 2;

  public static AttestedMark decode(Decoder in) {
    return new AttestedMark(GroupMark.decode(in), in.list(Genesis.PARTIES, PartySignature::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.put(mark).list(signatures);
  }
}
