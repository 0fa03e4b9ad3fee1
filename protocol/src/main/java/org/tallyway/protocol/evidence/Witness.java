package org.tallyway.protocol.evidence;

import static org.tallyway.protocol.wire.InvalidException.require;

import org.tallyway.protocol.counts.CountProof;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowProof;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/** Something that the operator has committed to, by a signature or by a seal. */
public sealed interface Witness extends Wire {
  int lane();

  long window();

  /** A leaf in a slot. */
  sealed interface OfLeaf extends Witness {
    long slot();

    Bytes leafBytes();

    /** Refuses a malformed leaf. */
    default Leaf leaf() {
      return Leaf.at(leafBytes(), slot());
    }
  }

  /** A leaf from a receipt. */
  record SignedLeaf(PublicPart part) implements OfLeaf {
    @Override
    public int lane() {
      return part.lane();
    }

    @Override
    public long window() {
      return part.window();
    }

    @Override
    public long slot() {
      return part.slot();
    }

    @Override
    public Bytes leafBytes() {
      return part.leafBytes();
    }

    @Override
    public void encode(Encoder out) {
      out.u8(0).put(part);
    }
  }

  /** A leaf from a sealed window, proven on its own. */
  record SealedLeaf(int lane, long window, WindowProof proof) implements OfLeaf {
    public SealedLeaf {
      proof.only();
    }

    @Override
    public long slot() {
      return Windows.firstSlot(window) + proof.only().index();
    }

    @Override
    public Bytes leafBytes() {
      return proof.only().leaf();
    }

    @Override
    public void encode(Encoder out) {
      out.u8(1).number(lane).number(window).put(proof);
    }
  }

  /** A tag's count under a window's seal. */
  record SealedCount(int lane, long window, CountProof proof) implements Witness {
    @Override
    public void encode(Encoder out) {
      out.u8(2).number(lane).number(window).put(proof);
    }
  }

  static Witness decode(Decoder in) {
    return switch (in.u8()) {
      case 0 -> new SignedLeaf(PublicPart.decode(in));
      case 1 ->
          new SealedLeaf(Genesis.decodeLane(in), Windows.decodeWindow(in), WindowProof.decode(in));
      case 2 ->
          new SealedCount(Genesis.decodeLane(in), Windows.decodeWindow(in), CountProof.decode(in));
      default -> throw new InvalidException("the witness's kind is unknown");
    };
  }

  /** Refuses a witness of any other kind. */
  static <T extends Witness> T decode(Decoder in, Class<T> kind) {
    Witness witness = decode(in);
    require(kind.isInstance(witness), "the witness is of the wrong kind");
    return kind.cast(witness);
  }
}
