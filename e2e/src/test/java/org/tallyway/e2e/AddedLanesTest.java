package org.tallyway.e2e;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shape;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.cluster.Throwaway;

/** One lane becomes three while an engine pays, and nodes are killed as the ids change hands. */
@Tag("long")
class AddedLanesTest {
  private static final int LANES = 3;
  private static final int IN_LIST = 10;
  private static final String ACCOUNT = "GROWING1";

  private final Map<String, Issued> receipts = new ConcurrentHashMap<>();
  private final AtomicBoolean paying = new AtomicBoolean(true);

  @Test
  void everyIdKeepsItsReceiptIsPaidOnceAndIsOnTheStatement() throws Exception {
    Shape grown =
        Throwaway.onFreePorts(
            new Shape(Shape.DEFAULT.port(), 2, 3, LANES, 1, Shape.DEFAULT.banks(), 2, 1));
    try (Cluster cluster = Cluster.up("--port", "" + grown.port(), "--gateways", "2");
        var client = new TallywayClient(Endpoints.of(cluster.trust(), cluster.token(Token.LOG)))) {
      Files.copy(cluster.dir().resolve("trust.json"), cluster.file("old-trust.json"));
      List<String> unpaid = Payroll.ids("unpaid", 12);
      Shell.Output kept = cluster.payroll().decide(unpaid);
      FutureTask<Boolean> load = inBackground(() -> keepPaying(client));
      try {
        awaitReceipts(load, 0);
        growWithKills(cluster);
        awaitReceipts(load, LANES - 1);
        cluster.kill(leaderOf(cluster, LANES - 1));
        awaitReceipts(load, LANES - 1);
        cluster.run("up").expect(0);
      } finally {
        paying.set(false);
      }
      load.get();

      List<String> paid = List.copyOf(receipts.keySet());
      payOut(client, paid);
      Web.until("the feed has them all", () -> paidInFeed(cluster).containsAll(paid));
      assertThat(cluster.payroll().decide(unpaid).out()).isEqualTo(kept.out());
      for (String id : unpaid) {
        assertThat(post(cluster, "/v1/decisions", "decisions", Payroll.decision(id, "hold", "B2")))
            .contains("id_conflict");
        assertThat(post(cluster, "/v1/cancellations", "ids", '"' + id + '"')).contains("cancelled");
      }
      assertThat(cluster.paidIds()).containsExactlyInAnyOrderElementsOf(paid);
      checkStatement(cluster, paid);
      checkThatNewIdsCallNoEarlierLane(cluster, client);
      assertThat(status(cluster).number("convictions")).isZero();
    }
  }

  private static void growWithKills(Cluster cluster) throws Exception {
    LocalNode leader = leaderOf(cluster, 0);
    FutureTask<Shell.Output> growth = inBackground(() -> cluster.run("up", "--lanes", "" + LANES));
    Web.until(
        "the board has the lanes",
        () -> growth.isDone() || status(cluster).get("lanes").list().size() == LANES);
    cluster.kill(cluster.nodes(Role.GATEWAY).getFirst());
    cluster.kill(cluster.nodes(Role.WATCH).getFirst());
    // The new lanes take their first ids once they have sealed a window.
    Web.until(
        "a new lane has sealed",
        () -> status(cluster).get("lanes").list().getLast().number("sealed_windows") > 0);
    cluster.kill(leader);
    growth.get();
    cluster.run("up", "--lanes", "" + LANES).expect(0);
  }

  private void checkStatement(Cluster cluster, List<String> paid) throws Exception {
    String passbook =
        cluster.run("passbook", "--bank", "bank-3", "--account", ACCOUNT).out().strip();
    cluster.run("pause").expect(0);
    JsonValue statement =
        cluster
            .run("statement", "--trust", "old-trust.json", "--passbook", passbook, "--json")
            .expect(0)
            .json();
    cluster.run("resume").expect(0);
    assertThat(statement.list("entries", entry -> entry.text("id")))
        .containsExactlyInAnyOrderElementsOf(paid);
  }

