package org.tallyway.protocol.demand;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Optional;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/** A question that the operator must answer on the board before a deadline, or lose its bond. */
public sealed interface Demand extends Wire {
  int lane();

  /** Equal for two demands that ask the same thing, however their receipts were signed. */
  default Hash id() {
    byte[] question =
        this instanceof Inclusion(PublicPart part)
            ? new Encoder()
                .u8(0)
                .number(part.lane())
                .number(part.slot())
                .bytes(part.leafBytes())
                .toArray()
            : new Encoder().put(this).toArray();
    return Domain.DEMAND.hash(question);
  }

  /** The window whose seal the answer must be under, if the demand names one. */
  default Optional<Long> namedSeal() {
    return Optional.empty();
  }

  /**
   * The most board space that an honest answer takes, bar a very large count. Admission is rationed
   * by this.
   */
  int worstAnswerBytes();

  /** Show the sealed leaf in this receipt's slot. */
  record Inclusion(PublicPart part) implements Demand {
    @Override
    public int lane() {
      return part.lane();
    }

    @Override
    public int worstAnswerBytes() {
      return Answer.FRAME_BYTES + Answer.LEAF_BYTES + Answer.PATH_BYTES;
    }

    @Override
    public void encode(Encoder out) {
      out.u8(0).put(part);
    }
  }

  /**
   * Show this tag's entry with this ordinal, or show that it has fewer.
   *
   * @param sealedWindows how many of the lane's windows the asker knows to be sealed. It makes this
   *     a new demand, so that an old "fewer" cannot pass as the answer.
   * @param namesSeal whether it asks how things stood at the last of those seals, whatever came
   *     later
   */
  record NthEntry(int lane, Hash tag, long ordinal, long sealedWindows, boolean namesSeal)
      implements Demand {
    /**
     * Added to {@code sealedWindows} in the bytes of one that names its seal. No lane has that many
     * windows, and a reader that knows nothing of this can still read the demand and its
     * conviction.
     */
    private static final long NAMES_SEAL = 1L << 52;

    /**
     * Random tags pass this above 50 million subjects in a lane. The board then charges the rest.
     */
    private static final int USUAL_BUCKET_ROWS = 100;

    public NthEntry {
      require(sealedWindows < NAMES_SEAL, "the window is not sealed");
    }

    /** The usual kind, which any later seal may answer. */
    public NthEntry(int lane, Hash tag, long ordinal, long sealedWindows) {
      this(lane, tag, ordinal, sealedWindows, false);
    }

    /** Show the entry in that window or an earlier one, or a lower count under that very seal. */
    public static NthEntry atSeal(int lane, Hash tag, long ordinal, long window) {
      return new NthEntry(lane, tag, ordinal, window + 1, true);
    }

    private static NthEntry decode(Decoder in) {
      int lane = Genesis.decodeLane(in);
      Hash tag = Hash.decode(in);
      long ordinal = in.number();
      long flagged = in.number();
      return new NthEntry(lane, tag, ordinal, flagged % NAMES_SEAL, flagged >= NAMES_SEAL);
    }

    @Override
    public Optional<Long> namedSeal() {
      return namesSeal ? Optional.of(sealedWindows - 1) : Optional.empty();
    }

    @Override
    public int worstAnswerBytes() {
      return Answer.FRAME_BYTES
          + Answer.PATH_BYTES
          + Math.max(
              Answer.LEAF_BYTES + Body.MAX_BYTES,
              Hash.BYTES + USUAL_BUCKET_ROWS * CountsTree.ROW_BYTES);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(1)
          .number(lane)
          .put(tag)
          .number(ordinal)
          .number(sealedWindows + (namesSeal ? NAMES_SEAL : 0));
    }
  }

  /** Show the leaves and bodies in these used slots of one sealed window. */
  record Range(int lane, long firstSlot, int count) implements Demand {
    public static final int MAX_SLOTS = 32;

    public boolean holds(int otherLane, long slot) {
      return otherLane == lane && slot >= firstSlot && slot < firstSlot + count;
    }

    @Override
    public int worstAnswerBytes() {
      return Answer.FRAME_BYTES
          + 2 * Answer.PATH_BYTES
          + count * (Answer.LEAF_BYTES + Body.MAX_BYTES);
    }

    @Override
    public void encode(Encoder out) {
      out.u8(2).number(lane).number(firstSlot).number(count);
    }
  }

  static Demand decode(Decoder in) {
    return switch (in.u8()) {
      case 0 -> new Inclusion(PublicPart.decode(in));
      case 1 -> NthEntry.decode(in);
      case 2 -> new Range(Genesis.decodeLane(in), in.number(), in.number(Range.MAX_SLOTS));
      default -> throw new InvalidException("the demand's kind is unknown");
    };
  }
}
