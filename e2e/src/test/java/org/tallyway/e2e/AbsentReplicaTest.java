package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;

/**
 * A lane of five loses power under load, and its leader does not come back. The generator checks
 * every payout against the bank's records. {@code -Dtallyway.absent.rate=N} sets its load.
 */
@Tag("long")
class AbsentReplicaTest {
  private static final int RATE = Integer.getInteger("tallyway.absent.rate", 100);

  @Test
  void theOtherFourPayAgainThoughOneHasAnOldDiskAndACopyOfThemRuns(@TempDir Path temporary)
      throws Exception {
    try (var cluster = Cluster.up("--replicas", "5", "--gateways", "1");
        var shell = new Shell(Cluster.LAUNCHER, temporary)) {
      Shell.Running load =
          cluster.begin("bench", "--rate=" + RATE, "--seconds=30", "--timeout=100", "--json");
      Web.until("payouts flow", () -> cluster.paidIds().size() > RATE);
      LocalNode absent = cluster.leader(Role.LOG).orElseThrow();
      List<LocalNode> rest =
          cluster.nodes(Role.LOG).stream()
              .filter(node -> !node.node().equals(absent.node()))
              .toList();

      PartyDirectory copy = snapshot(cluster, temporary.resolve("copy"));
      for (LocalNode node : rest) {
        shell.start(List.of("node", node.node().name(), "--dir", copy.root().toString()));
      }
      long copiedAt = lane(cluster).number("reserved_windows");
      Web.until("the lane goes on", () -> lane(cluster).number("sealed_windows") > copiedAt);

      PartyDirectory lastSecond = snapshot(cluster, temporary.resolve("last-second"));
      Thread.sleep(500);
      for (LocalNode node : cluster.nodes(Role.LOG)) {
        node.process().orElseThrow().destroyForcibly();
      }
      Web.until("all end", () -> cluster.nodes(Role.LOG).stream().noneMatch(LocalNode::running));
      for (LocalNode node : rest) {
        PartyDirectory disk = node.equals(rest.getFirst()) ? lastSecond : node.files();
        reboot(node, disk);
      }

      // It exits with 1, since payouts that found no node at first count as refused.
      // Its report has a field for each length of wait, which can be more than `Json` reads.
      JsonNode report = new ObjectMapper().readTree(load.await().out());
      assertThat(report.required("wrong").toString()).as("wrong").isEqualTo("0");
      assertThat(report.required("unfinished").toString())
          .as(() -> "unfinished, after " + status(cluster).number("convictions") + " convictions")
          .isEqualTo("0");
      assertThat(cluster.paidIds()).hasSizeGreaterThanOrEqualTo(30 * RATE).doesNotHaveDuplicates();
      Node copied = Trust.read(copy.trust()).node(rest.getFirst().node().name()).orElseThrow();
      String body = "{\"decisions\": [" + Payroll.decision("copy", "pay", "A1") + "]}";
      assertThat(Web.post(copied.url(), "/v1/decisions", cluster.token(Token.LOG), body).body())
          .doesNotContain("receipt\"");

      reboot(absent, absent.files());
      Web.until("it rejoins", () -> Web.get(absent.node().url(), "/health", "").status() == 200);
      long reserved = lane(cluster).number("reserved_windows");
      Web.until("all is sealed", () -> lane(cluster).number("sealed_windows") > reserved);
      assertThat(status(cluster).number("convictions")).isZero();
    }
  }

  /** The disks of one moment, with a trust file that has other ports. */
  private static PartyDirectory snapshot(Cluster cluster, Path to) throws Exception {
    List<LocalNode> log = cluster.nodes(Role.LOG);
    for (LocalNode node : log) {
      cluster.signal(node, "STOP");
    }
    PartyDirectory copy = CopiedLaneTest.copyOnOtherPorts(log, to);
    for (LocalNode node : log) {
      cluster.signal(node, "CONT");
    }
    return copy;
  }

  /** A restart mark goes by the real path of the data, so data in a new place has none. */
  private static void reboot(LocalNode node, PartyDirectory disk) throws IOException {
    String name = node.node().name();
    Path own = NodeConfig.load(node.files(), name).dataDir();
    Path moved = Files.move(NodeConfig.load(disk, name).dataDir(), own.resolveSibling(name + "-2"));
    if (Files.exists(own)) {
      Files.move(own, own.resolveSibling(name + "-lost"));
    }
    Files.createSymbolicLink(own, moved);
    node.start();
  }

  private static JsonValue lane(Cluster cluster) {
    return status(cluster).list("lanes", lane -> lane).getFirst();
  }

  private static JsonValue status(Cluster cluster) {
    return Web.get(cluster.url(Role.BOARD), "/v1/status", "").json();
  }
}
