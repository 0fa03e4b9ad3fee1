package org.tallyway.sandbox.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.Progress;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Codes;

/** One request's payments by the one-call API. Any that is left pending is asked for again. */
final class PayoutTrip implements Progress<PayoutResult> {
  private static final Duration PENDING_PAUSE = Duration.ofMillis(250);

  private final Driver driver;

  /** An entry is cleared as it ends, so that one waiting hold keeps no neighbour in memory. */
  private final List<@Nullable Payment> payments;

  private final long dueNanos;
  private final Runnable requestDone;
  private List<Payment> pending = new ArrayList<>();

  /** Payments that still keep the cluster busy. A hold or claw-back only waits for its audit. */
  private long busy;

  PayoutTrip(Driver driver, List<Payment> payments, long dueNanos, Runnable requestDone) {
    this.driver = driver;
    this.payments = new ArrayList<>(payments);
    this.dueNanos = dueNanos;
    this.requestDone = requestDone;
    busy = payments.stream().filter(PayoutTrip::keepsBusy).count();
  }

  void start() {
    List<Decision> decisions =
        payments.stream().map(payment -> Objects.requireNonNull(payment).decision).toList();
    payments.forEach(payment -> Objects.requireNonNull(payment).step("queued"));
    driver.sender().payOut(decisions, Priority.ofList(decisions.size()), driver.patience(), this);
    if (busy == 0) {
      requestDone.run();
    }
  }

  @Override
  public void ended(int index, Outcome<PayoutResult> outcome) {
    Payment payment = Objects.requireNonNull(payments.set(index, null));
    boolean unfinished =
        outcome instanceof Outcome.Answered<PayoutResult>(PayoutResult result)
            && note(payment, result);
    if (outcome instanceof Outcome.NotSent<PayoutResult> unsent && unsent.isOverloaded()) {
      payment.refuse("overloaded");
      // An engine drops a new cash-out that is refused, but goes on asking about a pending one.
      unfinished = payment.issued != null;
    }
    if (unfinished && driver.hasPatienceFor(dueNanos)) {
      payment.step("told pending");
      pending.add(payment);
    } else {
      driver.finished(payment, dueNanos);
    }
    if (keepsBusy(payment) && --busy == 0) {
      requestDone.run();
    }
  }

  /** Says whether the payment is pending. */
  private static boolean note(Payment payment, PayoutResult result) {
    if (result instanceof PayoutResult.NotLogged(DecisionResult.Refused refused)) {
      payment.refuse(Codes.of(refused.reason()));
      payment.fault = "a fresh, valid decision was refused";
    }
    if (!(result instanceof PayoutResult.Logged logged)) {
      return false;
    }
    payment.issued = logged.issued();
    if (logged.isExecuted()) {
      payment.reference = logged.reference();
    } else if (logged.refusal().isPresent()) {
      payment.refuseForGood(logged.refusal().get());
    } else {
      // The log goes on with it, so the bank may have it whatever the generator last heard.
      payment.doubted = true;
      payment.refuse("pending");
    }
    return logged.isPending();
  }

  @Override
  public void left(int index) {
    Objects.requireNonNull(payments.get(index)).step("sent");
  }

  @Override
  public void delayed(int index, String reason, boolean mayHaveHappened) {
    Payment payment = Objects.requireNonNull(payments.get(index));
    payment.step("told " + reason);
    if (mayHaveHappened) {
      payment.doubted = true;
    } else {
      payment.refuse(reason);
    }
  }

  @Override
  public void caughtUp() {
    if (!pending.isEmpty()) {
      var again = new PayoutTrip(driver, pending, dueNanos, () -> {});
      pending = new ArrayList<>();
      driver.sender().loop().schedule(PENDING_PAUSE, again::start);
    }
  }

  @Override
  public void rejected(Problem problem) {
    driver.abort(problem);
  }

  private static boolean keepsBusy(Payment payment) {
    return payment.decision.kind() == Kind.PAY;
  }
}
