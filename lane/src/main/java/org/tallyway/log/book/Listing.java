package org.tallyway.log.book;

import java.util.Optional;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Puts an executed decision on the list for a person, or takes it off.
 *
 * @param seen how the decision stood when this was worked out. It counts only if that still holds.
 */
public record Listing(Change seen, Optional<WaitReason> reason, Grounds grounds) implements Wire {
  /**
   * Each is encrypted.
   *
   * @param listed what the decision was last listed for
   * @param settled what it was listed for when a person last resumed it
   */
  public record Grounds(Bytes listed, Bytes settled) implements Wire {
    /** Those of a decision whose entry is lost. */
    public static final Grounds NONE =
        new Grounds(Bytes.wrap(new byte[0]), Bytes.wrap(new byte[0]));

    static Grounds decode(Decoder in) {
      return new Grounds(in.bytes(in.remaining()), in.bytes(in.remaining()));
    }

    @Override
    public void encode(Encoder out) {
      out.bytes(listed).bytes(settled);
    }
  }

  /** A lost decision is also listed once all of it has come back. */
  public boolean fitsOutcome() {
    return seen.outcome().isCarriedOut()
        || (seen.outcome() == PaymentOutcome.RETURNED
            && reason.equals(Optional.of(WaitReason.ENTRY_LOST)));
  }

  public static Listing decode(Decoder in) {
    return new Listing(
        new Change(in.number(), in.choice(PaymentOutcome.values()), Remarks.decode(in)),
        in.optional(from -> from.choice(WaitReason.values())),
        Grounds.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.number(seen.slot())
        .choice(seen.outcome())
        .put(seen.remarks())
        .optional(reason.<Wire>map(given -> to -> to.choice(given)))
        .put(grounds);
  }
}
