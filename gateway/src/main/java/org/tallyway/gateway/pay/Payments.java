package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.Presented;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.ResultSink;

/** Takes clients' lists of receipts, and answers each receipt once. Used on one loop. */
public final class Payments {
  /** A request that has waited longer is of no use to its caller any more. */
  private static final long CLAIM_PATIENCE_NANOS = Duration.ofSeconds(45).toNanos();

  private final World world;
  private final Payer payer;
  private final PaymentsUnderWay paymentsUnderWay;
  private final ReceiptCheckQueue receiptCheckQueue;
  private final Standstills standstills;

  public Payments(World world, Settler settler, PaymentsUnderWay paymentsUnderWay, OwnSends sends) {
    this.world = world;
    this.paymentsUnderWay = paymentsUnderWay;
    receiptCheckQueue = new ReceiptCheckQueue(world.loop(), paymentsUnderWay);
    payer = new Payer(world, settler, sends);
    standstills = new Standstills(world.loop());
  }

  /** Pays each receipt at most once across all gateways. */
  public void pay(List<Presented> receipts, Urgency urgency, ResultSink<PaymentReply> results) {
    new Order(Payment.Goal.PAY, urgency, receipts, results).start();
  }

  /** The same for the log, which keeps on its disk the bulk payouts that must wait for a bank. */
  public void payForLog(
      List<Presented> receipts, Urgency urgency, ResultSink<PaymentReply> results) {
    var order = new Order(Payment.Goal.PAY, urgency, receipts, results);
    order.forLog = true;
    order.waitsBriefly = !urgency.instant();
    order.start();
  }

  /** As {@link #pay}, giving all the results together and in order. */
  public void pay(List<Presented> receipts, Consumer<List<PaymentReply>> done) {
    pay(
        receipts,
        Priority.ofList(receipts.size()).urgency(),
        ResultSink.whole(receipts.size(), done));
  }

  /** Spends each receipt without paying it, unless it is paid already. */
  public void cancel(List<Presented> receipts, Urgency urgency, ResultSink<PaymentReply> results) {
    new Order(Payment.Goal.CANCEL, urgency, receipts, results).start();
  }

  public void cancel(List<Presented> receipts, Consumer<List<PaymentReply>> done) {
    cancel(
        receipts,
        Priority.ofList(receipts.size()).urgency(),
        ResultSink.whole(receipts.size(), done));
  }

  /** Whether the gateway has no payment under way. */
  public boolean isIdle() {
    return paymentsUnderWay.size() == 0 && receiptCheckQueue.isIdle();
  }

  private @Nullable BankKey keyOf(String bank) {
    ServedBank served = world.banks().get(bank);
    return served == null ? null : served.key();
  }

  /** One client's list. */
  private final class Order implements ReceiptCheckQueue.Work {
    private final Payment.Goal goal;
    private final Priority priority;
    private final BooleanSupplier unwanted;

    /** Each text is let go once it is read, since a payment may wait long. */
    private final ArrayDeque<Presented> unread;

    private final ResultSink<PaymentReply> results;
    private final @Nullable AtomicInteger[] atBanks;

    /** Those that have neither a grant nor a result. */
    private final BitSet untaken = new BitSet();

    private int started;
    private boolean forLog;
    private boolean waitsBriefly;

    /** Then the rest need not each wait to learn it. */
    private boolean ledgerIsLost;

    Order(
        Payment.Goal goal,
        Urgency urgency,
        List<Presented> receipts,
        ResultSink<PaymentReply> results) {
      this.goal = goal;
      priority = Priority.of(urgency);
      long readAt = world.loop().nanoTime();
      unwanted =
          () ->
              urgency.isAbandoned()
                  || world.loop().nanoTime() - readAt > CLAIM_PATIENCE_NANOS
                  || (forLog && standstills.mayHaveDelayed(readAt));
      this.results = results;
      unread = new ArrayDeque<>(receipts);
      atBanks = new AtomicInteger[receipts.size()];
      untaken.set(0, receipts.size());
    }

    void start() {
      if (paymentsUnderWay.admit(priority, unread.size())) {
        receiptCheckQueue.take(priority, this);
      } else {
        for (int i = 0; i < unread.size(); i++) {
          results.put(i, new PaymentReply(Answers.OVERLOADED));
        }
      }
    }

    @Override
    public int unstarted() {
      return unread.size();
    }

    @Override
    public void refuseNext() {
      unread.remove();
      finish(started++, new PaymentReply(Answers.OVERLOADED));
    }

    @Override
    public void startNext() {
      int index = started++;
      Presented presented = unread.remove();
      if (unwanted.getAsBoolean()) {
        finish(index, new PaymentReply(Answers.OVERLOADED));
        return;
      }
      if (ledgerIsLost) {
        finish(index, new PaymentReply(Answers.LEDGER_UNREACHABLE));
        return;
      }
      Payment payment;
      try {
        payment = read(presented, result -> finish(index, result));
      } catch (InvalidException invalid) {
        finish(index, new PaymentReply(Answers.invalid(invalid.getMessage())));
        return;
      }
      if (goal == Payment.Goal.PAY) {
        payment.ownAttempt = presented.attempt();
      }
      payment.priority = priority;
      payment.unwanted = unwanted;
      payment.forLog = forLog;
      payment.waitsBriefly = waitsBriefly;
      payment.onGrant = () -> noteTaken(index);
      if (takeRoomAtBank(index, payment)) {
        payer.advance(payment);
      } else {
        finish(index, new PaymentReply(Answers.BANK_BACKED_UP));
      }
    }

    private Payment read(Presented presented, Consumer<PaymentReply> done) {
      return goal == Payment.Goal.CANCEL && presented.isPublicPart()
          ? Payment.toCancel(PublicPart.parse(presented.receipt()), world.genesis(), done)
          : Payment.read(goal, presented.parse(), world.genesis(), Payments.this::keyOf, done);
    }

    private boolean takeRoomAtBank(int index, Payment payment) {
      ServedBank bank =
          goal == Payment.Goal.CANCEL ? null : world.banks().get(payment.decision().bank());
      if (bank == null || world.banks().size() == 1) {
        return true;
      }
      AtomicInteger atBank = paymentsUnderWay.at(bank.name());
      atBanks[index] = atBank;
      return !paymentsUnderWay.isTooManyForOneBank(atBank.getAndIncrement(), priority)
          || bank.desk().condition() != BankDesk.Condition.SLOW;
    }

    private void finish(int index, PaymentReply result) {
      paymentsUnderWay.finished(priority);
      ledgerIsLost |= Answers.LEDGER_UNREACHABLE.equals(result.result());
      AtomicInteger atBank = atBanks[index];
      if (atBank != null) {
        atBank.decrementAndGet();
      }
      results.put(index, result);
      noteTaken(index);
    }

    /** A sender of bulk work paces itself by this. */
    private void noteTaken(int index) {
      if (priority == Priority.BULK && untaken.get(index)) {
        untaken.clear(index);
        if (untaken.isEmpty()) {
          results.taken();
        }
      }
    }
  }
}
