package org.tallyway.log.state;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.ReservedWindow;

/**
 * Committed leaves in consecutive slots, which share one signature. The first thread to want a
 * receipt hashes and signs them, so the replica's loop never does, and a follower does not at all.
 */
public final class LeafBatch {
  private final ReservedWindow window;
  private final List<Leaf> leaves;
  private volatile @Nullable SignedBatch signed;

  public LeafBatch(ReservedWindow window, List<Leaf> leaves) {
    this.window = window;
    this.leaves = leaves;
  }

  public Leaf leaf(int position) {
    return leaves.get(position);
  }

  public ReservedWindow window() {
    return window;
  }

  public int size() {
    return leaves.size();
  }

  /** The same bytes every time, on any replica. Empty if this node lacks the window's key. */
  public Optional<SignedBatch> signed(Operator operator) {
    SignedBatch known = signed;
    return Optional.ofNullable(known == null ? sign(operator) : known);
  }

  public Optional<PublicPart> publicPart(int position, Operator operator) {
    return signed(operator).map(batch -> batch.publicPart(position));
  }

  private synchronized @Nullable SignedBatch sign(Operator operator) {
    if (signed == null) {
      var tree = new MemoryTree();
      for (Leaf leaf : leaves) {
        tree.add(leaf.hash());
      }
      var header =
          new BatchHeader(
              window.lane(),
              window.window(),
              window.blockHash(),
              leaves.getFirst().slot(),
              leaves.size(),
              tree.head().root());
      operator
          .sign(header, window.signingKey())
          .ifPresent(made -> signed = new SignedBatch(made, tree, leaves::get));
    }
    return signed;
  }
}
