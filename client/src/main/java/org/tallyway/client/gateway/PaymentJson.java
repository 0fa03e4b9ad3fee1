package org.tallyway.client.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.client.gateway.PaymentResult.AlreadySpent;
import org.tallyway.client.gateway.PaymentResult.Cancelled;
import org.tallyway.client.gateway.PaymentResult.Delay;
import org.tallyway.client.gateway.PaymentResult.Executed;
import org.tallyway.client.gateway.PaymentResult.InDoubt;
import org.tallyway.client.gateway.PaymentResult.Refusal;
import org.tallyway.client.gateway.PaymentResult.Refused;
import org.tallyway.client.gateway.PaymentResult.Retry;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/** The JSON form of a {@link PaymentResult}. */
public final class PaymentJson {
  private static final String EXECUTED = "executed";
  private static final String ALREADY_SPENT = "already_spent";
  private static final String IN_DOUBT = "in_doubt";
  private static final String CANCELLED = "cancelled";
  private static final String BARRED = "barred";

  private PaymentJson() {}

  public static void write(JsonGenerator out, PaymentResult result) throws IOException {
    out.writeStartObject();
    writeFields(out, result);
    out.writeEndObject();
  }

  /** Adds the result's fields to an object that the caller has opened. */
  public static void writeFields(JsonGenerator out, PaymentResult result) throws IOException {
    switch (result) {
      case Executed(String reference, boolean recorded) ->
          writeSpent(out, EXECUTED, reference, recorded);
      case AlreadySpent(String reference, boolean recorded) ->
          writeSpent(out, ALREADY_SPENT, reference, recorded);
      case InDoubt(String reference) -> writeState(out, IN_DOUBT, reference);
      case Cancelled(String reference) -> {
        writeState(out, CANCELLED, reference);
        out.writeBooleanField("spendable", false);
      }
      case PaymentResult.Barred _ -> {
        out.writeStringField("status", BARRED);
        out.writeStringField(
            "detail",
            "No decision had this id, and now none can. Check that it is the id you meant.");
      }
      case Refused(Refusal reason, String detail, boolean spendable) -> {
        Results.refused(out, Codes.of(reason), detail);
        out.writeBooleanField("spendable", spendable);
      }
      case Retry(Delay reason, String detail, long afterMillis) ->
          Results.retry(out, Codes.of(reason), detail, afterMillis);
    }
  }

  private static void writeSpent(
      JsonGenerator out, String status, String reference, boolean recorded) throws IOException {
    writeState(out, status, reference);
    if (recorded) {
      out.writeStringField("outcome", PaymentOutcome.RECORDED.code());
    }
  }

  private static boolean saysRecorded(JsonValue json) {
    return PaymentOutcome.RECORDED.code().equals(json.textOrNull("outcome"));
  }

  /** Reads a result, or throws a {@link JsonException}. */
  public static PaymentResult read(JsonValue json) {
    return switch (json.text("status")) {
      case EXECUTED -> new Executed(json.text("reference"), saysRecorded(json));
      case ALREADY_SPENT -> new AlreadySpent(json.text("reference"), saysRecorded(json));
      case IN_DOUBT -> new InDoubt(json.text("reference"));
      case CANCELLED -> new Cancelled(json.text("reference"));
      case BARRED -> new PaymentResult.Barred();
      case Results.REFUSED ->
          new Refused(
              Codes.read(json, "reason", Refusal.values()),
              json.text("detail"),
              json.bool("spendable"));
      case Results.RETRY ->
          new Retry(
              Codes.read(json, "reason", Delay.values()),
              json.text("detail"),
              json.number("retry_after_ms"));
      default -> throw new JsonException("'status' is not one that a gateway gives.");
    };
  }

  private static void writeState(JsonGenerator out, String status, String reference)
      throws IOException {
    out.writeStringField("status", status);
    out.writeStringField("reference", reference);
  }
}
