package org.tallyway.protocol.receipt;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Some slots of one signed batch, as the log gives them to a gateway. A slot that is to be paid has
 * its body and key, and each whole subtree without any has only its hash. Commitments are computed
 * and not sent, so in every instance each body is the one that the header's root commits to. The
 * signature is left to check.
 */
public final class BatchFrame {
  /** A request has this many frames at most, one after another. */
  public static final int MOST_IN_REQUEST = 64;

  /** An item begins with this, or with one more than the level of the subtree that it skips. */
  private static final int PAID = 0;

  private final Signed<BatchHeader> header;
  private final BitSet toPay = new BitSet();
  private final @Nullable Leaf[] leaves;
  private final @Nullable KeyedBody[] bodies;

  /** By level, and then by index. Those inside a skipped subtree are not known. */
  private final @Nullable Hash[][] hashes;

  /** Takes the slots of a batch in order. */
  public static final class Writer {
    private static final int USUAL_SLOT_BYTES = 200;

    private final Encoder out;
    private int next;

    public Writer(Signed<BatchHeader> header, int toPay) {
      out = new Encoder(USUAL_SLOT_BYTES * (toPay + 2)).u8(Wire.VERSION).put(header);
    }

    /** Leaves out the slots before {@code position}, which may be the batch's end. */
    public void skipTo(int position, Subtrees tree) {
      while (next < position) {
        int level = Math.min(Integer.numberOfTrailingZeros(next), levelsOf(position - next) - 1);
        out.u8(level + 1).put(tree.hash(level, next >> level));
        next += 1 << level;
      }
    }

    public void pay(Leaf leaf, KeyedBody body) {
      out.u8(PAID).put(leaf.tag()).number(leaf.ordinal()).put(body);
      next++;
    }

    public byte[] toBytes() {
      return out.toArray();
    }
  }

  private BatchFrame(Decoder in) {
    header = Signed.decode(in, BatchHeader::decode);
    int count = header.message().count();
    leaves = new Leaf[count];
    bodies = new KeyedBody[count];
    hashes = new Hash[levelsOf(count)][];
    Arrays.setAll(hashes, level -> new Hash[count >> level]);
    for (int position = 0; position < count; ) {
      int item = in.u8();
      int level = item == PAID ? 0 : item - 1;
      require(
          level < hashes.length
              && Integer.numberOfTrailingZeros(position) >= level
              && position + (1 << level) <= count,
          "a skipped subtree is not one of the batch's");
      add(level, position >> level, item == PAID ? readLeaf(in, position) : Hash.decode(in));
      position += 1 << level;
    }
    require(
        Merkle.root(count, tree()).equals(header.message().root()),
        "the leaves are not those of the signed batch");
  }

  private static int levelsOf(int leaves) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(leaves);
  }

  private Hash readLeaf(Decoder in, int position) {
    Hash tag = Hash.decode(in);
    long ordinal = in.number();
    require(ordinal >= 1, "the leaf is malformed");
    KeyedBody body = KeyedBody.decode(in);
    var leaf =
        new Leaf(
            header.message().firstSlot() + position, tag, ordinal, body.published().commitment());
    toPay.set(position);
    leaves[position] = leaf;
    bodies[position] = body;
    return leaf.hash();
  }

  /** Keeps a subtree's hash, and those of the subtrees that it completes. */
  private void add(int level, int index, Hash hash) {
    hashes[level][index] = hash;
    if (index % 2 == 1) {
      add(level + 1, index / 2, Merkle.node(hashAt(level, index - 1L), hash));
    }
  }

  private Hash hashAt(int level, long index) {
    return Objects.requireNonNull(hashes[level][(int) index]);
  }

  /** Refuses the whole frame for one bad slot. */
  public static BatchFrame parse(byte[] bytes) {
    return Decoder.parse(bytes, BatchFrame::new);
  }

  /** The body of a request. */
  public static byte[] join(List<byte[]> frames) {
    if (frames.size() == 1) {
      return frames.getFirst();
    }
    var out = new Encoder(frames.stream().mapToInt(frame -> frame.length).sum());
    frames.forEach(out::raw);
    return out.toArray();
  }

  /** Reads what {@link #join} wrote, and refuses all for one bad slot. */
  public static List<BatchFrame> parseAll(byte[] bytes) {
    return Decoder.parse(
        bytes,
        in -> {
          List<BatchFrame> frames = new ArrayList<>(1);
          frames.add(new BatchFrame(in));
          while (in.remaining() > 0) {
            require(frames.size() < MOST_IN_REQUEST, "there are too many frames");
            require(in.u8() == Wire.VERSION, "a frame's version is unknown");
            frames.add(new BatchFrame(in));
          }
          return frames;
        });
  }

  public Signed<BatchHeader> header() {
    return header;
  }

  /** The positions in the batch that are to be paid, in a set of the caller's own. */
  public BitSet toPay() {
    return (BitSet) toPay.clone();
  }

  /** Has every hash that the path of a slot that is to be paid needs. */
  public Subtrees tree() {
    return this::hashAt;
  }

  /** Only for a position that is to be paid, like the next two. */
  public Leaf leaf(int position) {
    return Objects.requireNonNull(leaves[position]);
  }

  public KeyedBody body(int position) {
    return Objects.requireNonNull(bodies[position]);
  }

  public Receipt receipt(int position) {
    return new Receipt(
        PublicPart.of(header, position, leaf(position).bytes(), tree()), body(position));
  }
}
