package org.tallyway.client.saved;

import java.util.Optional;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.demand.Notice;
import org.tallyway.protocol.evidence.Conviction;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.window.WindowRecord;

/** What a saved item has been shown to be. */
public sealed interface Verified {
  /** A receipt that the operator signed. Nothing is known of its window or its seal. */
  record SignedReceipt(PublicPart part, Optional<Decision> decision) implements Verified {}

  /** A receipt whose leaf is sealed under the board's certificate. */
  record SealedReceipt(PublicPart part, Optional<Decision> decision, WindowRecord window)
      implements Verified {}

  /** A demand that the board confirmed, and that had no answer when it was saved. */
  record FiledDemand(PublicPart part, Notice notice) implements Verified {}

  /** A conviction that the board certified, and that the rules give from its evidence. */
  record Convicted(Conviction conviction) implements Verified {}
}
