package org.tallyway.archive.pack;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;

/**
 * One slot out of a block, checked against its window's root. It is all that a proof needs.
 *
 * @param leaf only what the block or a receipt says, if there is no path
 * @param path from the leaf to the window's root, leaf first. It is empty if a hash on it was lost.
 * @param entry absent if only the leaf's hash is held
 */
record PackedSlot(long slot, Hash leaf, List<Hash> path, Optional<PlacedEntry> entry) {
  boolean hasProof() {
    return !path.isEmpty();
  }

  /** The root of the subtree of this height that holds the leaf. */
  Hash ancestor(int height) {
    return climb(leaf, slot, path.subList(0, height));
  }

  /** The root over a node with this index in its level, and its siblings from the lowest up. */
  static Hash climb(Hash node, long index, List<Hash> siblings) {
    Hash root = node;
    for (int level = 0; level < siblings.size(); level++) {
      Hash sibling = siblings.get(level);
      root = (index >> level & 1) == 0 ? Merkle.node(root, sibling) : Merkle.node(sibling, root);
    }
    return root;
  }
}
