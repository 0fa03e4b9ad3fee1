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
  /** What a finding means for the statement as a whole. The last that any has counts. */
  public enum Severity {
    NOTE,
    UNDECIDED,
    MISMATCH,
    BAD_INPUT
  }

  /** The kinds of finding. */
  public enum Type {
    MISSING(
        Severity.MISMATCH,
        "Do not issue it anew yet. Ask the bank, and if it confirms that the money never left, run `tallyway returned`."),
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
    POSSIBLE_REPEAT(
        Severity.UNDECIDED,
        "Reconcile a statement that covers both lines' days, and then this again. It shows whether they are one booking."),
    OTHER_PERIOD(
        Severity.UNDECIDED,
        "Reconcile the statements since its seal, and then this one again. They show whether it is late or repeated."),
    AWAITED(
        Severity.UNDECIDED,
        "Do not issue it anew. Reconcile the bank's next statements, which show it or show it missing."),
    GAP(Severity.UNDECIDED, "Get the statements in between from the bank, and reconcile them."),
    BATCH(
        Severity.UNDECIDED,
        "Ask the bank for the camt.054 that lists the file's transfers. Reconcile that, and then this again. If the bank sends none, see --accept-sums in `tallyway profile --help`."),
    POSSIBLE_FEE(
        Severity.UNDECIDED,
        "If the bank charges that much for a transfer, give `tallyway profile` a --max-fee. If not, ask the bank."),
    UNCONFIRMED_RETURN(
        Severity.UNDECIDED,
        "Do not pay it anew until a statement shows the money. If none does, run `tallyway returned --undo`."),
    UNREADABLE(
        Severity.BAD_INPUT,
        "Find out from the bank what the line means, mend it or the bank's profile, and run this again."),
    SETTLED(Severity.NOTE, "They read as paid now."),
    PART_RETURNED(
        Severity.NOTE,
        "If the ledger's total lacks one of them, give the total to `tallyway returned --part`."),
    CUT_REFERENCE(
        Severity.NOTE, "Each was traced by what is left of it, and by its account and amount."),
    WHOLE_FILE(
        Severity.NOTE, "A sum shows no account. To compare those, reconcile the bank's camt.054."),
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
