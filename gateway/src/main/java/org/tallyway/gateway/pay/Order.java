package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Standstills;
import org.tallyway.runtime.flow.Urgency;

/** One request's payments, from their admission until each has its result. Used on one loop. */
final class Order implements ReceiptCheckQueue.Work {
  /** A request that has waited longer is of no use to its caller any more. */
  private static final long CLAIM_PATIENCE_NANOS = Duration.ofSeconds(45).toNanos();

  /** What the orders of one loop share. */
  record Parts(World world, Payer payer, PaymentsUnderWay underWay, Standstills standstills) {}

  /** The request's receipts, in whatever form they came. */
  interface Receipts {
    /** Asked once for each. Refuses with an {@link InvalidException}. */
    Payment read(Order order, int index);
  }

  final Priority priority;

  /** Whether the log sent it by itself. */
  final boolean forLog;

  private final Parts parts;
  private final Urgency urgency;
  private final long readAt;
  private final Receipts receipts;
  private final OrderResults results;
  private final @Nullable AtomicInteger[] atBanks;
  private final BitSet unstarted;

  /** Those that have neither a grant nor a result. */
  private final BitSet untaken;

  private int next;

  /** Then the rest need not each wait to learn it. */
  private boolean ledgerIsLost;

  /**
   * @param indexes by which {@code receipts} and {@code results} know the payments
   */
  Order(
      Parts parts,
      Urgency urgency,
      boolean forLog,
      BitSet indexes,
      Receipts receipts,
      OrderResults results) {
    this.parts = parts;
    this.urgency = urgency;
    this.forLog = forLog;
    this.receipts = receipts;
    this.results = results;
    priority = Priority.of(urgency);
    readAt = parts.world().loop().nanoTime();
    atBanks = new AtomicInteger[indexes.length()];
    unstarted = indexes;
    untaken = (BitSet) indexes.clone();
  }

  World world() {
    return parts.world();
  }

  @Override
  public int unstarted() {
    return unstarted.cardinality();
  }

  /** For an order that was not admitted. */
  void turnAway() {
    unstarted.stream().forEach(index -> results.put(index, new PaymentReply(Answers.OVERLOADED)));
  }

  @Override
  public void refuseRest() {
    while (!unstarted.isEmpty()) {
      finish(takeNext(), new PaymentReply(Answers.OVERLOADED));
    }
  }

  @Override
  public void startSome(int count) {
    boolean unwanted = isUnwanted();
    Payment sound = null;
    for (int i = 0; i < count; i++) {
      int index = takeNext();
      if (unwanted || ledgerIsLost) {
        finish(index, new PaymentReply(unwanted ? Answers.OVERLOADED : Answers.LEDGER_UNREACHABLE));
        continue;
      }
      Payment payment = read(index);
      if (payment != null && parts.payer().begin(payment, sound)) {
        sound = payment;
      }
    }
  }

  private int takeNext() {
    next = unstarted.nextSetBit(next);
    unstarted.clear(next);
    return next;
  }

  /** Gives nothing if the payment has ended here. */
  private @Nullable Payment read(int index) {
    Payment payment;
    try {
      payment = receipts.read(this, index);
    } catch (InvalidException invalid) {
      finish(index, new PaymentReply(Answers.invalid(invalid.getMessage())));
      return null;
    }
    ServedBank bank = payment.bank;
    if (bank == null) {
      return payment;
    }
    if (priority == Priority.BULK) {
      results.concerns(bank);
    }
    if (!countAt(index, bank)) {
      finish(index, new PaymentReply(Answers.BANK_BACKED_UP));
      return null;
    }
    return payment;
  }

  /** Whether its caller has gone, or asked too long ago. Then nothing of it is claimed. */
  boolean isUnwanted() {
    return urgency.isAbandoned()
        || parts.world().loop().nanoTime() - readAt > CLAIM_PATIENCE_NANOS
        || (forLog && parts.standstills().mayHaveDelayed(readAt));
  }

  /** Counts a payment as its bank's, and says whether that bank may have so many. */
  private boolean countAt(int index, ServedBank bank) {
    if (parts.world().banks().size() == 1) {
      return true;
    }
    AtomicInteger atBank = parts.underWay().at(bank.name());
    atBanks[index] = atBank;
    return !parts.underWay().isTooManyForOneBank(atBank.getAndIncrement(), priority)
        || bank.desk().condition() != BankDesk.Condition.SLOW;
  }

  void finish(int index, PaymentReply result) {
    parts.underWay().finished(priority);
    AtomicInteger atBank = atBanks[index];
    if (atBank != null) {
      atBank.decrementAndGet();
    }
    ledgerIsLost |= Answers.LEDGER_UNREACHABLE.equals(result.result());
    results.put(index, result);
    taken(index);
  }

  void taken(int index) {
    if (untaken.get(index)) {
      untaken.clear(index);
      results.taken(index);
    }
  }

  void crowded() {
    results.crowded();
  }
}
