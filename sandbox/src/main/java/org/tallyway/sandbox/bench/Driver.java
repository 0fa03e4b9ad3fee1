package org.tallyway.sandbox.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.client.engine.Sender;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.metrics.PayoutTrace;

/**
 * Sends one loop's share of a run. At a fixed rate each request has a time when it is due, and its
 * wait counts from then, even if the driver or the cluster was too far behind to send it.
 */
final class Driver {
  /** Payments are audited in lots, so that few of them pay for waking another thread. */
  private static final int AUDIT_LOT = 128;

  private static final Duration HELD_BACK_PAUSE = Duration.ofMillis(1);

  /** Requests started in one turn, so that a backlog cannot keep the loop from reading answers. */
  private static final int MAX_BURST = 64;

  /** A driver that sheds keeps only enough waiting to fill each window that it is given. */
  private static final long LONGEST_QUEUE_NANOS = Duration.ofMillis(10).toNanos();

  /** It also sheds what it is itself too slow for. */
  private static final long LONGEST_LATENESS_NANOS = Duration.ofMillis(50).toNanos();

  /** The requests numbered {@code index}, {@code index + of}, and so on. */
  record Share(int index, int of) {}

  private final Plan plan;
  private final Share share;
  private final Sender sender;
  private final Loop loop;
  private final Workload workload;
  private final Audit audit;
  private final Function<Decision, Duration> bankTime;
  private final long maxPaymentsOut;
  private final Timings timings = new Timings();
  private final CompletableFuture<Timings> done = new CompletableFuture<>();
  private List<Payment> unaudited = new ArrayList<>();
  private long startNanos;
  private long nextRequest;
  private long paymentsOut;
  private int requestsOut;
  private boolean waking;

  Driver(
      Plan plan,
      Share share,
      Sender sender,
      Workload workload,
      Audit audit,
      Function<Decision, Duration> bankTime) {
    this.bankTime = bankTime;
    this.plan = plan;
    this.share = share;
    this.sender = sender;
    this.workload = workload;
    this.audit = audit;
    loop = sender.loop();
    nextRequest = share.index();
    // A payment on its way takes about 2 KiB, so these fill at most a quarter of the heap.
    maxPaymentsOut = Math.min(Runtime.getRuntime().maxMemory() / 8192, 500_000) / share.of();
  }

  /** Runs from the given moment, and completes when every payment has ended. */
  CompletableFuture<Timings> start(long atNanos) {
    loop.execute(
        () -> {
          startNanos = atNanos;
          wakeIn(Duration.ofNanos(atNanos - loop.nanoTime()));
        });
    return done;
  }

  Sender sender() {
    return sender;
  }

  Duration patience() {
    return plan.patience();
  }

  boolean hasPatienceFor(long dueNanos) {
    return now() - dueNanos < plan.patience().toNanos();
  }

  void receipted(long dueNanos) {
    if (isTimed(dueNanos)) {
      timings.receipted(now() - dueNanos);
    }
  }

  void finished(Payment payment, long dueNanos) {
    if (isTimed(dueNanos)) {
      long now = now();
      timings.waited(
          payment.decision.kind(),
          dueNanos - plan.warmup().toNanos(),
          now - dueNanos,
          bankTime.apply(payment.decision).toNanos());
      if (PayoutTrace.isOn() && plan.batch() == 1 && payment.decision.kind() == Kind.PAY) {
        sample(payment, now - dueNanos);
      }
      if (payment.refusal != null) {
        timings.refused(dueNanos - plan.warmup().toNanos());
      }
      if (payment.reference != null) {
        timings.accepted(
            payment.decision.kind(),
            now - plan.warmup().toNanos() - bankTime.apply(payment.decision).toNanos());
      }
    }
    unaudited.add(payment);
    if (unaudited.size() == AUDIT_LOT) {
      handOver();
    }
    if (--paymentsOut == 0) {
      wakeIn(Duration.ZERO);
    }
  }

