package org.tallyway.client.payout;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.JsonValue;

/** Why a payout waits for a person. The order is part of the log's stored formats. */
public enum WaitReason {
  /** It reached the age limit unsent, and someone may have paid it by hand. */
  TOO_OLD,
  /** It was not sent, because the decision that its {@code ref} names was not executed. */
  AWAITING_REF,
  /** A gateway refused it, and which of the next five reasons it gave is not on record. */
  REFUSED,
  INVALID_RECEIPT,
  OUTSIDE_WINDOW,
  NOT_IN_LOG,
  SLOT_CONFLICT,
  WRONG_BANK,
  /** Its bank cannot say what happened. */
  IN_DOUBT,
  /** Its bank has had it for days, and has not settled it. */
  LONG_AT_BANK,
  /** The log has stopped sending it, and the ledger does not say whether it was sent. */
  UNKNOWN,
  /** It took money, and by then the payment that its {@code ref} names had come back. */
  REF_RETURNED,
  /** The log has it as returned and the ledger as paid, and nothing shows which is right. */
  RETURN_DISPUTED,
  /** It was executed, and those that name one decision now exceed it. */
  OVER_REF,
  /** A payout was executed after it had been replaced. Its successor is listed too. */
  PAID_AND_REPLACED,
  /** It is over a limit, and was never cleared. */
  OVER_LIMIT,
  /**
   * The log cannot judge or send it, since its entry or another that it needs was written off. The
   * API gives it as {@code unknown} with {@code entry_lost}, since a client may refuse a new code.
   */
  ENTRY_LOST;

  /** For a refusal that leaves the receipt spendable. */
  public static WaitReason of(PaymentResult.Refusal refusal) {
    return switch (refusal) {
      case INVALID_RECEIPT -> INVALID_RECEIPT;
      case OUTSIDE_WINDOW -> OUTSIDE_WINDOW;
      case NOT_IN_LOG -> NOT_IN_LOG;
      case SLOT_CONFLICT -> SLOT_CONFLICT;
      case WRONG_BANK -> WRONG_BANK;
      default -> REFUSED;
    };
  }

  /** As the API and the exports name it. */
  public String code() {
    return Codes.of(this == ENTRY_LOST ? UNKNOWN : this);
  }

  static WaitReason read(JsonValue json) {
    return json.has("entry_lost") && json.bool("entry_lost")
        ? ENTRY_LOST
        : Codes.read(json, "reason", values());
  }

  void writeFields(JsonGenerator out) throws IOException {
    out.writeStringField("reason", code());
    if (this == ENTRY_LOST) {
      out.writeBooleanField("entry_lost", true);
    }
  }

  /** The outcome that the log had heard of when it gave this reason. */
  public PaymentOutcome outcome() {
    return switch (this) {
      case IN_DOUBT -> PaymentOutcome.IN_DOUBT;
      case LONG_AT_BANK -> PaymentOutcome.AT_BANK;
      case REF_RETURNED, OVER_REF, PAID_AND_REPLACED -> PaymentOutcome.PAID;
      case RETURN_DISPUTED -> PaymentOutcome.RETURNED;
      default -> PaymentOutcome.NOT_SENT;
    };
  }

  /** What has to happen next, in words for a person. */
  public String awaited() {
    return switch (this) {
      case TOO_OLD -> "a person's word that it was not paid another way: resume it, or cancel it";
      case AWAITING_REF ->
          "the execution of the decision that its ref names: then resume it, or cancel it";
      case REFUSED, INVALID_RECEIPT, OUTSIDE_WINDOW, NOT_IN_LOG, SLOT_CONFLICT, WRONG_BANK ->
          "a remedy for a gateway's refusal: then resume it, or cancel it";
      case IN_DOUBT, LONG_AT_BANK -> "the bank's word on whether it was paid: then settle it";
      case UNKNOWN -> "the ledger's word on whether it was sent";
      case REF_RETURNED ->
          "a refund to the worker, unless the payment was reissued in full: then resume it";
      case OVER_REF, PAID_AND_REPLACED ->
          "a check of how it and the decisions linked to it stand now, since it was once paid or taken twice over: then resume it";
      case RETURN_DISPUTED -> "the bank's word on whether it came back";
      case ENTRY_LOST ->
          "a check against the engine's records, since an entry that the log needs for it is lost: then resume it, which passes over the log's own check, or cancel it";
      case OVER_LIMIT -> "an approver's word that it is meant: resume it, or cancel it";
    };
  }

  /** The same for a payout with this outcome. One that was only recorded moved no money. */
  String awaited(PaymentOutcome outcome) {
    return this == REF_RETURNED && outcome == PaymentOutcome.RECORDED
        ? "an end to the worker's debt in your books, since no money was taken: then resume it"
        : awaited();
  }

  /** Whether the payout was never sent, so that it can be resumed. */
  public boolean isResumable() {
    return outcome() == PaymentOutcome.NOT_SENT && this != UNKNOWN;
  }
}
