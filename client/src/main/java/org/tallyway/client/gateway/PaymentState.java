package org.tallyway.client.gateway;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.payment.Fate;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonValue;

/**
 * What became of one slot's payment, as {@code GET /v1/payments/LANE/SLOT} reports it.
 *
 * @param atBank whether a payment with no outcome yet is being handed over, or its bank has it
 * @param recorded whether an executed decision was only recorded, and moved no money
 */
public record PaymentState(
    SlotId slot, String reference, Status status, boolean atBank, boolean recorded) {
  public PaymentState(SlotId slot, String reference, Status status, boolean atBank) {
    this(slot, reference, status, atBank, false);
  }

  /** Where the payment stands. The last three are final. */
  public enum Status {
    UNCLAIMED,
    IN_DOUBT,
    EXECUTED,
    BANK_REJECTED,
    CANCELLED;

    public static Status of(Fate fate) {
      return switch (fate) {
        case EXECUTED -> EXECUTED;
        case REJECTED -> BANK_REJECTED;
        case CANCELLED -> CANCELLED;
      };
    }
  }

  /** For a slot that may hold no decision. */
  public void writeWithoutSpendable(JsonGenerator out) throws IOException {
    out.writeStringField("status", Codes.of(status));
    out.writeNumberField("lane", slot.lane());
    out.writeNumberField("slot", slot.slot());
    out.writeStringField("reference", reference);
    if (atBank) {
      out.writeStringField("outcome", PaymentOutcome.AT_BANK.code());
    } else if (recorded) {
      out.writeStringField("outcome", PaymentOutcome.RECORDED.code());
    }
  }

  public void writeFields(JsonGenerator out) throws IOException {
    writeWithoutSpendable(out);
    // "spendable": false invites a new payment, so one that may have been made never says it.
    if (status != Status.EXECUTED && status != Status.IN_DOUBT) {
      out.writeBooleanField("spendable", status == Status.UNCLAIMED);
    }
  }

  public static PaymentState read(JsonValue json) {
    return new PaymentState(
        new SlotId(json.count("lane"), json.number("slot")),
        json.text("reference"),
        Codes.read(json, "status", Status.values()),
        PaymentOutcome.AT_BANK.code().equals(json.textOrNull("outcome")),
        PaymentOutcome.RECORDED.code().equals(json.textOrNull("outcome")));
  }
}
