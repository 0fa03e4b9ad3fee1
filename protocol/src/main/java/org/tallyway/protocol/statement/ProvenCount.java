package org.tallyway.protocol.statement;

import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** A tag's count as of one sealed window, with all that joins it to a certified status. */
public record ProvenCount(Proven<WindowRecord> window, CountProof proof) implements Wire {
  public static ProvenCount decode(Decoder in) {
    return new ProvenCount(WindowRecord.decodeProven(in), CountProof.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.put(window).put(proof);
  }

  public long verify(Status status) {
    return proof.countUnder(status.sealed(window).countsRoot());
  }
}
