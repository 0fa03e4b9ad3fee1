package org.tallyway.protocol.decision;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.Arrays;
import java.util.List;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * All that the ledger says of one payment.
 *
 * @param returnedMinor the part that came back. It is zero unless the outcome is {@code PAID}: once
 *     all of the money is back, the outcome says so.
 * @param bankCode the bank's own code for a rejection or a return, or empty. No rule rests on it.
 */
public record PaymentReport(PaymentOutcome outcome, long returnedMinor, String bankCode)
    implements Wire {
  public static final int MAX_CODE_CHARACTERS = 64;
  public static final int MAX_CODE_BYTES = 4 * MAX_CODE_CHARACTERS;

  private static final List<PaymentReport> PLAIN =
      Arrays.stream(PaymentOutcome.values()).map(its -> new PaymentReport(its, 0, "")).toList();

  public static final PaymentReport UNKNOWN = of(PaymentOutcome.UNKNOWN);

  public PaymentReport {
    require(
        returnedMinor == 0 || (returnedMinor > 0 && outcome == PaymentOutcome.PAID),
        "only a paid payment has a part that came back");
  }

  /** An outcome with nothing more to say. It allocates nothing. */
  public static PaymentReport of(PaymentOutcome outcome) {
    return PLAIN.get(outcome.ordinal());
  }

  public static PaymentReport of(PaymentOutcome outcome, long returnedMinor, String bankCode) {
    return returnedMinor == 0 && bankCode.isEmpty()
        ? of(outcome)
        : new PaymentReport(outcome, returnedMinor, bankCode);
  }

  @Override
  public void encode(Encoder out) {
    out.choice(outcome).number(returnedMinor).text(bankCode);
  }

  public static PaymentReport decode(Decoder in) {
    return of(in.choice(PaymentOutcome.values()), in.number(), in.text(MAX_CODE_BYTES));
  }
}
