package org.tallyway.ledgerapi;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.merkle.Merkle;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.BatchFrame;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * The public parts of several receipts from one signed batch, without what they repeat. The header
 * is written once, and so is each hash that the leaves do not give. A whole batch costs about 82
 * bytes a receipt, against 470 one by one.
 *
 * <p>After the header comes a walk of the batch's tree, left first. A subtree with no wanted leaf
 * is a 0 and its hash; any other is a 1, and then its leaf or its two halves.
 */
public final class PackedReceipts {
  private static final int HEADER_BYTES = 192;

  private record Unpacked(int index, Bytes leaf, List<Hash> path) {}

  private PackedReceipts() {}

  /** Packs receipts that share one header, given in any order. */
  public static byte[] pack(List<PublicPart> receipts) {
    var sorted = new ArrayList<>(receipts);
    sorted.sort(Comparator.comparingLong(PublicPart::slot));
    PublicPart first = sorted.getFirst();
    var out = new Encoder(HEADER_BYTES + sorted.size() * (Leaf.BYTES + Long.BYTES));
    out.u8(Wire.VERSION).put(first.batch());
    write(out, sorted, first.header().firstSlot(), first.header().count(), 0);
    return out.toArray();
  }

  /** The same bytes, for these positions of a batch, without making any path. */
  public static byte[] pack(BatchFrame batch, BitSet positions) {
    var out = new Encoder(2 * HEADER_BYTES + positions.cardinality() * (Leaf.BYTES + Long.BYTES));
    out.u8(Wire.VERSION).put(batch.header());
    write(out, batch, positions, 0, batch.header().message().count());
    return out.toArray();
  }

  private static void write(Encoder out, BatchFrame batch, BitSet positions, int first, int size) {
    int next = positions.nextSetBit(first);
    if (next < 0 || next >= first + size) {
      out.bool(false)
          .put(
              Merkle.root(
                  size, (level, index) -> batch.tree().hash(level, (first >> level) + index)));
    } else if (size == 1) {
      out.bool(true).number(Leaf.BYTES).u8(Wire.VERSION).put(batch.leaf(first));
    } else {
      int leftSize = leftSize(size);
      write(out.bool(true), batch, positions, first, leftSize);
      write(out, batch, positions, first + leftSize, size - leftSize);
    }
  }

  /**
   * Shows each receipt's slot and its leaf's hash, in order. It does not check them against the
   * root.
   */
  static void forEachLeaf(byte[] packed, BiConsumer<SlotId, Hash> visitor) {
    var _ =
        Decoder.parse(
            packed,
            in -> {
              BatchHeader header = Signed.decode(in, BatchHeader::decode).message();
              visit(in, header.lane(), header.firstSlot(), header.count(), visitor);
              return header;
            });
  }

  /** The first slot of their batch. It reads only the header. */
  static SlotId batchOf(byte[] packed) {
    var in = new Decoder(packed);
    var _ = in.u8();
    BatchHeader header = Signed.decode(in, BatchHeader::decode).message();
    return new SlotId(header.lane(), header.firstSlot());
  }

  private static void visit(
      Decoder in, int lane, long first, int size, BiConsumer<SlotId, Hash> visitor) {
    if (!in.bool()) {
      var _ = Hash.decode(in);
    } else if (size == 1) {
      visitor.accept(
          new SlotId(lane, first), Merkle.leaf(in.bytes(WindowProof.MAX_LEAF_BYTES).array()));
    } else {
      int leftSize = leftSize(size);
      visit(in, lane, first, leftSize, visitor);
      visit(in, lane, first + leftSize, size - leftSize, visitor);
    }
  }

  /**
   * The receipts, in slot order. Throws an {@link InvalidException} unless each is in its batch.
   */
  public static List<PublicPart> unpack(byte[] packed) {
    return Decoder.parse(
        packed,
        in -> {
          Signed<BatchHeader> batch = Signed.decode(in, BatchHeader::decode);
          var leaves = new ArrayList<Unpacked>();
          read(in, 0, batch.message().count(), leaves);
          return leaves.stream()
              .map(leaf -> PublicPart.of(batch, leaf.index(), leaf.leaf(), leaf.path()))
              .toList();
        });
  }

  private static void write(
      Encoder out, List<PublicPart> under, long firstSlot, int size, int depth) {
    out.bool(true);
    if (size == 1) {
      out.bytes(under.getFirst().leafBytes());
      return;
    }
    int leftSize = leftSize(size);
    int split = 0;
    while (split < under.size() && under.get(split).slot() < firstSlot + leftSize) {
      split++;
    }
    if (split == 0) {
      out.bool(false).put(sibling(under.getFirst(), depth));
    } else {
      write(out, under.subList(0, split), firstSlot, leftSize, depth + 1);
    }
    if (split == under.size()) {
      out.bool(false).put(sibling(under.getFirst(), depth));
    } else {
      write(
          out,
          under.subList(split, under.size()),
          firstSlot + leftSize,
          size - leftSize,
          depth + 1);
    }
  }

  /** The hash beside a receipt's way down from the root, at that depth. Paths start at the leaf. */
  private static Hash sibling(PublicPart receipt, int depth) {
    return receipt.path().get(receipt.path().size() - 1 - depth);
  }

  private static Hash read(Decoder in, int firstIndex, int size, List<Unpacked> leaves) {
    if (!in.bool()) {
      return Hash.decode(in);
    }
    if (size == 1) {
      Bytes leaf = in.bytes(WindowProof.MAX_LEAF_BYTES);
      leaves.add(new Unpacked(firstIndex, leaf, new ArrayList<>()));
      return Merkle.leaf(leaf.array());
    }
    int leftSize = leftSize(size);
    int start = leaves.size();
    Hash left = read(in, firstIndex, leftSize, leaves);
    int middle = leaves.size();
    Hash right = read(in, firstIndex + leftSize, size - leftSize, leaves);
    leaves.subList(start, middle).forEach(leaf -> leaf.path().add(right));
    leaves.subList(middle, leaves.size()).forEach(leaf -> leaf.path().add(left));
    return Merkle.node(left, right);
  }

  private static int leftSize(int size) {
    return Integer.highestOneBit(size - 1);
  }
}
