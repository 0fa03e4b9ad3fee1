package org.tallyway.log.state;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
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

  /** By position, the hashes of leaves that were given up. {@link #leaves} has blanks for them. */
  private final Map<Integer, Optional<Hash>> lost;

  private volatile @Nullable SignedBatch signed;

  /** A batch may be made before its leaves are. */
  private volatile long firstSlot = -1;

  public LeafBatch(ReservedWindow window, List<Leaf> leaves) {
    this(window, leaves, Map.of());
  }

  private LeafBatch(ReservedWindow window, List<Leaf> leaves, Map<Integer, Optional<Hash>> lost) {
    this.lost = lost;
    this.window = window;
    this.leaves = leaves;
  }

  /** {@code hashAt} gives the hash of a slot whose leaf is lost, unless that is lost too. */
  public static LeafBatch stored(
      ReservedWindow window,
      long firstSlot,
      List<Optional<Leaf>> held,
      LongFunction<Optional<Hash>> hashAt) {
    List<Leaf> leaves = new ArrayList<>();
    Map<Integer, Optional<Hash>> lost = new HashMap<>();
    for (Optional<Leaf> leaf : held) {
      long slot = firstSlot + leaves.size();
      if (leaf.isEmpty()) {
        lost.put(leaves.size(), hashAt.apply(slot));
      }
      leaves.add(leaf.orElseGet(() -> new Leaf(slot, Hash.ZERO, 1, Hash.ZERO)));
    }
    return new LeafBatch(window, leaves, lost);
  }

  public boolean has(int position) {
    return lost.isEmpty() || !lost.containsKey(position);
  }

  /** Whether a hash is lost, so that its root can never be made again. */
  public boolean isBroken() {
    return lost.containsValue(Optional.empty());
  }

  /** Of one that it does not {@linkplain #has have}, only the slot is true. */
  public Leaf leaf(int position) {
    return leaves.get(position);
  }

  public long slotAt(int position) {
    if (firstSlot < 0) {
      firstSlot = leaves.getFirst().slot();
    }
    return firstSlot + position;
  }

  public ReservedWindow window() {
    return window;
  }

  public int size() {
    return leaves.size();
  }

  /**
   * The same bytes every time, on any replica. Empty if it is broken, or this node lacks the
   * window's key.
   */
  public Optional<SignedBatch> signed(Operator operator) {
    SignedBatch known = signed;
    return Optional.ofNullable(known == null ? sign(operator) : known);
  }

  /**
   * In a broken batch each leaf is signed alone. The ledger and the board know a receipt by its
   * leaf, so that is neither a second payment nor a double receipt.
   */
  public Optional<PublicPart> publicPart(int position, Operator operator) {
    if (isBroken() && has(position)) {
      return new LeafBatch(window, List.of(leaf(position))).publicPart(0, operator);
    }
    return signed(operator).filter(_ -> has(position)).map(batch -> batch.publicPart(position));
  }

  private synchronized @Nullable SignedBatch sign(Operator operator) {
    if (signed == null && !isBroken()) {
      var tree = new MemoryTree(leaves.size());
      for (int at = 0; at < leaves.size(); at++) {
        tree.add(
            has(at) ? leaves.get(at).hash() : Objects.requireNonNull(lost.get(at)).orElseThrow());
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
