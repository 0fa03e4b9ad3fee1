package org.tallyway.protocol.merkle;

import org.tallyway.protocol.crypto.Hash;

/** Where a tree's hashes are kept. */
@FunctionalInterface
public interface Subtrees {
  /** The hash of the 2^level leaves from {@code index << level} on, all of which must exist. */
  Hash hash(int level, long index);

  /** The root of the leaves from {@code start}, where a subtree begins, up to {@code end}. */
  default Hash root(long start, long end) {
    long width = Long.highestOneBit(end - start);
    int level = Long.numberOfTrailingZeros(width);
    Hash left = hash(level, start >> level);
    return start + width == end ? left : Merkle.node(left, root(start + width, end));
  }
}
