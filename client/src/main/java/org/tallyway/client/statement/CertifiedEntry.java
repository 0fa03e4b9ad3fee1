package org.tallyway.client.statement;

import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.window.WindowProof;

/** A sealed entry, and the certificate that it is proven under. */
public record CertifiedEntry(Certificate certificate, ProvenEntry entry) {
  /** The leaf, which is not verified here. Refuses a malformed one. */
  public Leaf leaf() {
    WindowProof.Placed placed = entry.sealed().proof().only();
    return Leaf.at(placed.leaf(), entry.window().firstSlot() + placed.index());
  }
}
