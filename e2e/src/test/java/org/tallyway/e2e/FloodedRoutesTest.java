package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.sandbox.cluster.LocalNode;

/** Every route in the manual is flooded in turn, with one of the log's replicas down. */
@Tag("long")
@Tag("timed")
@Timeout(value = 15, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FloodedRoutesTest {
  private static final int REQUESTS = 3000;
  private static final int REQUESTS_FOR_LIST = 65_000;
  private static final int UNPAID = 5000;

  /** Then the caller leaves. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  @Test
  void noFloodCostsTheBondOrOutlivesItsCallers() throws Exception {
    try (Cluster cluster = Cluster.up("--index");
        var loops = new EventLoops()) {
      cluster.setBank("down");
      cluster.payroll().decide(Payroll.ids("unpaid", UNPAID)).expect(0);
      LocalNode leader = cluster.leader(Role.LOG).orElseThrow();
      LocalNode down =
          cluster.nodes(Role.LOG).stream()
              .filter(node -> !node.node().equals(leader.node()))
              .findFirst()
              .orElseThrow();
      cluster.kill(down);
      List<LocalNode> running = cluster.nodes().stream().filter(LocalNode::running).toList();
      Loop loop = loops.newLoop("flood");
      String token = cluster.token(Token.LOG);

      for (LocalNode log :
          running.stream().filter(node -> node.node().role() == Role.LOG).toList()) {
        var list =
            Request.get(log.node().url(), "/v1/payouts?outcome=not_sent", Duration.ofSeconds(10));
        assertThat(flood(loop, list.withToken(token), REQUESTS_FOR_LIST))
            .contains(200, 429)
            .doesNotContain(500);
      }
      for (Role role : List.of(Role.LOG, Role.GATEWAY, Role.LEDGER, Role.WATCH, Role.BOARD)) {
        LocalNode node = role == Role.LOG ? leader : cluster.nodes(role).getFirst();
        for (OpenApi.Operation operation : OpenApi.operations(role)) {
          assertThat(flood(loop, requestFor(operation, node), REQUESTS))
              .as("%s", operation)
              .doesNotContain(500);
        }
      }

      cluster.setBank("up");
      // The flood's orders to freeze were obeyed.
      for (var freeze : cluster.run("freeze", "--list", "--json").expect(0).jsonLines()) {
        cluster.run("unfreeze", freeze.text("id")).expect(0);
      }
      URI log = leader.node().url();
      Web.until(
          "a look-up is answered",
          () ->
              Web.get(log, "/v1/payouts?id=" + Payroll.ids("unpaid", 1).getFirst(), token).status()
                  == 200);
      // A hold is paid only once its window is sealed, and so every earlier one.
      cluster
          .payroll()
          .pay(
              cluster
                  .payroll()
                  .decideLines(List.of(Payroll.decision("after", "hold", "A1")))
                  .expect(0))
          .expect(0);
      assertThat(running).allMatch(LocalNode::running);
      assertThat(Web.get(cluster.url(Role.BOARD), "/v1/status", "").json().number("convictions"))
          .isZero();
    }
  }

  /** An order to change a group's members would be obeyed, so it goes without its arguments. */
  private static Request requestFor(OpenApi.Operation operation, LocalNode node) {
    URI url = node.node().url();
    byte[] body =
        operation.path().startsWith("/v1/group/") ? new byte[] {'['} : operation.exampleBody();
    Request request =
        operation.method().equals("GET")
            ? Request.get(url, operation.examplePath(), PATIENCE)
            : Request.post(url, operation.examplePath(), body, PATIENCE);
    String token = operation.tokenOn(node);
    return token.isEmpty() ? request : request.withToken(token);
  }

  /** Sends them all at once on one connection, and gives the statuses that came back. */
  private static Set<Integer> flood(Loop loop, Request request, int count) {
    Set<Integer> statuses = new HashSet<>();
    try (HttpClient http =
        HttpClient.open(loop, HttpClient.Settings.DEFAULT.withConnections(1).multiplexed())) {
      List<CompletableFuture<Integer>> answers =
          IntStream.range(0, count)
              .mapToObj(
                  _ ->
                      http.send(request)
                          .thenApply(
                              result ->
                                  result instanceof HttpResult.Answered(var response)
                                      ? response.status()
                                      : 0))
              .toList();
      answers.forEach(status -> statuses.add(status.join()));
    }
    return statuses;
  }
}
