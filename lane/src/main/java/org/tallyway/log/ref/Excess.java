package org.tallyway.log.ref;

import java.util.List;
import java.util.Optional;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What is wrong with one executed decision, by the outcomes of those linked to it.
 *
 * @param minor how much it has moved beyond its sources
 * @param backMinor how much of those has come back, or was never paid
 * @param paidToo the others in its line of replacements that were executed
 * @param lineMinor what the worker has kept of it and of those together, if there are any
 * @param successorUnderWay whether a later one in that line may still be
 */
public record Excess(
    long minor, long backMinor, List<String> paidToo, long lineMinor, boolean successorUnderWay)
    implements Wire {
  public static final Excess NONE = new Excess(0, 0, List.of(), 0, false);

  /** Stands for one that cannot be worked out, since the decision's entry is lost. */
  public static final Excess UNKNOWN = new Excess(1, 0, List.of(), 0, false);

  /**
   * Why a person must see to it.
   *
   * @param settled how it stood when a person last did
   */
  public Optional<WaitReason> reason(Kind kind, Excess settled) {
    if (!settled.paidToo.containsAll(paidToo)
        || lineMinor > settled.lineMinor
        || (successorUnderWay && !settled.successorUnderWay)) {
      return Optional.of(WaitReason.PAID_AND_REPLACED);
    } else if (minor > settled.minor
        // A hold is settled by a release, which lowers its excess too.
        || (kind == Kind.HOLD && minor > 0 && backMinor > settled.backMinor)) {
      return Optional.of(
          backMinor > 0 && !kind.paysWorker() ? WaitReason.REF_RETURNED : WaitReason.OVER_REF);
    }
    // The worker was settled with for a return that has since been undone.
    return Optional.of(WaitReason.OVER_REF)
        .filter(_ -> minor < settled.minor && backMinor < settled.backMinor);
  }

  /** Stands for a refund of an unknown sum, which was made while more was back than now. */
  public Excess beforeUndo() {
    return new Excess(1, Math.min(backMinor + 1, Decoder.MAX_NUMBER), List.of(), 0, false);
  }

  public boolean isAny() {
    return minor > 0 || !paidToo.isEmpty() || successorUnderWay;
  }

  public static Excess decode(Decoder in) {
    return new Excess(
        in.number(),
        in.number(),
        in.list(in.remaining(), from -> from.text(Decision.MAX_ID_BYTES)),
        in.number(),
        in.bool());
  }

  @Override
  public void encode(Encoder out) {
    out.number(minor)
        .number(backMinor)
        .list(paidToo, Encoder::text)
        .number(lineMinor)
        .bool(successorUnderWay);
  }
}
