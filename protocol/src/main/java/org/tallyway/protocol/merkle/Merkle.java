package org.tallyway.protocol.merkle;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;

/** The Merkle tree of RFC 6962: its hashes, and making and checking its proofs. */
public final class Merkle {
  public static final Hash EMPTY_ROOT = Sha256.of(new byte[0]);

  /** No tree of up to 2^53 leaves needs a longer proof. */
  public static final int MAX_PATH = 54;

  /**
   * Gives {@link #node}. A place numbers the nodes of a tree from 1 at its root, level by level.
   */
  interface Parents {
    Hash of(long place, Hash left, Hash right);
  }

  private Merkle() {}

  public static Hash leaf(byte[] data) {
    return leaf(data, 0, data.length);
  }

  public static Hash leaf(byte[] data, int offset, int length) {
    return Sha256.of((byte) 0, data, offset, length);
  }

  public static Hash node(Hash left, Hash right) {
    return Sha256.of((byte) 1, left, right);
  }

  /** The same for children that lie side by side, as eight words. */
  public static Hash node(long[] words, int at) {
    return Sha256.of((byte) 1, words, at);
  }

  public static Hash root(long size, Subtrees tree) {
    return size == 0 ? EMPTY_ROOT : tree.root(0, size);
  }

  /** The path from leaf {@code index} to the root of the first {@code size} leaves, leaf first. */
  public static List<Hash> inclusionPath(long index, long size, Subtrees tree) {
    require(index >= 0 && index < size, "the leaf is outside the tree");
    List<Hash> path = new ArrayList<>();
    for (int level = 0; (size - 1) >> level > 0; level++) {
      long start = ((index >> level) ^ 1) << level;
      if (start < size) {
        path.add(tree.root(start, Math.min(size, start + (1L << level))));
      }
    }
    return path;
  }

  /** The root that an inclusion path leads to. Refuses a path of the wrong length. */
  public static Hash rootFromPath(Hash leaf, long index, long size, List<Hash> path) {
    return rootFromPath(leaf, index, size, path, (_, left, right) -> node(left, right));
  }

  static Hash rootFromPath(Hash leaf, long index, long size, List<Hash> path, Parents parents) {
    require(index >= 0 && index < size, "the leaf is outside the tree");
    Hash hash = leaf;
    int next = 0;
    for (long at = index, last = size - 1; last > 0; at >>= 1, last >>= 1) {
      if ((at ^ 1) <= last) {
        require(next < path.size(), "the path is too short");
        Hash sibling = path.get(next++);
        long place = (Long.highestOneBit(last) << 1 | at) >> 1;
        hash = (at & 1) == 0 ? parents.of(place, hash, sibling) : parents.of(place, sibling, hash);
      }
    }
    require(next == path.size(), "the path is too long");
    return hash;
  }

  /** The proof that the first {@code newSize} leaves extend the first {@code oldSize}. */
  public static List<Hash> consistencyPath(long oldSize, long newSize, Subtrees tree) {
    require(oldSize > 0 && oldSize <= newSize, "the sizes are out of order");
    if (oldSize == newSize) {
      return List.of();
    }
    // It is the old tree's last whole subtree, followed by that subtree's own inclusion path.
    int level = Long.numberOfTrailingZeros(oldSize);
    long index = (oldSize >> level) - 1;
    List<Hash> path = new ArrayList<>();
    if (index > 0) {
      path.add(tree.hash(level, index));
    }
    List<Hash> fromLeaf = inclusionPath(oldSize - 1, newSize, tree);
    path.addAll(fromLeaf.subList(level, fromLeaf.size()));
    return path;
  }

  /** Refuses unless {@code path} shows that {@code newer} extends {@code older}. */
  public static void checkConsistency(TreeHead older, TreeHead newer, List<Hash> path) {
    require(older.size() > 0 && older.size() <= newer.size(), "the sizes are out of order");
    if (older.size() == newer.size()) {
      require(path.isEmpty() && older.equals(newer), "two trees of one size differ");
      return;
    }
    int level = Long.numberOfTrailingZeros(older.size());
    long index = (older.size() >> level) - 1;
    long width = ((newer.size() - 1) >> level) + 1;
    require(!path.isEmpty(), "the path is too short");
    Hash start = index == 0 ? older.root() : path.getFirst();
    List<Hash> rest = index == 0 ? path : path.subList(1, path.size());
    require(
        rootFromPath(start, index, width, rest).equals(newer.root()),
        "the path does not lead to the newer root");
    Hash oldRoot = start;
    int next = 0;
    for (long at = index, last = width - 1; at > 0; at >>= 1, last >>= 1) {
      if ((at & 1) == 1) {
        oldRoot = node(rest.get(next++), oldRoot);
      } else if (at < last) {
        next++;
      }
    }
    require(oldRoot.equals(older.root()), "the path does not lead to the older root");
  }
}
