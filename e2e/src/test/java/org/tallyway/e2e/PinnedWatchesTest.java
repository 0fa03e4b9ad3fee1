package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.NodeSettings;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;

@Tag("long")
class PinnedWatchesTest {
  @Test
  void aWatchThatMostOfTheLedgerDropsIsBelievedByNoNodeThatStillPinsIt() throws Exception {
    try (Cluster cluster = Cluster.up("--gateways", "1")) {
      LocalNode kept = cluster.node("watch-0");
      String dropped = cluster.node("watch-1").node().publicKey().base64();
      List<LocalNode> ledger = cluster.nodes(Role.LEDGER);
      cluster.stop(kept);

      pinOnly(cluster, ledger.get(1), kept.node().publicKey());
      cluster.payroll().pay(decideClawback(cluster, "one-odd-replica"));

      pinOnly(cluster, ledger.get(2), kept.node().publicKey());
      for (LocalNode forgotten : List.of(ledger.getFirst(), cluster.node("gateway-0"))) {
        Web.until("the odd node says so", () -> logOf(cluster, forgotten).contains(dropped));
      }
      Files.writeString(cluster.file("held.jsonl"), decideClawback(cluster, "unvouched").out());
      JsonValue waiting = cluster.run("pay", "held.jsonl", "--timeout", "6").expect(3).json();
      assertThat(waiting.text("reason")).isEqualTo("awaiting_audit");

      cluster.start(kept);
      cluster.run("pay", "held.jsonl").expect(0);
      assertThat(cluster.paidIds()).containsExactly("one-odd-replica", "unvouched");
    }
  }

  private static Shell.Output decideClawback(Cluster cluster, String id) throws Exception {
    return cluster.payroll().decideLines(List.of(Payroll.decision(id, "clawback", "V1")));
  }

  private static void pinOnly(Cluster cluster, LocalNode node, PublicKey watch) throws Exception {
    Path file = node.files().settings(node.node().name());
    NodeSettings old = JsonFiles.read(file, NodeSettings.class, "");
    PrivateFiles.write(
        file,
        JsonFiles.text(
            new NodeSettings(
                old.version(),
                old.dataDir(),
                old.listen(),
                List.of(watch.base64()),
                old.banks(),
                old.limits())));
    cluster.stop(node);
    cluster.start(node);
  }

  private static String logOf(Cluster cluster, LocalNode node) {
    try {
      return Files.readString(cluster.dir().resolve("logs").resolve(node.node().name() + ".log"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
