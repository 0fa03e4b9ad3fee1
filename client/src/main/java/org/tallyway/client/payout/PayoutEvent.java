package org.tallyway.client.payout;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonValue;

/** A decision has a new outcome, or new remarks. */
public record PayoutEvent(
    String id,
    int lane,
    long slot,
    String reference,
    PaymentOutcome outcome,
    Remarks remarks,
    Particulars particulars) {
  public static PayoutEvent read(JsonValue json) {
    return new PayoutEvent(
        json.text("id"),
        json.count("lane"),
        json.number("slot"),
        json.text("reference"),
        Codes.read(json, "outcome", PaymentOutcome.values()),
        Remarks.read(json),
        Particulars.read(json));
  }

  public static void write(JsonGenerator out, PayoutEvent event) throws IOException {
    out.writeStartObject();
    event.writeFields(out);
    out.writeEndObject();
  }

  public void writeFields(JsonGenerator out) throws IOException {
    out.writeStringField("id", id);
    out.writeStringField("outcome", outcome.code());
    remarks.writeFields(out);
    out.writeStringField("reference", reference);
    out.writeNumberField("lane", lane);
    out.writeNumberField("slot", slot);
    particulars.writeFields(out);
  }
}
