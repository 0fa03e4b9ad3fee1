package org.tallyway.log.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.protocol.wire.Bytes;

/**
 * Committed leaves in consecutive slots, which share one signature. The first thread to want a
 * receipt hashes and signs them, so the replica's loop never does, and a follower does not at all.
 */
public final class LeafBatch {
  private record Signing(Signed<BatchHeader> header, List<Bytes> leaves, MemoryTree tree) {}

  private final ReservedWindow window;
  private final List<Leaf> leaves;
  private volatile @Nullable Signing signing;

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

  /** Empty if this node lacks the window's key. */
  public Optional<Signed<BatchHeader>> header(Operator operator) {
    return Optional.ofNullable(sign(operator)).map(Signing::header);
  }

  /** The same bytes every time, on any replica. Empty if this node lacks the window's key. */
  public Optional<PublicPart> publicPart(int position, Operator operator) {
    Signing known = signing;
    Signing signed = known == null ? sign(operator) : known;
    return signed == null
        ? Optional.empty()
        : Optional.of(
            PublicPart.of(signed.header(), position, signed.leaves().get(position), signed.tree()));
  }

  private synchronized @Nullable Signing sign(Operator operator) {
    if (signing == null) {
      var tree = new MemoryTree();
      List<Bytes> encoded = new ArrayList<>(leaves.size());
      for (Leaf leaf : leaves) {
        encoded.add(leaf.bytes());
        tree.add(Merkle.leaf(encoded.getLast().array()));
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
          .ifPresent(signed -> signing = new Signing(signed, encoded, tree));
    }
    return signing;
  }
}
