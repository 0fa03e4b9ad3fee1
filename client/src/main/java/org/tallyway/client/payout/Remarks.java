package org.tallyway.client.payout;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Optional;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.json.JsonValue;

/**
 * What is known of a payout besides its outcome.
 *
 * @param reason why it waits for a person, if it does
 * @param bankCode the bank's own code for a rejection or a return, or empty text
 * @param returnedMinor the part that came back while the outcome stays paid, or 0
 */
public record Remarks(Optional<WaitReason> reason, String bankCode, long returnedMinor)
    implements Wire {
  public static final Remarks NONE = new Remarks(Optional.empty(), "", 0);

  private static final WaitReason[] REASONS = WaitReason.values();

  public static Remarks waiting(WaitReason reason) {
    return NONE.with(Optional.of(reason));
  }

  public static Remarks of(PaymentReport report) {
    return ofBank(report.bankCode(), report.returnedMinor());
  }

  public static Remarks ofBank(String code, long returnedMinor) {
    return code.isEmpty() && returnedMinor == 0
        ? NONE
        : new Remarks(Optional.empty(), code, returnedMinor);
  }

  public Remarks with(Optional<WaitReason> newReason) {
    return newReason.equals(reason) ? this : new Remarks(newReason, bankCode, returnedMinor);
  }

  public static Remarks decode(Decoder in) {
    Optional<WaitReason> reason = in.optional(from -> from.choice(REASONS));
    return ofBank(in.text(PaymentReport.MAX_CODE_BYTES), in.number()).with(reason);
  }

  @Override
  public void encode(Encoder out) {
    out.optional(reason.<Wire>map(given -> to -> to.choice(given)))
        .text(bankCode)
        .number(returnedMinor);
  }

  static Remarks read(JsonValue json) {
    return new Remarks(
        json.has("needs_person") && json.bool("needs_person")
            ? Optional.of(WaitReason.read(json))
            : Optional.empty(),
        json.has("bank_code") ? json.text("bank_code") : "",
        json.has("returned_minor") ? json.number("returned_minor") : 0);
  }

  void writeFields(JsonGenerator out) throws IOException {
    out.writeBooleanField("needs_person", reason.isPresent());
    if (reason.isPresent()) {
      reason.get().writeFields(out);
    }
    writeBankFields(out);
  }

  void writeBankFields(JsonGenerator out) throws IOException {
    if (!bankCode.isEmpty()) {
      out.writeStringField("bank_code", bankCode);
    }
    if (returnedMinor > 0) {
      out.writeNumberField("returned_minor", returnedMinor);
    }
  }
}
