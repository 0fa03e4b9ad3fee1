package org.tallyway.spend;

import java.util.BitSet;
import java.util.Optional;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * One thing that a shard of the ledger has recorded of some of one run's slots. No fact is ever
 * changed. A later one corrects it, as {@link OutcomeRule} says.
 *
 * @param number rises with each fact of a shard's generation
 * @param utcMs when the shard's leader numbered it, or zero if an older release recorded it
 * @param offsets the slots within the run. Nobody changes the set.
 */
public record Fact(long number, long utcMs, Run run, BitSet offsets, Kind kind, Detail detail)
    implements Wire {
  private static final Kind[] KINDS = Kind.values();

  /** What happened. The order is part of the format. */
  public enum Kind {
    /** The bank executed them, perhaps after they had ended otherwise. */
    EXECUTED,
    REJECTED,
    CANCELLED,
    /** All of the money came back. */
    RETURNED,
    /** Only {@link Detail#returnedMinor} came back, in all. Zero undoes a return. */
    PART_RETURNED,
    /** They were spent, and no money moved. */
    RECORDED,
    /**
     * They had ended unpaid, and their bank has accepted them after all. That is no outcome yet.
     */
    REOPENED
  }

  /**
   * What few facts have. Each text may be empty.
   *
   * @param actor who said so
   * @param reason why, in their own words
   */
  public record Detail(long returnedMinor, String bankCode, String actor, String reason)
      implements Wire {
    public static final Detail NONE = new Detail(0, "", "", "");
    public static final int MAX_TEXT_BYTES = 1024;

    @Override
    public void encode(Encoder out) {
      out.number(returnedMinor).text(bankCode).text(actor).text(reason);
    }

    private static Detail decode(Decoder in) {
      return new Detail(
          in.number(),
          in.text(PaymentReport.MAX_CODE_BYTES),
          in.text(MAX_TEXT_BYTES),
          in.text(MAX_TEXT_BYTES));
    }
  }

  /** Of one slot, and not yet numbered. */
  public static Fact of(SlotId slot, Kind kind) {
    return new Fact(0, 0, slot.run(), Offsets.only(slot.offset()), kind, Detail.NONE);
  }

  /** The same for a change to what came back, after which the payment stands as reported. */
  public static Fact ofReturn(SlotId slot, PaymentReport after, String actor) {
    return of(slot, after.outcome() == PaymentOutcome.RETURNED ? Kind.RETURNED : Kind.PART_RETURNED)
        .with(new Detail(after.returnedMinor(), after.bankCode(), actor, ""));
  }

  public boolean tellsOfMoneyBack() {
    return kind == Kind.RETURNED || detail.returnedMinor() > 0;
  }

  public Fact numbered(long given, long atUtcMs) {
    return new Fact(given, atUtcMs, run, offsets, kind, detail);
  }

  public Fact with(Detail given) {
    return new Fact(number, utcMs, run, offsets, kind, given);
  }

  public Fact about(BitSet some) {
    return new Fact(number, utcMs, run, some, kind, detail);
  }

  @Override
  public void encode(Encoder out) {
    out.number(number).number(utcMs).number(run.lane()).number(run.number());
    Offsets.encode(out, offsets);
    out.choice(kind).optional(Optional.of(detail).filter(its -> !its.equals(Detail.NONE)));
  }

  private static Run decodeRun(Decoder in) {
    var run = new Run(Genesis.decodeLane(in), in.number());
    InvalidException.require(
        run.number() <= Decoder.MAX_NUMBER / Run.SLOTS, "there is no such run");
    return run;
  }

  public static Fact decode(Decoder in) {
    return new Fact(
        in.number(),
        in.number(),
        decodeRun(in),
        Offsets.decode(in),
        in.choice(KINDS),
        in.optional(Detail::decode).orElse(Detail.NONE));
  }
}
