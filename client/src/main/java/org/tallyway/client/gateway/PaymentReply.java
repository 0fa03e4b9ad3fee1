package org.tallyway.client.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * A gateway's result for one receipt.
 *
 * @param attempt for a payment in doubt, the attempt that was made for this caller, if any was
 * @param atBank for the same, whether its bank has accepted it and not settled it
 * @param bankCode for a rejection, the bank's own code, if it gave one
 */
public record PaymentReply(
    PaymentResult result, OptionalLong attempt, boolean atBank, String bankCode) {
  private static final String OUTCOME = "outcome";
  static final String ATTEMPT = "attempt";
  private static final Pattern HEX_ATTEMPT = Pattern.compile("[0-9a-f]{16}");

  public PaymentReply(PaymentResult result) {
    this(result, OptionalLong.empty(), false);
  }

  public PaymentReply(PaymentResult result, OptionalLong attempt) {
    this(result, attempt, false);
  }

  public PaymentReply(PaymentResult result, OptionalLong attempt, boolean atBank) {
    this(result, attempt, atBank, "");
  }

  public static PaymentReply read(JsonValue reply) {
    return new PaymentReply(
        PaymentJson.read(reply),
        attemptIn(reply),
        reply.has(OUTCOME) && reply.text(OUTCOME).equals(PaymentOutcome.AT_BANK.code()),
        ReportJson.codeIn(reply));
  }

  public static OptionalLong attemptIn(JsonValue reply) {
    return reply.has(ATTEMPT) ? OptionalLong.of(requiredAttempt(reply)) : OptionalLong.empty();
  }

  public static void write(JsonGenerator out, PaymentReply reply) throws IOException {
    out.writeStartObject();
    reply.writeFields(out);
    out.writeEndObject();
  }

  private void writeFields(JsonGenerator out) throws IOException {
    PaymentJson.writeFields(out, result);
    if (attempt.isPresent()) {
      writeAttempt(out, attempt.getAsLong());
    }
    if (atBank) {
      out.writeStringField(OUTCOME, PaymentOutcome.AT_BANK.code());
    }
    ReportJson.writeCode(out, bankCode);
  }

  static void writeAttempt(JsonGenerator out, long attempt) throws IOException {
    out.writeStringField(ATTEMPT, HexFormat.of().toHexDigits(attempt));
  }

  /** The attempt number in an object's {@code attempt} field. */
  public static long requiredAttempt(JsonValue json) {
    if (!HEX_ATTEMPT.matcher(json.text(ATTEMPT)).matches()) {
      throw new JsonException("'attempt' must be the 16 hex digits that the list of doubts shows.");
    }
    return HexFormat.fromHexDigitsToLong(json.text(ATTEMPT));
  }
}