  private void checkThatNewIdsCallNoEarlierLane(Cluster cluster, TallywayClient client)
      throws InterruptedException {
    List<URI> added =
        cluster.nodes(Role.LOG).stream()
            .filter(log -> log.node().group() > 0)
            .map(log -> log.node().url())
            .toList();
    Web.until("the ids are copied", () -> sum(added, "tallyway_log_earlier_lanes_to_copy") == 0);
    double calls = sum(added, "tallyway_log_earlier_lane_calls_total");
    List<String> late = Payroll.ids("late", 100);
    payOut(client, late);
    assertThat(late.stream().map(id -> requireNonNull(receipts.get(id)).lane()).distinct())
        .hasSize(LANES);
    assertThat(sum(added, "tallyway_log_earlier_lane_calls_total")).isEqualTo(calls);
  }

  /** Each list of new ids comes with a repeat of an early one. */
  private boolean keepPaying(TallywayClient client) throws InterruptedException {
    for (int round = 0; paying.get(); round++) {
      List<String> ids = new ArrayList<>(Payroll.ids("round" + round, IN_LIST));
      ids.addAll(Payroll.ids("round" + round / 3, round == 0 ? 0 : IN_LIST));
      payOut(client, ids);
      Thread.sleep(50);
    }
    return true;
  }

  private void payOut(TallywayClient client, List<String> ids) {
    List<Decision> decisions =
        ids.stream()
            .map(
                id ->
                    Decision.of(
                        id, "w-1", Kind.PAY, 1250, "EUR", "bank-3", ACCOUNT, null, null, null))
            .toList();
    for (var outcome : client.payOut(decisions, TallywayClient.DEFAULT_PATIENCE).join()) {
      if (!(outcome instanceof Outcome.Answered<PayoutResult>(PayoutResult.Logged logged))) {
        throw new AssertionError("a payout ended as " + outcome);
      }
      Issued issued = logged.issued();
      assertThat(receipts.computeIfAbsent(issued.id(), _ -> issued)).isEqualTo(issued);
    }
  }

  private void awaitReceipts(FutureTask<Boolean> load, int lane) throws Exception {
    long wanted = receiptsOf(lane) + 10 * IN_LIST;
    Web.until("lane " + lane + " issues", () -> load.isDone() || receiptsOf(lane) >= wanted);
    if (load.isDone()) {
      load.get();
    }
  }

  private long receiptsOf(int lane) {
    return receipts.values().stream().filter(issued -> issued.lane() == lane).count();
  }

  private static Set<String> paidInFeed(Cluster cluster) {
    Set<String> ids = new HashSet<>();
    for (String cursor = ""; ; ) {
      Web.Reply page =
          Web.get(
              cluster.url(Role.LOG),
              "/v1/events?wait_ms=0&after=" + cursor,
              cluster.token(Token.LOG));
      List<PayoutEvent> events =
          page.status() == 200 ? page.json().list("events", PayoutEvent::read) : List.of();
      if (events.isEmpty()) {
        return ids;
      }
      events.stream()
          .filter(event -> event.outcome() == PaymentOutcome.PAID)
          .forEach(event -> ids.add(event.id()));
      cursor = page.json().text("next");
    }
  }

  private static LocalNode leaderOf(Cluster cluster, int lane) {
    return cluster.nodes(Role.LOG).stream()
        .filter(log -> log.node().group() == lane && log.running())
        .filter(log -> Web.get(log.node().url(), "/health", "").json().bool("leader"))
        .findFirst()
        .orElseThrow();
  }

  private static JsonValue status(Cluster cluster) {
    return Web.get(cluster.url(Role.BOARD), "/v1/status", "").json();
  }

  private static String post(Cluster cluster, String path, String field, String item) {
    String body = "{\"%s\": [%s]}".formatted(field, item);
    return Web.post(cluster.url(Role.LOG), path, cluster.token(Token.LOG), body).body();
  }

  private static double sum(List<URI> nodes, String series) {
    return nodes.stream().mapToDouble(node -> Web.metric(node, series)).sum();
  }

  private static <T> FutureTask<T> inBackground(Callable<T> work) {
    var task = new FutureTask<>(work);
    Thread.ofPlatform().daemon().start(task);
    return task;
  }
}
