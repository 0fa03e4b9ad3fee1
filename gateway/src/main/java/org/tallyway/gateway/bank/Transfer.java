package org.tallyway.gateway.bank;

import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;

/**
 * A logged decision, and the attempt under which it goes to its bank.
 *
 * @param priority the same for all the transfers of one list
 */
public record Transfer(Attempt attempt, Decision decision, Priority priority) {
  public Transfer(Attempt attempt, Decision decision) {
    this(attempt, decision, Priority.INSTANT);
  }
}
