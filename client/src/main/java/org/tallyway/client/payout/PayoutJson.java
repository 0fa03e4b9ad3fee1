package org.tallyway.client.payout;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.util.Optional;
import org.tallyway.client.gateway.PaymentJson;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonValue;

/** The JSON form of a {@link PayoutResult}. */
public final class PayoutJson {
  private static final String OUTCOME_AT_MS = "outcome_at_ms";

  private PayoutJson() {}

  public static void write(JsonGenerator out, PayoutResult result) throws IOException {
    out.writeStartObject();
    writeFields(out, result);
    out.writeEndObject();
  }

  /** For an engine that declines its receipts. */
  public static void writeWithoutReceipt(JsonGenerator out, PayoutResult result)
      throws IOException {
    write(out, result instanceof PayoutResult.Logged logged ? logged.withReceipt("") : result);
  }

  /** Adds the result's fields to an object that the caller has opened. */
  public static void writeFields(JsonGenerator out, PayoutResult result) throws IOException {
    switch (result) {
      case PayoutResult.NotLogged(DecisionResult why) -> DecisionResultJson.writeFields(out, why);
      case PayoutResult.Logged logged -> {
        out.writeStringField("id", logged.issued().id());
        if (logged.refusal().isPresent()) {
          PaymentJson.writeFields(out, logged.refusal().get());
        } else if (logged.isReturned()) {
          out.writeStringField("status", "returned");
          out.writeBooleanField("spendable", false);
        } else {
          out.writeStringField("status", logged.isExecuted() ? "executed" : "pending");
        }
        out.writeStringField("outcome", logged.outcome().code());
        out.writeNumberField(OUTCOME_AT_MS, logged.outcomeAtMs());
        writeRemarks(out, logged);
        out.writeStringField("reference", logged.reference());
        DecisionResultJson.writeReceipt(out, logged.issued());
      }
    }
  }

  private static void writeRemarks(JsonGenerator out, PayoutResult.Logged logged)
      throws IOException {
    if (logged.needsPerson()) {
      out.writeBooleanField("needs_person", true);
      // A refusal has written the same reason.
      if (logged.refusal().isEmpty()) {
        logged.remarks().reason().orElseThrow().writeFields(out);
      }
    }
    logged.remarks().writeBankFields(out);
  }

  /** Reads a result, or throws a {@code JsonException}. */
  public static PayoutResult read(JsonValue json) {
    if (!json.has("slot")) {
      return new PayoutResult.NotLogged(DecisionResultJson.read(json));
    }
    return new PayoutResult.Logged(
        DecisionResultJson.readReceipt(json),
        json.text("reference"),
        Codes.read(json, "outcome", PaymentOutcome.values()),
        Remarks.read(json),
        json.text("status").equals(Results.REFUSED)
            ? Optional.of((PaymentResult.Refused) PaymentJson.read(json))
            : Optional.empty(),
        json.has(OUTCOME_AT_MS) ? json.number(OUTCOME_AT_MS) : 0);
  }
}
