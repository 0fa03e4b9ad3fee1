package org.tallyway.sandbox.bench;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.Progress;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Codes;

/**
 * One request's payments, from the log to a gateway. Each goes on as soon as it has its receipt.
 */
final class Trip implements Progress<DecisionResult> {
  private final Driver driver;

  /** An entry is cleared as it ends, so that one waiting hold keeps no neighbour in memory. */
  private final List<@Nullable Payment> payments;

  private final long dueNanos;
  private List<Payment> receipted = new ArrayList<>();

  /** Payments that still keep the cluster busy, as opposed to waiting for an audit. */
  private int busy;

  Trip(Driver driver, List<Payment> payments, long dueNanos) {
    this.driver = driver;
    this.payments = new ArrayList<>(payments);
    this.dueNanos = dueNanos;
    busy = payments.size();
  }

  void start() {
    var decisions = new ArrayList<Decision>(payments.size());
    payments.forEach(payment -> decisions.add(requireNonNull(payment).decision));
    driver.sender().decide(decisions, driver.patience(), this);
  }

  @Override
  public void ended(int index, Outcome<DecisionResult> outcome) {
    Payment payment = requireNonNull(payments.set(index, null));
    if (outcome instanceof Outcome.Answered<DecisionResult>(DecisionResult.Issued issued)) {
      payment.issued = issued;
      receipted.add(payment);
      driver.receipted(dueNanos);
      return;
    }
    if (outcome instanceof Outcome.Answered<DecisionResult>(DecisionResult.Refused refused)) {
      payment.refuse(Codes.of(refused.reason()));
      payment.fault = "a fresh, valid decision was refused";
    }
    driver.finished(payment, dueNanos);
    noLongerBusy();
  }

  @Override
  public void delayed(int index, String reason, boolean mayHaveHappened) {
    if (!mayHaveHappened) {
      requireNonNull(payments.get(index)).refuse(reason);
    }
  }

  @Override
  public void caughtUp() {
    if (!receipted.isEmpty()) {
      var receipts = new ArrayList<String>(receipted.size());
      receipted.forEach(payment -> receipts.add(requireNonNull(payment.issued).receipt()));
      driver.sender().pay(receipts, driver.patience(), new Paying(receipted));
      receipted = new ArrayList<>();
    }
  }

  @Override
  public void rejected(Problem problem) {
    driver.abort(problem);
  }

  private void noLongerBusy() {
    if (--busy == 0) {
      driver.requestDone();
    }
  }

  private final class Paying implements Progress<PaymentResult> {
    private static final String AWAITING_AUDIT = Codes.of(PaymentResult.Delay.AWAITING_AUDIT);

    private final List<@Nullable Payment> sent;
    private final boolean[] parked;

    Paying(List<Payment> sent) {
      this.sent = new ArrayList<>(sent);
      parked = new boolean[sent.size()];
    }

    @Override
    public void ended(int index, Outcome<PaymentResult> outcome) {
      Payment payment = requireNonNull(sent.set(index, null));
      if (outcome instanceof Outcome.Answered<PaymentResult>(PaymentResult result)) {
        note(payment, result);
      }
      driver.finished(payment, dueNanos);
      park(index);
    }

    private static void note(Payment payment, PaymentResult result) {
      switch (result) {
        case PaymentResult.Executed(String reference, _) -> payment.reference = reference;
        case PaymentResult.AlreadySpent(String reference, _) -> {
          payment.reference = reference;
          if (!payment.doubted) {
            payment.fault = "a receipt that was never sent before was already spent";
          }
        }
        case PaymentResult.Refused refused -> payment.refuseForGood(refused);
        case PaymentResult.Cancelled _, PaymentResult.Barred _ ->
            payment.fault = "a payment was answered as a cancellation";
        case PaymentResult.InDoubt _, PaymentResult.Retry _ -> {}
      }
    }

    @Override
    public void delayed(int index, String reason, boolean mayHaveHappened) {
      Payment payment = requireNonNull(sent.get(index));
      if (mayHaveHappened) {
        payment.doubted = true;
      } else if (reason.equals(AWAITING_AUDIT) && payment.decision.kind() != Kind.PAY) {
        park(index);
      } else {
        payment.refuse(reason);
      }
    }

    @Override
    public void rejected(Problem problem) {
      driver.abort(problem);
    }

    private void park(int index) {
      if (!parked[index]) {
        parked[index] = true;
        noLongerBusy();
      }
    }
  }
}
