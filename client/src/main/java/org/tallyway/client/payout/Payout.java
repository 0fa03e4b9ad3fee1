package org.tallyway.client.payout;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonValue;

/**
 * A logged decision, and what has become of it.
 *
 * @param receipt only the public part, if release 0.1.0 logged it and it was never sent as a
 *     payout, or if it is a payout with a {@code ref} that is not sent yet
 * @param asked whether the log was asked to pay it. If not, only its receipt's holder can.
 * @param expectedAt when it should leave, if it waits its turn at a bank that is taking others
 * @param delayedBy present if it is unsent, and its bank can be given nothing now
 */
public record Payout(
    String id,
    int lane,
    long slot,
    String reference,
    String receipt,
    PaymentOutcome outcome,
    boolean asked,
    Remarks remarks,
    Particulars particulars,
    Optional<Instant> expectedAt,
    Optional<BankDelay> delayedBy) {

  public Payout(
      String id,
      int lane,
      long slot,
      String reference,
      String receipt,
      PaymentOutcome outcome,
      boolean asked,
      Remarks remarks) {
    this(
        id,
        lane,
        slot,
        reference,
        receipt,
        outcome,
        asked,
        remarks,
        Particulars.NONE,
        Optional.empty(),
        Optional.empty());
  }

  public static Payout read(JsonValue json) {
    return new Payout(
        json.text("id"),
        json.count("lane"),
        json.number("slot"),
        json.text("reference"),
        json.text("receipt"),
        Codes.read(json, "outcome", PaymentOutcome.values()),
        json.bool("asked"),
        Remarks.read(json),
        Particulars.read(json),
        json.has("expected_at_ms")
            ? Optional.of(Instant.ofEpochMilli(json.number("expected_at_ms")))
            : Optional.empty(),
        json.has("delayed_by")
            ? Optional.of(Codes.read(json, "delayed_by", BankDelay.values()))
            : Optional.empty());
  }

  public static void write(JsonGenerator out, Payout payout) throws IOException {
    out.writeStartObject();
    payout.writeFields(out);
    out.writeEndObject();
  }

  public void writeFields(JsonGenerator out) throws IOException {
    out.writeStringField("id", id);
    out.writeStringField("outcome", outcome.code());
    out.writeBooleanField("asked", asked);
    remarks.writeFields(out);
    if (expectedAt.isPresent()) {
      out.writeNumberField("expected_at_ms", expectedAt.get().toEpochMilli());
    }
    if (delayedBy.isPresent()) {
      out.writeStringField("delayed_by", Codes.of(delayedBy.get()));
    }
    out.writeStringField("reference", reference);
    out.writeNumberField("lane", lane);
    out.writeNumberField("slot", slot);
    if (!particulars.equals(Particulars.NONE)) {
      particulars.writeFields(out);
    }
    out.writeStringField("receipt", receipt);
  }

  /** The same, and if it waits for a person, its age and what is awaited. */
  public void writeFields(JsonGenerator out, long nowMs) throws IOException {
    writeFields(out);
    if (needsPerson()) {
      out.writeStringField("awaited", remarks.reason().orElseThrow().awaited(outcome));
      if (particulars.loggedAtMs() > 0) {
        out.writeNumberField("age_s", Math.max(0, nowMs - particulars.loggedAtMs()) / 1000);
      }
    }
  }

  /** Whether it waits for a person, which its remarks give the reason for. */
  public boolean needsPerson() {
    return remarks.reason().isPresent();
  }

  /** The decision as it was sent, unless release 0.1.0 logged it and it was never a payout. */
  public Optional<Decision> decision() {
    return hasWholeReceipt() ? Optional.of(Receipt.parse(receipt).open()) : particulars.decision();
  }

  /** Whether a gateway would take its receipt. */
  public boolean hasWholeReceipt() {
    return !Receipt.withoutPrivatePart(receipt).equals(receipt);
  }

  /** The same, with a receipt that no gateway would pay. */
  public Payout withoutPrivatePart() {
    return new Payout(
        id,
        lane,
        slot,
        reference,
        Receipt.withoutPrivatePart(receipt),
        outcome,
        asked,
        remarks,
        particulars,
        expectedAt,
        delayedBy);
  }

  /** As the answer to a request to pay it. */
  public PayoutResult asResult() {
    return new PayoutResult.Logged(
        new DecisionResult.Issued(id, lane, slot, Windows.windowOf(slot), receipt),
        reference,
        outcome,
        remarks,
        refusalFor(outcome),
        particulars.outcomeAtMs());
  }

  /** The refusal that a result has, if the ledger gives this outcome. */
  public static Optional<PaymentResult.Refused> refusalFor(PaymentOutcome outcome) {
    return switch (outcome) {
      case REJECTED ->
          Optional.of(
              new PaymentResult.Refused(
                  PaymentResult.Refusal.BANK_REJECTED, "The ledger has it as rejected.", false));
      case CANCELLED ->
          Optional.of(
              new PaymentResult.Refused(
                  PaymentResult.Refusal.CANCELLED, "The ledger has it as cancelled.", false));
      default -> Optional.empty();
    };
  }

  @Override
  public String toString() {
    return "Payout[id=%s, lane=%s, slot=%s, reference=%s, receipt=%s, outcome=%s, asked=%s, remarks=%s, particulars=%s, expectedAt=%s, delayedBy=%s]"
        .formatted(
            id,
            lane,
            slot,
            reference,
            Receipt.forDisplay(receipt),
            outcome,
            asked,
            remarks,
            particulars,
            expectedAt,
            delayedBy);
  }
}
