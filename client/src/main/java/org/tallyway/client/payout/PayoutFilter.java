package org.tallyway.client.payout;

import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;

/**
 * Which unfinished decisions to list.
 *
 * @param outcome {@code not_sent}, {@code at_bank} or {@code in_doubt}; or empty for any of them
 */
public record PayoutFilter(
    Optional<PaymentOutcome> outcome,
    boolean needsPerson,
    Duration olderThan,
    Optional<String> bank) {
  private static final Set<PaymentOutcome> UNFINISHED =
      Set.of(PaymentOutcome.NOT_SENT, PaymentOutcome.AT_BANK, PaymentOutcome.IN_DOUBT);

  /** Those that the log has left to a person. */
  public static final PayoutFilter NEEDING_PERSON =
      new PayoutFilter(Optional.empty(), true, Duration.ZERO);

  public PayoutFilter {
    InvalidException.require(
        outcome.map(UNFINISHED::contains).orElse(true),
        "only not_sent, at_bank and in_doubt can be listed, and rejected, returned and cancelled searched; /v1/events has the other outcomes");
  }

  /** For every bank. */
  public PayoutFilter(Optional<PaymentOutcome> outcome, boolean needsPerson, Duration olderThan) {
    this(outcome, needsPerson, olderThan, Optional.empty());
  }

  /** A search of one lane, as log nodes send it to each other. */
  public record From(PayoutFilter filter, long slot) implements Wire {
    public static From decode(Decoder in) {
      return new From(
          new PayoutFilter(
              in.optional(from -> from.choice(PaymentOutcome.values())),
              in.bool(),
              Duration.ofSeconds(in.number()),
              Optional.ofNullable(in.optionalText(Genesis.MAX_NAME_BYTES))),
          in.number());
    }

    @Override
    public void encode(Encoder out) {
      out.optional(filter.outcome().<Wire>map(wanted -> to -> to.choice(wanted)))
          .bool(filter.needsPerson())
          .number(filter.olderThan().toSeconds())
          .optionalText(filter.bank().orElse(null))
          .number(slot);
    }
  }

  /** Whether a payout that is old enough, and for the right bank, belongs in the list. */
  public boolean takes(Payout payout) {
    return outcome
            .map(payout.outcome()::equals)
            .orElse(needsPerson || UNFINISHED.contains(payout.outcome()))
        && (!needsPerson || payout.needsPerson());
  }

  String asQuery() {
    return outcome.map(wanted -> "outcome=" + wanted.code() + "&").orElse("")
        + (needsPerson ? "needs_person=1&" : "")
        + bank.map(name -> "bank=" + PayoutQueries.escaped(name) + "&").orElse("")
        + "older_than_s="
        + olderThan.toSeconds();
  }
}
