package org.tallyway.client.statement;

import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.wire.InvalidException;

/** A sealed entry, and the certificate that it is proven under. */
public record CertifiedEntry(Certificate certificate, ProvenEntry entry) {
  /**
   * The leaf as {@link Leaf#tagged} reads it, which is not verified here. Refuses one with no tag.
   */
  public Leaf leaf() {
    WindowProof.Placed placed = entry.sealed().proof().only();
    return Leaf.tagged(placed.leaf(), entry.window().firstSlot() + placed.index())
        .orElseThrow(() -> new InvalidException("the leaf is malformed"));
  }
}
