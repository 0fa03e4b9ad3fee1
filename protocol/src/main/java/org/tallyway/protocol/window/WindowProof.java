package org.tallyway.protocol.window;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Some leaves of one window, and the hashes that join them to its root. A hash that the leaves or
 * the voids already give is left out, so neighbours share their path.
 *
 * @param leaves by rising index
 * @param hashes in the order that a depth-first walk from the root, left first, needs them
 */
public record WindowProof(List<Placed> leaves, List<Hash> hashes) implements Wire {
  public static final int MAX_LEAVES = 16_384;

  /** Longer than any honest leaf. An operator who seals a longer one cannot answer for it. */
  public static final int MAX_LEAF_BYTES = 127;

  /** A leaf's bytes, which need not be well formed, and its index in the window. */
  public record Placed(int index, Bytes leaf) implements Wire {
    static Placed decode(Decoder in) {
      return new Placed(in.number(Windows.SIZE - 1), in.bytes(MAX_LEAF_BYTES));
    }

    @Override
    public void encode(Encoder out) {
      out.number(index).bytes(leaf);
    }

    public boolean isVoid() {
      return leaf.equals(Windows.VOID_LEAF);
    }
  }

  public WindowProof {
    require(!leaves.isEmpty() && leaves.size() <= MAX_LEAVES, "a proof holds 1 to 16,384 leaves");
    int last = -1;
    for (Placed placed : leaves) {
      require(
          placed.index() > last && placed.index() < Windows.SIZE, "the leaves are out of order");
      last = placed.index();
    }
  }

  /** Proves {@code leaves} from a source that knows the subtrees of the used prefix. */
  public static WindowProof of(List<Placed> leaves, int used, Subtrees prefix) {
    return from(leaves, used, Windows.withVoids(used, prefix));
  }

  public static WindowProof decode(Decoder in) {
    return new WindowProof(
        in.list(MAX_LEAVES, Placed::decode), in.list(MAX_LEAVES * Windows.BITS, Hash::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.list(leaves).list(hashes);
  }

  /** Refuses unless every leaf stands at its index under the sealed root. */
  public void check(WindowRecord window) {
    require(
        root(window.used(), null).equals(window.root()),
        "the proof does not lead to the sealed root");
  }

  public Optional<Placed> at(int index) {
    int found = firstFrom(leaves, index);
    return found < leaves.size() && leaves.get(found).index() == index
        ? Optional.of(leaves.get(found))
        : Optional.empty();
  }

  /** The one leaf of a proof that must hold exactly one. */
  public Placed only() {
    require(leaves.size() == 1, "the proof must hold exactly one leaf");
    return leaves.getFirst();
  }

  /** A proof for each leaf on its own, in order. */
  public List<WindowProof> split(int used) {
    Subtrees known = knownSubtrees(used);
    return leaves.stream().map(placed -> from(List.of(placed), used, known)).toList();
  }

  /** One proof for the leaves of all of {@code proofs}, which must have passed for one window. */
  public static WindowProof merge(List<WindowProof> proofs, int used) {
    Map<Long, Hash> known = new HashMap<>();
    Map<Integer, Placed> leaves = new TreeMap<>();
    for (WindowProof proof : proofs) {
      proof.root(used, known);
      proof.leaves.forEach(placed -> leaves.put(placed.index(), placed));
    }
    return from(List.copyOf(leaves.values()), used, lookUp(known));
  }

  /** The 20 hashes from one of the leaves to the window's root, voids included, leaf first. */
  public List<Hash> fullPath(int index, int used) {
    return Merkle.inclusionPath(index, Windows.SIZE, knownSubtrees(used));
  }

  private static WindowProof from(List<Placed> leaves, int used, Subtrees window) {
    List<Hash> hashes = new ArrayList<>();
    collect(leaves, Windows.BITS, 0, used, window, hashes);
    return new WindowProof(leaves, hashes);
  }

  private static void collect(
      List<Placed> under, int level, int start, int used, Subtrees window, List<Hash> hashes) {
    if (start >= used) {
      return;
    }
    if (under.isEmpty()) {
      hashes.add(window.hash(level, start >> level));
    } else if (level > 0) {
      int middle = start + (1 << (level - 1));
      int split = firstFrom(under, middle);
      collect(under.subList(0, split), level - 1, start, used, window, hashes);
      collect(under.subList(split, under.size()), level - 1, middle, used, window, hashes);
    }
  }

  private Subtrees knownSubtrees(int used) {
    Map<Long, Hash> known = new HashMap<>();
    root(used, known);
    return lookUp(known);
  }

  /** A walk records every subtree next to its leaves' paths, except those inside the void tail. */
  private static Subtrees lookUp(Map<Long, Hash> known) {
    return (level, index) -> known.getOrDefault(key(level, index), Windows.voidSubtree(level));
  }

  private static long key(int level, long index) {
    return index << 5 | level;
  }

  private Hash root(int used, @Nullable Map<Long, Hash> known) {
    Walk walk = new Walk(used, known);
    Hash root = walk.visit(Windows.BITS, 0);
    require(walk.nextHash == hashes.size(), "the proof is too long");
    return root;
  }

  /** The position of the first leaf whose index is at least {@code index}. */
  private static int firstFrom(List<Placed> leaves, int index) {
    int found =
        Collections.binarySearch(
            leaves, new Placed(index, Windows.VOID_LEAF), Comparator.comparingInt(Placed::index));
    return found >= 0 ? found : -found - 1;
  }

  private final class Walk {
    private final int used;
    private final @Nullable Map<Long, Hash> known;
    private int nextLeaf;
    private int nextHash;

    Walk(int used, @Nullable Map<Long, Hash> known) {
      this.used = used;
      this.known = known;
    }

    Hash visit(int level, int start) {
      int end = start + (1 << level);
      if (start >= used) {
        while (hasLeafBefore(end)) {
          require(leaves.get(nextLeaf++).isVoid(), "the proof shows a leaf in an unused slot");
        }
        return Windows.voidSubtree(level);
      }
      Hash hash;
      if (!hasLeafBefore(end)) {
        require(nextHash < hashes.size(), "the proof is too short");
        hash = hashes.get(nextHash++);
      } else if (level == 0) {
        hash = Merkle.leaf(leaves.get(nextLeaf++).leaf().array());
      } else {
        hash = Merkle.node(visit(level - 1, start), visit(level - 1, (start + end) / 2));
      }
      if (known != null) {
        known.put(key(level, start >> level), hash);
      }
      return hash;
    }

    private boolean hasLeafBefore(int end) {
      return nextLeaf < leaves.size() && leaves.get(nextLeaf).index() < end;
    }
  }
}
