package org.tallyway.client.log;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.client.log.DecisionResult.Delay;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.DecisionResult.Refusal;
import org.tallyway.client.log.DecisionResult.Refused;
import org.tallyway.client.log.DecisionResult.Retry;
import org.tallyway.client.log.DecisionResult.Unknown;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/** The JSON form of a {@link DecisionResult}. */
public final class DecisionResultJson {
  public static final String ISSUED = "issued";

  private static final String PENDING = "pending";

  private DecisionResultJson() {}

  /** The refusal of an item that is no decision, with its id if it has one of a sane length. */
  public static DecisionResult invalid(JsonValue item, String detail) {
    String id =
        item.peekText("id").filter(text -> text.length() <= Decision.MAX_ID_BYTES).orElse(null);
    return new Refused(id, Refusal.INVALID, detail);
  }

  public static void write(JsonGenerator out, DecisionResult result) throws IOException {
    out.writeStartObject();
    writeFields(out, result);
    out.writeEndObject();
  }

  /** Adds the result's fields to an object that the caller has opened. */
  public static void writeFields(JsonGenerator out, DecisionResult result) throws IOException {
    DecisionJson.writeIfGiven(out, "id", result.id());
    switch (result) {
      case Issued issued -> {
        out.writeStringField("status", ISSUED);
        writeReceipt(out, issued);
      }
      case DecisionResult.Pending(Issued logged, boolean overLimit, boolean cancelled) -> {
        out.writeStringField("status", PENDING);
        out.writeBooleanField("needs_person", overLimit);
        out.writeStringField(
            "reason", cancelled ? "cancelled" : overLimit ? "over_limit" : "in_batch");
        writeReceipt(out, logged);
      }
      case Refused refused -> Results.refused(out, Codes.of(refused.reason()), refused.detail());
      case Retry retry ->
          Results.retry(out, Codes.of(retry.reason()), retry.detail(), retry.afterMillis());
      case Unknown unknown -> Results.unknown(out, unknown.reason(), unknown.detail());
    }
  }

  /** Reads a result, or throws a {@link JsonException}. */
  public static DecisionResult read(JsonValue json) {
    return switch (json.text("status")) {
      case ISSUED -> readReceipt(json);
      case PENDING ->
          new DecisionResult.Pending(
              readReceipt(json),
              json.bool("needs_person"),
              json.text("reason").equals("cancelled"));
      case Results.REFUSED ->
          new Refused(
              json.textOrNull("id"),
              Codes.read(json, "reason", Refusal.values()),
              json.text("detail"));
      case Results.RETRY ->
          new Retry(
              json.text("id"),
              Codes.read(json, "reason", Delay.values()),
              json.text("detail"),
              json.number("retry_after_ms"));
      case Results.UNKNOWN ->
          new Unknown(json.text("id"), json.text("reason"), json.text("detail"));
      default -> throw new JsonException("'status' is not one that the log gives.");
    };
  }

  /** Writes a receipt and its place, without its id. An empty one was declined. */
  public static void writeReceipt(JsonGenerator out, Issued issued) throws IOException {
    out.writeNumberField("lane", issued.lane());
    out.writeNumberField("slot", issued.slot());
    out.writeNumberField("window", issued.window());
    if (!issued.receipt().isEmpty()) {
      out.writeFieldName("receipt");
      Json.writeLongText(out, issued.receipt());
    }
  }

  /** Reads a receipt with its place and its id. */
  public static Issued readReceipt(JsonValue json) {
    return new Issued(
        json.text("id"),
        json.count("lane"),
        json.number("slot"),
        json.number("window"),
        json.has("receipt") ? json.text("receipt") : "");
  }
}
