package org.tallyway.protocol.merkle;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.List;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** The right edge of a tree: one hash for each set bit of its size, largest subtree first. */
public record Frontier(long size, List<Hash> hashes) implements Wire, Subtrees {
  public static final Frontier EMPTY = new Frontier(0, List.of());

  public Frontier {
    require(
        size >= 0 && hashes.size() == Long.bitCount(size), "the frontier does not fit its size");
    hashes = List.copyOf(hashes);
  }

  public static Frontier of(long size, Subtrees tree) {
    List<Hash> hashes = new ArrayList<>();
    for (int level = 62; level >= 0; level--) {
      if ((size >> level & 1) == 1) {
        hashes.add(tree.hash(level, (size >> level) - 1));
      }
    }
    return new Frontier(size, hashes);
  }

  public static Frontier decode(Decoder in) {
    return new Frontier(in.number(), in.list(Merkle.MAX_PATH, Hash::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.number(size).list(hashes);
  }

  /** The frontier after one more leaf. */
  public Frontier with(Hash leaf) {
    List<Hash> next = new ArrayList<>(hashes);
    Hash hash = leaf;
    for (long rest = size; (rest & 1) == 1; rest >>= 1) {
      hash = Merkle.node(next.removeLast(), hash);
    }
    next.add(hash);
    return new Frontier(size + 1, next);
  }

  public Hash root() {
    return Merkle.root(size, this);
  }

  /** Knows only the subtrees on the edge, which are all that a root needs. */
  @Override
  public Hash hash(int level, long index) {
    if (index % 2 != 0 || index + 1 != size >> level) {
      throw new IllegalArgumentException("that subtree is not on the frontier");
    }
    return hashes.get(Long.bitCount(index));
  }
}
