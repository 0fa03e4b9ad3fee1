package org.tallyway.reconcile;

import java.util.HashSet;
import java.util.Set;
import org.tallyway.protocol.decision.Decision;

/** A statement's debits with no reference. Any may repeat a payment, or take back its return. */
final class StrayDebits {
  private static final int MAX_KEPT = 10_000;

  private record Debit(String account, long amountMinor, boolean reversal) {}

  private final Set<Debit> debits = new HashSet<>();

  /** Whether some line may be any debit at all. */
  private boolean unknown;

  /** Takes a line with no reference. */
  void add(Booking line) {
    if (!line.fault().isEmpty() || debits.size() == MAX_KEPT) {
      unknown = true;
    } else if (line.flow() == Booking.Flow.OUT
        || (line.flow() == Booking.Flow.UNSURE && line.movement() != Booking.Movement.CREDIT)) {
      debits.add(
          new Debit(
              line.account(), line.amountMinor(), line.movement() == Booking.Movement.RETURN));
    }
  }

  boolean any() {
    return unknown || !debits.isEmpty();
  }

  /**
   * Whether the payee may have the money in spite of a credit. A larger debit may be a batch with a
   * repeat in it, which matters unless the credit's reason would stop both transfers.
   */
  boolean castDoubtOn(Booking credit, Decision payment) {
    boolean mayBeRepeat = credit.flow() != Booking.Flow.UNDELIVERABLE;
    return unknown
        || debits.stream()
            .filter(
                debit ->
                    debit.account().isEmpty()
                        || debit.account().equalsIgnoreCase(payment.account()))
            .anyMatch(
                debit ->
                    debit.amountMinor() == credit.amountMinor()
                        || debit.amountMinor() == payment.amountMinor()
                        || (debit.amountMinor() > credit.amountMinor()
                            && (mayBeRepeat || debit.reversal())));
  }
}