  private void sample(Payment payment, long waitNanos) {
    DecisionResult.Issued issued = payment.issued;
    if (issued != null) {
      payment.step("answered");
      long due = payment.steps.getLast().utcMicros() - waitNanos / 1000;
      payment.steps.addFirst(new Samples.Step(due, "due"));
      long bankMicros = bankTime.apply(payment.decision).toNanos() / 1000;
      timings
          .samples()
          .note(
              payment.number,
              new Samples.Sample(issued.lane(), issued.slot(), bankMicros, payment.steps));
    }
  }

  void requestDone() {
    requestsOut--;
    if (plan.perSecond().isEmpty()) {
      wakeIn(Duration.ZERO);
    }
  }

  void abort(Problem problem) {
    done.completeExceptionally(problem);
  }

  private void wakeIn(Duration delay) {
    if (!waking) {
      waking = true;
      loop.schedule(delay, this::sendWhatIsDue);
    }
  }

  private void sendWhatIsDue() {
    waking = false;
    long endNanos = plan.warmup().plus(plan.length()).toNanos();
    boolean sheds = plan.shedding() == Plan.Shedding.AT_ONCE;
    if (plan.shedding() == Plan.Shedding.AT_END && now() - LONGEST_LATENESS_NANOS > endNanos) {
      shedUntil(endNanos);
    } else if (sheds) {
      boolean pushedBack = sender.pushedBackNanos() > LONGEST_QUEUE_NANOS;
      shedUntil(Math.min(endNanos, now() - (pushedBack ? 0 : LONGEST_LATENESS_NANOS)));
    }
    for (int burst = 0; burst < MAX_BURST && !done.isDone(); burst++) {
      long now = now();
      long due = plan.perSecond().isPresent() ? scheduled(nextRequest) : now;
      if (due >= endNanos) {
        finishIfIdle();
        return;
      } else if (due > now) {
        wakeIn(Duration.ofNanos(Math.max(due - now, sheds ? HELD_BACK_PAUSE.toNanos() : 0)));
        return;
      } else if (now - due > plan.patience().toNanos()) {
        nextPayments().forEach(payment -> finished(payment, due));
      } else if (plan.perSecond().isEmpty()
          && requestsOut * share.of() + share.index() >= plan.concurrency()) {
        return;
      } else if (paymentsOut >= maxPaymentsOut || audit.isBehind()) {
        wakeIn(HELD_BACK_PAUSE);
        return;
      } else {
        requestsOut++;
        if (plan.twoCalls()) {
          new Trip(this, nextPayments(), due).start();
        } else {
          new PayoutTrip(this, nextPayments(), due, this::requestDone).start();
        }
      }
    }
    if (!done.isDone()) {
      wakeIn(Duration.ZERO);
    }
  }

  private void shedUntil(long nanos) {
    for (; scheduled(nextRequest) < nanos; nextRequest += share.of()) {
      timings.shed(isTimed(scheduled(nextRequest)) ? plan.batch() : 0);
    }
  }

  private List<Payment> nextPayments() {
    var payments = new ArrayList<Payment>(plan.batch());
    for (int i = 0; i < plan.batch(); i++) {
      long number = nextRequest * plan.batch() + i;
      payments.add(new Payment(number, workload.decision(number)));
    }
    nextRequest += share.of();
    paymentsOut += payments.size();
    return payments;
  }

  private void finishIfIdle() {
    if (paymentsOut == 0) {
      handOver();
      done.complete(timings);
    }
  }

  private void handOver() {
    audit.submit(unaudited);
    unaudited = new ArrayList<>(AUDIT_LOT);
  }

  private long scheduled(long request) {
    return (long) (request * 1e9 * plan.batch() / plan.perSecond().orElseThrow());
  }

  private boolean isTimed(long dueNanos) {
    return dueNanos >= plan.warmup().toNanos();
  }

  /** The time since the run began. */
  private long now() {
    return loop.nanoTime() - startNanos;
  }
}
