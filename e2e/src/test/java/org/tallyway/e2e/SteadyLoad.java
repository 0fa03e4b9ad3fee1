package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

/** Decides and pays a few new decisions at a time, through the Java client, until it is closed. */
final class SteadyLoad implements AutoCloseable {
  private static final int AT_ONCE = 10;
  private static final Duration PAUSE = Duration.ofMillis(25);

  private final List<String> paid = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> running;
  private volatile boolean closed;

  /** The endpoints are asked for again and again, as an engine rereads its trust file. */
  SteadyLoad(Supplier<Endpoints> endpoints) {
    running =
        CompletableFuture.runAsync(() -> run(endpoints), task -> Thread.ofPlatform().start(task));
  }

  /** Waits for more payments, and fails if any so far was refused or left unfinished. */
  void awaitProgress() throws InterruptedException {
    int before = paid.size();
    Web.until("more is paid", () -> running.isDone() || paid.size() > before + AT_ONCE);
    running.getNow(null);
  }

  List<String> paidIds() {
    return paid;
  }

  @Override
  public void close() {
    closed = true;
    running.join();
  }

  private void run(Supplier<Endpoints> endpoints) {
    while (!closed) {
      Endpoints current = endpoints.get();
      try (var client = new TallywayClient(current)) {
        while (!closed && current.log().equals(endpoints.get().log())) {
          pay(client, Payroll.ids("steady-" + paid.size(), AT_ONCE));
          LockSupport.parkNanos(PAUSE.toNanos());
        }
      }
    }
  }

  private void pay(TallywayClient client, List<String> ids) {
    List<Decision> decisions =
        ids.stream()
            .map(
                id ->
                    Decision.of(
                        id, "w-1", Kind.PAY, 1250, "EUR", "bank-3", "STEADY1", null, null, null))
            .toList();
    decideAndPay(client, decisions);
    paid.addAll(ids);
  }

  /** Fails unless all are paid. */
  static void decideAndPay(TallywayClient client, List<Decision> decisions) {
    payAll(client, decide(client, decisions));
  }

  /** Gives the receipts, and fails unless all are issued. */
  static List<String> decide(TallywayClient client, List<Decision> decisions) {
    List<String> receipts = new ArrayList<>();
    for (var outcome : client.decide(decisions, TallywayClient.DEFAULT_PATIENCE).join()) {
      if (!(outcome instanceof Outcome.Answered<DecisionResult>(DecisionResult.Issued issued))) {
        throw new AssertionError("a decision ended as " + outcome);
      }
      receipts.add(issued.receipt());
    }
    return receipts;
  }

  static void payAll(TallywayClient client, List<String> receipts) {
    assertThat(client.pay(receipts, TallywayClient.DEFAULT_PATIENCE).join())
        .allMatch(
            outcome ->
                outcome instanceof Outcome.Answered<PaymentResult>(var result)
                    && (result instanceof PaymentResult.Executed
                        || result instanceof PaymentResult.AlreadySpent));
  }
}
