package org.tallyway.protocol.window;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.merkle.Frontier;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;

/** A window is an aligned run of 2^20 slots, used from the front. The rest are void, at no cost. */
public final class Windows {
  public static final int BITS = 20;
  public static final int SIZE = 1 << BITS;
  public static final long MAX_WINDOW = Decoder.MAX_NUMBER >> BITS;

  /** The leaf of every unused slot. A decision's leaf starts with its format version instead. */
  public static final Bytes VOID_LEAF = Bytes.wrap(new byte[] {0});

  private static final List<Hash> VOID_SUBTREES =
      Stream.iterate(Merkle.leaf(VOID_LEAF.array()), hash -> Merkle.node(hash, hash))
          .limit(BITS + 1)
          .toList();

  private Windows() {}

  public static long windowOf(long slot) {
    return slot >> BITS;
  }

  public static int indexOf(long slot) {
    return (int) (slot & (SIZE - 1));
  }

  public static long firstSlot(long window) {
    return window << BITS;
  }

  public static long decodeWindow(Decoder in) {
    long window = in.number();
    require(window <= MAX_WINDOW, "the window's number is out of range");
    return window;
  }

  /** The hash of 2^level voids. */
  public static Hash voidSubtree(int level) {
    return VOID_SUBTREES.get(level);
  }

  /** A whole window, given a source that knows only the subtrees inside its used prefix. */
  public static Subtrees withVoids(long used, Subtrees prefix) {
    if (prefix instanceof Filled) {
      return prefix;
    }
    return new Subtrees() {
      @Override
      public Hash hash(int level, long index) {
        if (index << level >= used) {
          return voidSubtree(level);
        }
        if ((index + 1) << level <= used) {
          return prefix.hash(level, index);
        }
        return Merkle.node(hash(level - 1, 2 * index), hash(level - 1, 2 * index + 1));
      }
    };
  }

  /** The root of the window whose used prefix has this frontier. */
  public static Hash root(Frontier used) {
    return withVoids(used.size(), used).hash(BITS, 0);
  }

  /** A window's tree that also knows the subtrees with voids in them. */
  public interface Filled extends Subtrees {}
}
