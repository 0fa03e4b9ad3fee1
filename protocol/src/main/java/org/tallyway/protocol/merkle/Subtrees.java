package org.tallyway.protocol.merkle;

import org.tallyway.protocol.crypto.Hash;

/** Where a tree's hashes are kept. */
@FunctionalInterface
public interface Subtrees {
  /** The hash of the 2^level leaves from {@code index << level} on, all of which must exist. */
  Hash hash(int level, long index);
}
