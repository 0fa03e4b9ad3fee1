package org.tallyway.log.dispatch;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.tallyway.log.book.Movement;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.protocol.decision.PaymentOutcome;

/** Keeps one bank's {@link Movement}, for all of its queues. Used on the world's loop. */
final class BankProgress {
  private static final int SAMPLES = 64;

  private final PayoutRules rules;

  /** By slot, when the bank accepted a few transfers that it may yet give back. */
  private final SequencedMap<Long, Long> accepted = new LinkedHashMap<>();

  private Movement movement = Movement.NONE;
  private boolean interrupted;

  BankProgress(PayoutRules rules) {
    this.rules = rules;
  }

  void took(long slot, PaymentOutcome outcome) {
    long now = rules.clock().millis();
    movement = untilNow();
    interrupted = false;
    if (outcome == PaymentOutcome.AT_BANK
        && (accepted.isEmpty()
            || now - accepted.lastEntry().getValue() >= rules.longestPause().toMillis())) {
      accepted.putIfAbsent(slot, now);
      if (accepted.size() > SAMPLES) {
        accepted.pollFirstEntry();
      }
    }
  }

  /** If the bank had accepted this one, as without funds, it has made no progress since. */
  void sawUnsent(long slot) {
    Long acceptedUtcMs = accepted.get(slot);
    if (acceptedUtcMs != null) {
      movement = movement.before(acceptedUtcMs);
      interrupted = true;
      accepted.clear();
    }
  }

  /** Given that the bank is at work now. */
  Movement untilNow() {
    return movement.at(rules.clock().millis(), interrupted ? 0 : rules.longestPause().toMillis());
  }
}
