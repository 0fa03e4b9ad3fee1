import java.util.ArrayList;
import java.util.List;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.wire.Encoder;

/**
 * A Merkle map from tag to count as a compressed binary trie, in flat arrays. An inner node names
 * the first bit on which the tags below it differ, so n tags need exactly n - 1 of them.
 */
final class CountsTrie {
  /** One step of a proof: the bit that a node tests, and the hash of the side not taken. */
  record Step(int bit, Hash sibling) {}

  /** The leaf that a tag's bits lead to, which is another tag's if it has none. Root first. */
  record Proof(Hash tag, long count, List<Step> steps) {
    int bytes() {
      return Hash.BYTES + Long.BYTES + 1 + steps.size() * (1 + Hash.BYTES);
    }

    long countUnder(Hash root, Hash wanted) {
      Hash hash = leafHash(tag, count);
      for (Step step : steps.reversed()) {
        hash =
            bitOf(wanted, step.bit) == 0
                ? nodeHash(step.bit, hash, step.sibling)
                : nodeHash(step.bit, step.sibling, hash);
      }
      if (!hash.equals(root)) {
        throw new IllegalStateException("the proof does not lead to the root");
      }
      return tag.equals(wanted) ? count : 0;
    }
  }

  /** A tag's four words, its count, and the link to its newest entry that the product keeps too. */
  private static final int LEAF_LONGS = 6;

  /** The hash's four words, both children, and the bit with a flag for "hash is out of date". */
  private static final int NODE_LONGS = 6;

  private static final int COUNT = 4;
  private static final int CHILDREN = 4;
  private static final int BIT = 5;
  private static final long STALE = 1 << 8;

  private final long[] leaves;
  private final long[] nodes;
  private int size;

  /** A node's number, or a leaf's complement. */
  private int root;

  CountsTrie(int capacity) {
    leaves = new long[capacity * LEAF_LONGS];
    nodes = new long[capacity * NODE_LONGS];
  }

  long count(Hash tag) {
    int leaf = nearest(tag);
    return size > 0 && read(leaves, leaf * LEAF_LONGS).equals(tag)
        ? leaves[leaf * LEAF_LONGS + COUNT]
        : 0;
  }

  /** Sets a count. Hashing waits for {@link #seal}, so that changes share their upper nodes. */
  void set(Hash tag, long count) {
    if (size == 0) {
      root = ~addLeaf(tag, count);
      return;
    }
    int nearest = nearest(tag);
    int split = firstDifference(tag, read(leaves, nearest * LEAF_LONGS));
    int parent = -1;
    int at = root;
    while (at >= 0 && bit(at) < split) {
      nodes[at * NODE_LONGS + BIT] |= STALE;
      parent = at;
      at = child(at, bitOf(tag, bit(at)));
    }
    if (split == Hash.BYTES * Byte.SIZE) {
      leaves[nearest * LEAF_LONGS + COUNT] = count;
      return;
    }
    int node = addLeaf(tag, count);
    nodes[node * NODE_LONGS + BIT] = split | STALE;
    setChild(node, bitOf(tag, split), ~node);
    setChild(node, 1 - bitOf(tag, split), at);
    if (parent < 0) {
      root = node;
    } else {
      setChild(parent, bitOf(tag, bit(parent)), node);
    }
  }

  Hash seal() {
    return hash(root);
  }

  Proof prove(Hash tag) {
    var steps = new ArrayList<Step>();
    int at = root;
    while (at >= 0) {
      int side = bitOf(tag, bit(at));
      steps.add(new Step(bit(at), hash(child(at, 1 - side))));
      at = child(at, side);
    }
    return new Proof(read(leaves, ~at * LEAF_LONGS), leaves[~at * LEAF_LONGS + COUNT], steps);
  }

  private Hash hash(int at) {
    if (at < 0) {
      return leafHash(read(leaves, ~at * LEAF_LONGS), leaves[~at * LEAF_LONGS + COUNT]);
    }
    if ((nodes[at * NODE_LONGS + BIT] & STALE) != 0) {
      write(nodes, at * NODE_LONGS, nodeHash(bit(at), hash(child(at, 0)), hash(child(at, 1))));
      nodes[at * NODE_LONGS + BIT] &= ~STALE;
    }
    return read(nodes, at * NODE_LONGS);
  }

  private int nearest(Hash tag) {
    int at = size == 0 ? ~0 : root;
    while (at >= 0) {
      at = child(at, bitOf(tag, bit(at)));
    }
    return ~at;
  }

  private int addLeaf(Hash tag, long count) {
    write(leaves, size * LEAF_LONGS, tag);
    leaves[size * LEAF_LONGS + COUNT] = count;
    return size++;
  }

  private int bit(int node) {
    return (int) nodes[node * NODE_LONGS + BIT] & 0xff;
  }

  private int child(int node, int side) {
    return (int) (nodes[node * NODE_LONGS + CHILDREN] >> (Integer.SIZE * side));
  }

  private void setChild(int node, int side, int child) {
    int at = node * NODE_LONGS + CHILDREN;
    int shift = Integer.SIZE * side;
    nodes[at] = (nodes[at] & ~(0xffffffffL << shift)) | (Integer.toUnsignedLong(child) << shift);
  }

  private static Hash leafHash(Hash tag, long count) {
    return Sha256.of(new Encoder(Hash.BYTES + Long.BYTES).put(tag).i64(count).toArray());
  }

  /** A node's input is 65 bytes and a leaf's 40, so neither can pass as the other. */
  private static Hash nodeHash(int bit, Hash left, Hash right) {
    return Sha256.of((byte) bit, left, right);
  }

  private static long word(Hash tag, int index) {
    return switch (index) {
      case 0 -> tag.w0();
      case 1 -> tag.w1();
      case 2 -> tag.w2();
      default -> tag.w3();
    };
  }

  private static int bitOf(Hash tag, int bit) {
    return (int) (word(tag, bit / Long.SIZE) >>> (Long.SIZE - 1 - bit % Long.SIZE)) & 1;
  }

  private static int firstDifference(Hash left, Hash right) {
    int bit = 0;
    for (int index = 0; index < 4 && bit == index * Long.SIZE; index++) {
      bit += Long.numberOfLeadingZeros(word(left, index) ^ word(right, index));
    }
    return bit;
  }

  private static Hash read(long[] from, int at) {
    return new Hash(from[at], from[at + 1], from[at + 2], from[at + 3]);
  }

  private static void write(long[] to, int at, Hash hash) {
    for (int index = 0; index < 4; index++) {
      to[at + index] = word(hash, index);
    }
  }
}
