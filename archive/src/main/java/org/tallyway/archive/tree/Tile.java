package org.tallyway.archive.tree;

import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;

/**
 * Up to 32 neighbouring hashes of one level. Only every fifth level of a tree is stored, and the
 * nodes between are worked out from a tile when asked for. For one thread.
 */
public final class Tile {
  public static final int HEIGHT = 5;
  public static final int WIDTH = 1 << HEIGHT;

  /** In heap order: the root at 1, and the stored hashes from WIDTH on. */
  private final @Nullable Hash[] nodes = new Hash[2 * WIDTH];

  private final int stored;
  private final @Nullable IntFunction<Hash> blank;

  /**
   * A tile of a tree that is filled up with a constant leaf.
   *
   * @param blank the hash of a subtree with nothing in it, by its height above the stored hashes
   */
  public Tile(List<Hash> hashes, @Nullable IntFunction<Hash> blank) {
    stored = hashes.size();
    this.blank = blank;
    for (int i = 0; i < stored; i++) {
      nodes[WIDTH + i] = hashes.get(i);
    }
  }

  /** A tile of a tree that ends where its hashes do. */
  public Tile(List<Hash> hashes) {
    this(hashes, null);
  }

  public Hash root() {
    return hash(HEIGHT, 0);
  }

  /** The node that stands {@code height} levels above the stored hashes. */
  public Hash hash(int height, int index) {
    if (index << height >= stored) {
      return blank(height);
    }
    int at = (WIDTH >> height) + index;
    Hash node = nodes[at];
    if (node == null) {
      Hash left = hash(height - 1, 2 * index);
      Hash right = hash(height - 1, 2 * index + 1);
      // Most of a young counts tree is blank, and those nodes need no hashing.
      boolean empty = left.equals(right) && blank != null && left.equals(blank(height - 1));
      node = empty ? blank(height) : Merkle.node(left, right);
      nodes[at] = node;
    }
    return node;
  }

  private Hash blank(int height) {
    return Objects.requireNonNull(blank, "that subtree lies beyond the tree's end").apply(height);
  }
}
