package org.tallyway.client.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.Presented;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;

/**
 * Sends decisions and receipts from one loop, with retries and failover, and reports each item as
 * it ends. Use it on that loop only. It checks no receipt: {@link TallywayClient} adds that.
 */
public final class Sender {
  /** For a node without HTTP/2. At 6,000 a second, this many outlast a stall of 170 ms. */
  private static final int CONNECTIONS_PER_NODE = 1024;

  /** A log answers a repeat just as it would the original, so giving up early costs nothing. */
  private static final Duration LOG_PROBE_TIMEOUT = Duration.ofMillis(250);

  /** A payment that is given up on may be reported as already spent, so gateways get longer. */
  private static final Duration GATEWAY_PROBE_TIMEOUT = Duration.ofMillis(500);

  private static final Duration GREETING_TIMEOUT = Duration.ofSeconds(2);

  /** Only a lane's leader gets requests, and the others must be known to be there when it goes. */
  private static final long LOG_CHECK_NANOS = Duration.ofSeconds(1).toNanos();

  private final Loop loop;
  private final HttpClient requests;
  private final Outbox outbox;
  private final List<Server> logs;
  private final DecisionsApi decisions;
  private final PaymentsApi payments;
  private final PaymentsApi cancellations;
  private final String logToken;
  private long logsCheckedAt;
  private boolean wantsReceipts = true;

  /** Both HTTP clients must be bound to the loop. The second is for health probes. */
  public Sender(
      Loop loop,
      Endpoints endpoints,
      HttpClient requests,
      HttpClient probes,
      RandomGenerator random) {
    this.loop = loop;
    this.requests = requests;
    outbox = new Outbox(loop);
    logs = servers(endpoints.log(), requests, probes, LOG_PROBE_TIMEOUT);
    logs.forEach(Server::leaveWhenUnready);
    logsCheckedAt = loop.nanoTime();
    decisions = new DecisionsApi(logs, endpoints.log().token(), endpoints.trust());
    List<Server> gateways = servers(endpoints.gateways(), requests, probes, GATEWAY_PROBE_TIMEOUT);
    int firstTurn = random.nextInt(Short.MAX_VALUE);
    logToken = endpoints.log().token();
    payments = new PaymentsApi("/v1/payments", gateways, endpoints.gateways().token(), firstTurn);
    cancellations =
        new PaymentsApi("/v1/cancellations", gateways, endpoints.gateways().token(), firstTurn);
  }

  /** A sender over real sockets. */
  public static Sender open(Loop loop, Endpoints endpoints) {
    HttpClient.Settings settings = endpoints.httpSettings().withConnections(CONNECTIONS_PER_NODE);
    return new Sender(
        loop,
        endpoints,
        HttpClient.open(loop, settings.multiplexed()),
        HttpClient.open(loop, settings),
        new SplittableRandom());
  }

  /** See {@link TallywayClient#declineReceipts}. */
  public void declineReceipts() {
    wantsReceipts = false;
  }

  /**
   * From now on, calls share a request only up to this many items. With 1, none do, as with a plain
   * HTTP client. For measuring.
   */
  public void gatherAtMost(int items) {
    outbox.gatherAtMost(items);
  }

  /**
   * From now on, a cash-out that finds this many waiting for its lane ends at once, as not sent.
   * See {@link TallywayClient#limitWaitingCashOuts}.
   */
  public void limitWaitingCashOuts(int most) {
    outbox.limitWaitingCashOuts(most);
  }

  /** For how long a node's lack of room has kept the oldest item here. A caller may shed by it. */
  public long pushedBackNanos() {
    return Math.max(outbox.pushedBackNanos(), requests.pushedBackNanos());
  }

  public Loop loop() {
    return loop;
  }

  /** Sends an empty list along each route, which opens a connection and finds the lane's leader. */
  public void greet() {
    greet(decisions);
    greet(payments);
  }

  private static void greet(ListApi<?, ?> api) {
    for (Route route : api.routes()) {
      Server server = route.pick();
      server.send(
          api.request(server.url(), List.of(), GREETING_TIMEOUT),
          () -> true,
          result -> {
            if (result instanceof HttpResult.Answered(var response)) {
              api.learn(route, server, response);
            }
          });
    }
  }

  boolean canPay() {
    return payments.hasGateways();
  }

  public void decide(List<Decision> batch, Duration patience, Progress<DecisionResult> progress) {
    decide(batch, Priority.ofList(batch.size()), patience, progress);
  }

  public void decide(
      List<Decision> batch,
      Priority priority,
      Duration patience,
      Progress<DecisionResult> progress) {
    new Delivery<>(outbox, decisions, priority, patience, progress).start(batch);
    checkIdleLogs();
  }

  /** Has the log take decisions to their banks. An item ends at the latest when time is up. */
  public void payOut(
      List<Decision> batch, Priority priority, Duration patience, Progress<PayoutResult> progress) {
    payOut(batch, "", priority, patience, progress);
  }

  /** The same, in a batch that waits for approval, unless its name is empty. */
  public void payOut(
      List<Decision> payouts,
      String batchName,
      Priority priority,
      Duration patience,
      Progress<PayoutResult> progress) {
    new Delivery<>(
            outbox,
            new PayoutsApi(decisions, logToken, priority, wantsReceipts, batchName),
            priority,
            patience,
            progress)
        .start(payouts);
    checkIdleLogs();
  }

  private void checkIdleLogs() {
    long now = loop.nanoTime();
    if (now - logsCheckedAt >= LOG_CHECK_NANOS) {
      logsCheckedAt = now;
      logs.forEach(Server::checkIfIdle);
    }
  }

  public void pay(List<String> receipts, Duration patience, Progress<PaymentResult> progress) {
    pay(receipts, Priority.ofList(receipts.size()), patience, progress);
  }

  public void pay(
      List<String> receipts,
      Priority priority,
      Duration patience,
      Progress<PaymentResult> progress) {
    new Delivery<>(outbox, payments, priority, patience, progress)
        .start(receipts.stream().map(Presented::new).toList());
  }

  public void cancel(List<String> receipts, Duration patience, Progress<PaymentResult> progress) {
    cancel(cancellations, receipts, patience, progress);
  }

  /** The same, with a reason for the audit feed. */
  void cancel(
      List<String> receipts, String reason, Duration patience, Progress<PaymentResult> progress) {
    String query = reason.isEmpty() ? "" : "?reason=" + URLEncoder.encode(reason, UTF_8);
    UnaryOperator<Request> giving =
        its ->
            new Request(
                its.method(),
                its.server(),
                its.path() + query,
                its.headers(),
                its.body(),
                its.timeout());
    cancel(
        query.isEmpty() ? cancellations : new PaymentsApi(cancellations, giving),
        receipts,
        patience,
        progress);
  }

  private void cancel(
      PaymentsApi api, List<String> receipts, Duration patience, Progress<PaymentResult> progress) {
    new Delivery<>(outbox, api, Priority.ofList(receipts.size()), patience, progress)
        .start(receipts.stream().map(Presented::new).toList());
  }

  private List<Server> servers(
      Endpoints.Service service, HttpClient requests, HttpClient probes, Duration probeTimeout) {
    return service.urls().stream()
        .map(url -> new Server(url, loop, requests, probes, probeTimeout))
        .toList();
  }
}
