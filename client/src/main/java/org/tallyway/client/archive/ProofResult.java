package org.tallyway.client.archive;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import org.tallyway.runtime.http.Results;

/** What came of asking for a receipt's proof. */
public sealed interface ProofResult {
  /** The receipt's leaf is sealed, and the proof has been verified. */
  record Proven(ReceiptProof proof) implements ProofResult {}

  /** The operator did not sign this. */
  record Invalid(String detail) implements ProofResult {}

  /** The operator signed the receipt, and sealed something else. This is evidence against it. */
  record NotInLog(ReceiptProof evidence) implements ProofResult {}

  /** No server gave a proof in time. The window may still be open, or the servers withholding. */
  record NotYet() implements ProofResult {}

  /** Adds the result's fields to an open object. */
  default void write(JsonGenerator out) throws IOException {
    switch (this) {
      case Proven(ReceiptProof proof) -> proof.write(out);
      case Invalid(String detail) -> Results.refused(out, "invalid_receipt", detail);
      case NotInLog(ReceiptProof evidence) -> {
        Results.refused(
            out,
            "not_in_log",
            "The operator signed this receipt but did not seal it. Give it to tallyway demand.");
        evidence.writeProof(out);
      }
      case NotYet() ->
          Results.retry(
              out,
              "not_sealed",
              "No server gave a proof in time. If that lasts, give the receipt to tallyway demand.",
              ReceiptProver.RETRY_PAUSE.toMillis());
    }
  }
}
