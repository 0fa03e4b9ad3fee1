package org.tallyway.protocol.receipt;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.MemoryTree;
import org.tallyway.protocol.merkle.Subtrees;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * One signed batch, as the log gives it to a gateway. A slot that is to be paid has its body and
 * key, and any other only its leaf's hash. Commitments are computed and not sent, so in every
 * instance each body is the one that the header's root commits to. The signature is left to check.
 */
public final class BatchFrame {
  private final Signed<BatchHeader> header;
  private final BitSet toPay = new BitSet();
  private final @Nullable Leaf[] leaves;
  private final @Nullable KeyedBody[] bodies;
  private final MemoryTree tree = new MemoryTree();

  /** Takes every slot of a batch, in order. */
  public static final class Writer {
    private static final int USUAL_SLOT_BYTES = 200;

    private final Encoder out;

    public Writer(Signed<BatchHeader> header) {
      out =
          new Encoder(USUAL_SLOT_BYTES * (header.message().count() + 1))
              .u8(Wire.VERSION)
              .put(header);
    }

    public void skip(Hash leafHash) {
      out.bool(false).put(leafHash);
    }

    /** The salt and the ciphertext lie from {@code from} up to {@code to}, as in a body's bytes. */
    public void pay(Hash tag, long ordinal, Hash key, byte[] bytes, int from, int to) {
      out.bool(true).put(tag).number(ordinal).put(key).raw(bytes, from, to - from);
    }

    public void pay(Leaf leaf, KeyedBody body) {
      out.bool(true).put(leaf.tag()).number(leaf.ordinal()).put(body);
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
    for (int position = 0; position < count; position++) {
      if (in.bool()) {
        Hash tag = Hash.decode(in);
        long ordinal = in.number();
        require(ordinal >= 1, "the leaf is malformed");
        KeyedBody body = KeyedBody.decode(in);
        var leaf =
            new Leaf(
                header.message().firstSlot() + position,
                tag,
                ordinal,
                body.published().commitment());
        toPay.set(position);
        leaves[position] = leaf;
        bodies[position] = body;
        tree.add(leaf.hash());
      } else {
        tree.add(Hash.decode(in));
      }
    }
    require(
        tree.head().root().equals(header.message().root()),
        "the leaves are not those of the signed batch");
  }

  /** Refuses the whole frame for one bad slot. */
  public static BatchFrame parse(byte[] bytes) {
    return Decoder.parse(bytes, BatchFrame::new);
  }

  public Signed<BatchHeader> header() {
    return header;
  }

  /** The positions in the batch that are to be paid, in a set of the caller's own. */
  public BitSet toPay() {
    return (BitSet) toPay.clone();
  }

  /** Has the hash of every leaf, whether or not it is to be paid. */
  public Subtrees tree() {
    return tree;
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
        PublicPart.of(header, position, leaf(position).bytes(), tree), body(position));
  }
}
