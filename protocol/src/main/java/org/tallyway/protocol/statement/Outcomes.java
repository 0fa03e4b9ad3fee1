package org.tallyway.protocol.statement;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Signable;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What the ledger said of some sealed leaves of one lane, read after the board had reached {@code
 * height}.
 *
 * @param timeMs the board time at that height
 * @param pinning shows that the signer is pinned
 */
public record Outcomes(
    int lane, long height, long timeMs, List<Item> items, Optional<WatchWord<Pinning>> pinning)
    implements Signable {
  public static final int MAX_ITEMS = 256;

  /** How far behind a statement's certificate its outcomes may be. */
  public static final long MAX_AGE_MS = 5_000;

  /**
   * One leaf, by its hash, and what became of it.
   *
   * @param returnedMinor the part of a paid payment that came back, or zero
   */
  public record Item(Hash leaf, PaymentOutcome outcome, long returnedMinor) implements Wire {
    /** In place of an outcome's number: paid, and the part that came back follows. */
    private static final int PAID_AND_PART_BACK = 8;

    private static final int RECORDED = 9;

    public Item {
      require(
          returnedMinor == 0 || (returnedMinor > 0 && outcome == PaymentOutcome.PAID),
          "only a paid payment has a part that came back");
    }

    public Item(Hash leaf, PaymentOutcome outcome) {
      this(leaf, outcome, 0);
    }

    static Item decode(Decoder in) {
      Hash leaf = Hash.decode(in);
      int kind = in.u8();
      require(kind <= RECORDED, "a kind is unknown");
      if (kind == RECORDED) {
        return new Item(leaf, PaymentOutcome.RECORDED);
      }
      if (kind < PAID_AND_PART_BACK) {
        return new Item(leaf, PaymentOutcome.values()[kind]);
      }
      long returnedMinor = in.number();
      require(returnedMinor > 0, "the part that came back is zero");
      return new Item(leaf, PaymentOutcome.PAID, returnedMinor);
    }

    @Override
    public void encode(Encoder out) {
      if (outcome == PaymentOutcome.RECORDED) {
        out.put(leaf).u8(RECORDED);
      } else if (returnedMinor == 0) {
        out.put(leaf).choice(outcome);
      } else {
        out.put(leaf).u8(PAID_AND_PART_BACK).number(returnedMinor);
      }
    }
  }

  public static Outcomes decode(Decoder in) {
    return new Outcomes(
        Genesis.decodeLane(in),
        in.number(),
        in.number(),
        in.list(MAX_ITEMS, Item::decode),
        in.optional(Pinning::decodeSigned));
  }

  @Override
  public void encode(Encoder out) {
    out.number(lane).number(height).number(timeMs).list(items).optional(pinning);
  }

  public static WatchWord<Outcomes> decodeSigned(Decoder in) {
    return WatchWord.decode(in, Outcomes::decode);
  }

  @Override
  public byte[] signedBytes(Genesis genesis) {
    return Domain.OUTCOMES.message(genesis.logId(lane), this);
  }

  /** Refuses outcomes that are too old to stand in a statement made under {@code status}. */
  void checkFresh(Status status) {
    require(timeMs >= status.timeMs() - MAX_AGE_MS, "the outcomes are older than the statement");
  }

  /** What became of a leaf of this lane, which is unknown if it is not listed. */
  public PaymentOutcome of(Leaf leaf) {
    return itemOf(leaf).map(Item::outcome).orElse(PaymentOutcome.UNKNOWN);
  }

  /** The part of a paid leaf's money that came back, or zero. */
  public long returnedMinorOf(Leaf leaf) {
    return itemOf(leaf).map(Item::returnedMinor).orElse(0L);
  }

  private Optional<Item> itemOf(Leaf leaf) {
    Hash wanted = leaf.hash();
    return items.stream().filter(item -> item.leaf().equals(wanted)).findFirst();
  }
}
