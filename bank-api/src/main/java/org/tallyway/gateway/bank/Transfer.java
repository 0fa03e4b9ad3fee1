package org.tallyway.gateway.bank;

import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;

/**
 * A logged decision, and the attempt under which it goes to its bank.
 *
 * @param priority the same for all the transfers of one list
 * @param reverses for a {@linkplain Carriage#REVERSAL reversal}, the reference of the payment that
 *     it takes back; else empty
 */
public record Transfer(Attempt attempt, Decision decision, Priority priority, String reverses) {
  public Transfer(Attempt attempt, Decision decision, Priority priority) {
    this(attempt, decision, priority, "");
  }

  public Transfer(Attempt attempt, Decision decision) {
    this(attempt, decision, Priority.INSTANT);
  }

  /** What the worker's bank line is to say. */
  public String text() {
    String descriptor = decision.details().descriptor();
    return descriptor == null ? attempt.reference() : attempt.reference() + " " + descriptor;
  }
}
