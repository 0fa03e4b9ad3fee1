package org.tallyway.protocol.statement;

import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** One sealed leaf and its body, with all that joins them to a certified status. */
public record ProvenEntry(ProvenLeaves sealed, Body body) implements Wire {
  public static ProvenEntry decode(Decoder in) {
    return new ProvenEntry(ProvenLeaves.decode(in), Body.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.put(sealed).put(body);
  }

  public WindowRecord window() {
    return sealed.window().item();
  }

  public Leaf verify(Status status) {
    WindowRecord window = sealed.verify(status);
    WindowProof.Placed placed = sealed.proof().only();
    Leaf leaf = Leaf.at(placed.leaf(), window.firstSlot() + placed.index());
    leaf.checkBody(body);
    return leaf;
  }
}
