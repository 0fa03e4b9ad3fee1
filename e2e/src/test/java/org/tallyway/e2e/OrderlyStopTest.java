package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;

/** SIGTERM to the log's real processes, with no {@code pause}, while the board runs on. */
@Tag("long")
class OrderlyStopTest {
  private static final int SEAL_DEADLINE_SECONDS = 15;

  @Test
  void aLogStoppedAllAtOnceOrInTurnKeepsItsBondAndIssuesOnceItIsBack() throws Exception {
    try (var cluster =
        Cluster.up("--gateways", "1", "--seal-deadline", "" + SEAL_DEADLINE_SECONDS)) {
      List<LocalNode> log = cluster.nodes(Role.LOG);
      cluster.payroll().decide(List.of("before"));

      log.forEach(node -> node.process().orElseThrow().destroy());
      Web.until("the log ends", () -> log.stream().noneMatch(LocalNode::running));
      assertThat(openWindows(cluster)).isEmpty();
      start(cluster, log, "between");

      for (LocalNode node : log) {
        cluster.stop(node);
      }
      long overdue = board(cluster).number("time_ms") + (SEAL_DEADLINE_SECONDS + 3) * 1000L;
      Web.until("the deadline has passed", () -> board(cluster).number("time_ms") > overdue);
      assertThat(openWindows(cluster)).isEmpty();
      start(cluster, log, "after");

      assertThat(board(cluster).number("convictions")).isZero();
    }
  }

  /** Not by {@code up}, which would resume the log. */
  private static void start(Cluster cluster, List<LocalNode> log, String id) throws Exception {
    for (LocalNode node : log) {
      node.start();
    }
    cluster.payroll().pay(cluster.payroll().decide(List.of(id)));
    for (LocalNode node : log) {
      Web.until("it is ready", () -> Web.get(node.node().url(), "/health", "").status() == 200);
    }
  }

  private static List<JsonValue> openWindows(Cluster cluster) {
    return board(cluster).get("lanes").list().getFirst().get("open").list();
  }

  private static JsonValue board(Cluster cluster) {
    return Web.get(cluster.url(Role.BOARD), "/v1/status", "").json();
  }
}
