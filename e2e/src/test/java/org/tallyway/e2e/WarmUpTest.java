package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.Role;
import org.tallyway.sandbox.cluster.LocalNode;

/** Nodes that crowd a host do not warm up unless they are told to, so no other test's do. */
@Tag("long")
class WarmUpTest {
  @Test
  void eachRoleWarmsUpOnlyAfterItsPortIsOpenAndPaysNothingMadeUp() throws Exception {
    try (Cluster cluster = Cluster.up("--replicas", "1", "--gateways", "1")) {
      List<LocalNode> nodes =
          Stream.of(Role.LOG, Role.GATEWAY).flatMap(role -> cluster.nodes(role).stream()).toList();
      for (LocalNode node : nodes) {
        cluster.setLimit(node, "warm_up_requests", 400);
        cluster.stop(node);
        cluster.start(node);
      }

      for (LocalNode node : nodes) {
        Web.until("it is warm", () -> logOf(node).contains("The warm-up is over"));
        assertThat(logOf(node))
            .doesNotContain("ended early")
            .containsSubsequence("serving http", "serving http", "warm-up is over");
      }
      var file =
          Files.writeString(cluster.file("real.jsonl"), Payroll.decision("real", "pay", "A1"));
      cluster.run("payout", file.toString()).expect(0);
      assertThat(cluster.paidIds()).containsExactly("real");
    }
  }

  private static String logOf(LocalNode node) {
    return contentOf(node.logFile().toFile());
  }
}
