package org.tallyway.reconcile;

import com.fasterxml.jackson.annotation.JsonValue;
import org.jspecify.annotations.Nullable;
import org.tallyway.ledgerapi.Return;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.text.Terminal;

/**
 * One thing that a statement and the records disagree on.
 *
 * @param line on the statement
 * @param id the decision's, if it could be opened
 */
public record Finding(
    Finding.Type finding,
    @Nullable String reference,
    @Nullable Long line,
    @Nullable String id,
    String detail) {
  /** What a finding means for the statement as a whole. */
  public enum Severity {
    NOTE,
    MISMATCH,
    BAD_INPUT,
    UNDECIDED
  }

  /** The kinds of finding. */
  public enum Type {
    MISSING(
        Severity.MISMATCH,
        "Do not issue it anew: the bank may book it on another day. Reconcile this statement and the next as one file, and ask the bank if it is still missing."),
    REPEATED(
        Severity.MISMATCH,
        "Ask the bank to recall each repeat. Do not record the recall as a return."),
    ALTERED(
        Severity.MISMATCH,
        "Take it up with the bank. If it confirms that a payment came back, record that with `tallyway returned`. `tallyway prove --reveal` shows what was decided."),
    UNBACKED(Severity.MISMATCH, "Find out who ordered it. No gateway did."),
    RETURNED(
        Severity.MISMATCH,
        "Its worker was not paid. Ask the bank which payment it is, and run `tallyway returned`."),
    IN_DOUBT(Severity.UNDECIDED, "Do not issue it anew. See `tallyway doubts`."),
    UNCHECKED(
        Severity.UNDECIDED, "Get a statement with each payee's account, or run this again later."),
    OTHER_PERIOD(
        Severity.UNDECIDED,
        "Unless it was missing from its own period's statement, the bank has booked it twice."),
    OTHER_STATEMENT(
        Severity.UNDECIDED,
        "Do not issue it anew. Look for it on the statements before and after this one, or reconcile them as one."),
    UNCONFIRMED_RETURN(
        Severity.UNDECIDED,
        "Do not pay it anew until a statement shows the money. If none does, run `tallyway returned --undo`."),
    UNREADABLE(
        Severity.BAD_INPUT,
        "Find out from the bank what the line means, mend it, and run this again."),
    PART_RETURNED(
        Severity.NOTE,
        "If the ledger's total lacks one of them, give the total to `tallyway returned --part`."),
    CREDIT(Severity.NOTE, "Check that it is funding, not money taken from a worker."),
    FEE(Severity.NOTE, "Check them against the bank's prices.");

    public final Severity severity;
    public final String advice;

    Type(Severity severity, String advice) {
      this.severity = severity;
      this.advice = advice;
    }

    @JsonValue
    public String code() {
      return Codes.of(this);
    }
  }

  /** What a person runs to record that this much came back. */
  public static String commandToRecord(String reference, Return.Extent extent) {
    return "tallyway returned "
        + reference
        + (extent instanceof Return.Part part
            ? " --part " + part.minor() + " --of " + part.paidMinor()
            : "");
  }

  public String text() {
    return Terminal.printable(
        "%-10s %s%s%s"
            .formatted(
                finding.code(),
                reference == null ? "" : reference + ": ",
                line == null ? "" : "line " + line + ": ",
                detail + (id == null ? "" : " (id " + id + ")")));
  }
}
