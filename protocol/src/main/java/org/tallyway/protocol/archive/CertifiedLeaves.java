package org.tallyway.protocol.archive;

import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.statement.ProvenLeaves;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** Leaves of one sealed window with a certificate over them: a proof that stands alone. */
public record CertifiedLeaves(Certificate certificate, ProvenLeaves leaves) implements Wire {
  public static CertifiedLeaves decode(Decoder in) {
    return new CertifiedLeaves(Certificate.decode(in), ProvenLeaves.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.put(certificate).put(leaves);
  }

  /** The window's record, once the board's signatures and every path are checked. */
  public WindowRecord verify(Genesis genesis) {
    return leaves.verify(certificate.verify(genesis));
  }

  public WindowRecord window() {
    return leaves.window().item();
  }
}
