package org.tallyway.log.ref;

import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;

/** What is known of the decision that a {@code ref} names. */
public sealed interface Named {
  /**
   * @param returnedMinor the part that has come back, while the outcome stays paid
   */
  record Logged(Decision decision, PaymentOutcome outcome, long returnedMinor) implements Named {}

  /**
   * The log cannot open it, as when release 0.1.0 logged it.
   *
   * @param sameAccount whether its tag is that of the follower's bank and account
   */
  record Unopened(boolean sameAccount, PaymentOutcome outcome) implements Named {}

  /** Its entry was written off. */
  record Lost(PaymentOutcome outcome) implements Named {}

  /** No decision has the id yet. */
  record Absent() implements Named {}

  /** No decision has the id, and none can. */
  record Barred() implements Named {}

  /** Its lane did not answer. */
  record Unheard() implements Named {}
}
