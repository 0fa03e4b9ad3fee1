package org.tallyway.protocol.statement;

import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.merkle.Proven;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** Leaves of one sealed window, with all that joins them to a certified status. */
public record ProvenLeaves(Proven<WindowRecord> window, WindowProof proof) implements Wire {
  public static ProvenLeaves decode(Decoder in) {
    return new ProvenLeaves(WindowRecord.decodeProven(in), WindowProof.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.put(window).put(proof);
  }

  /** The window's record, once every leaf is shown to be sealed in it under {@code status}. */
  public WindowRecord verify(Status status) {
    WindowRecord sealed = status.sealed(window);
    proof.check(sealed);
    return sealed;
  }

  /** Whether the leaves, once verified, include this receipt's own, under its own reservation. */
  public boolean includes(PublicPart part) {
    return part.header().isWithin(window.item().reserved())
        && proof
            .at(Windows.indexOf(part.slot()))
            .filter(placed -> placed.leaf().equals(part.leafBytes()))
            .isPresent();
  }
}
