package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.ResultSink;

/** One request's payments, from their admission until each has its result. Used on one loop. */
abstract class Order implements ReceiptCheckQueue.Work {
  /** A request that has waited longer is of no use to its caller any more. */
  private static final long CLAIM_PATIENCE_NANOS = Duration.ofSeconds(45).toNanos();

  /** What the orders of one loop share. */
  record Parts(World world, Payer payer, PaymentsUnderWay underWay, Standstills standstills) {}

  final Parts parts;
  final Priority priority;
  private final Urgency urgency;
  final boolean forLog;
  private final long readAt;
  private final ResultSink<PaymentReply> results;
  private final @Nullable AtomicInteger[] atBanks;
  private final BitSet unstarted;

  /** Those that have neither a grant nor a result. */
  private final BitSet untaken;

  private int next;

  /** Then the rest need not each wait to learn it. */
  private boolean ledgerIsLost;

  /**
   * @param indexes by which {@code results} knows the payments
   */
  Order(
      Parts parts,
      Urgency urgency,
      boolean forLog,
      BitSet indexes,
      ResultSink<PaymentReply> results) {
    this.parts = parts;
    this.urgency = urgency;
    this.forLog = forLog;
    this.results = results;
    priority = Priority.of(urgency);
    readAt = parts.world().loop().nanoTime();
    atBanks = new AtomicInteger[indexes.length()];
    unstarted = indexes;
    untaken = (BitSet) indexes.clone();
  }

  /** Reads a payment, and sets it going. */
  abstract void start(int index);

  @Override
  public final int unstarted() {
    return unstarted.cardinality();
  }

  /** For an order that was not admitted. */
  final void turnAway() {
    unstarted.stream().forEach(index -> results.put(index, new PaymentReply(Answers.OVERLOADED)));
  }

  @Override
  public final void refuseRest() {
    while (!unstarted.isEmpty()) {
      finish(takeNext(), new PaymentReply(Answers.OVERLOADED));
    }
  }

  @Override
  public void startSome(int count) {
    boolean unwanted = isUnwanted();
    for (int i = 0; i < count; i++) {
      if (unwanted || ledgerIsLost) {
        finish(
            takeNext(),
            new PaymentReply(unwanted ? Answers.OVERLOADED : Answers.LEDGER_UNREACHABLE));
      } else {
        start(takeNext());
      }
    }
  }

  private int takeNext() {
    next = unstarted.nextSetBit(next);
    unstarted.clear(next);
    return next;
  }

  private boolean isUnwanted() {
    return urgency.isAbandoned()
        || parts.world().loop().nanoTime() - readAt > CLAIM_PATIENCE_NANOS
        || (forLog && parts.standstills().mayHaveDelayed(readAt));
  }

  /** Refuses with an {@link InvalidException}. */
  final Payment read(int index, Payment.Goal goal, Receipt receipt) {
    return adopt(
        index,
        Payment.read(
            goal, receipt, parts.world().genesis(), this::keyOf, result -> finish(index, result)));
  }

  final Payment adopt(int index, Payment payment) {
    payment.priority = priority;
    payment.unwanted = this::isUnwanted;
    payment.forLog = forLog;
    // The log keeps on its disk the bulk payouts that must wait for a bank.
    payment.waitsBriefly = forLog && priority == Priority.BULK;
    payment.onGrant = () -> noteTaken(index);
    return payment;
  }

  /** Gives a payment to the {@link Payer}, unless {@code reading} refuses it. */
  final void startSingly(int index, Supplier<Payment> reading) {
    Payment payment;
    try {
      payment = reading.get();
    } catch (InvalidException invalid) {
      finish(index, new PaymentReply(Answers.invalid(invalid.getMessage())));
      return;
    }
    ServedBank bank =
        payment.goal == Payment.Goal.CANCEL
            ? null
            : parts.world().banks().get(payment.decision().bank());
    if (bank == null || countAt(index, bank)) {
      parts.payer().advance(payment);
    } else {
      finish(index, new PaymentReply(Answers.BANK_BACKED_UP));
    }
  }

  /** Counts a payment as its bank's, once, and says whether that bank may have so many. */
  final boolean countAt(int index, ServedBank bank) {
    if (parts.world().banks().size() == 1) {
      return true;
    }
    AtomicInteger atBank = parts.underWay().at(bank.name());
    int others = atBanks[index] == null ? atBank.getAndIncrement() : atBank.get() - 1;
    atBanks[index] = atBank;
    return !parts.underWay().isTooManyForOneBank(others, priority)
        || bank.desk().condition() != BankDesk.Condition.SLOW;
  }

  final void finish(int index, PaymentReply result) {
    leave(index);
    ledgerIsLost |= Answers.LEDGER_UNREACHABLE.equals(result.result());
    results.put(index, result);
    noteTaken(index);
  }

  /** Gives a payment's room back. */
  final void leave(int index) {
    parts.underWay().finished(priority);
    AtomicInteger atBank = atBanks[index];
    if (atBank != null) {
      atBank.decrementAndGet();
    }
  }

  final void noteTaken(int index) {
    if (untaken.get(index)) {
      untaken.clear(index);
      taken(index, untaken.isEmpty());
    }
  }

  /** A payment now only waits, as for its bank, or has ended. A sender may pace itself by this. */
  abstract void taken(int index, boolean wasLast);

  private @Nullable BankKey keyOf(String bank) {
    ServedBank served = parts.world().banks().get(bank);
    return served == null ? null : served.key();
  }
}
