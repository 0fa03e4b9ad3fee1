package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;

/** The operator's directory is copied while the log is paused, and both sets of nodes resume. */
@Tag("long")
class CopiedLaneTest {
  /** Past the log's own ports, and within the cluster's thousand. */
  private static final int PORT_SHIFT = 50;

  @Test
  void onlyOneOfTheTwoIssuesAndTheBondStands(@TempDir Path temporary) throws Exception {
    try (var cluster = Cluster.up("--gateways", "1");
        var shell = new Shell(Cluster.LAUNCHER, temporary)) {
      cluster.payroll().decide(Payroll.ids("before", 10));
      cluster.run("pause").expect(0);
      List<LocalNode> log = cluster.nodes(Role.LOG);
      for (LocalNode node : log) {
        cluster.stop(node);
      }
      PartyDirectory copy = copyOnOtherPorts(log, temporary.resolve("copy"));
      List<Node> copies = Trust.read(copy.trust()).nodes(Role.LOG);
      for (LocalNode node : log) {
        node.start();
        shell.start(List.of("node", node.node().name(), "--dir", copy.root().toString()));
      }
      List<Node> both = List.of(log.getFirst().node(), copies.getFirst());
      for (Node node : both) {
        Web.until("a lane is ready", () -> Web.get(node.url(), "/health", "").status() == 200);
      }

      String token = cluster.token(Token.LOG);
      both.stream()
          .map(
              node ->
                  CompletableFuture.supplyAsync(
                      () -> Web.post(node.url(), "/v1/resume", token, "{}")))
          .toList()
          .forEach(resumed -> assertThat(resumed.join().status()).isEqualTo(200));
      List<Node> issuers = new ArrayList<>();
      Web.until(
          "one lane has issued 100 lists",
          () -> {
            both.stream()
                .filter(
                    node ->
                        decide(node, token, node.url().getPort() + "-" + issuers.size())
                            .has("receipt"))
                .toList()
                .forEach(issuers::add);
            return issuers.size() >= 100;
          });

      assertThat(issuers).containsOnly(issuers.getFirst());
      Node loser = both.get(1 - both.indexOf(issuers.getFirst()));
      Web.until(
          "the other says why",
          () -> decide(loser, token, "last").text("detail").contains("Another copy of this lane"));
      long reserved = lane(cluster).number("reserved_windows");
      Web.until("its windows are sealed", () -> lane(cluster).number("sealed_windows") >= reserved);
      assertThat(status(cluster).number("convictions")).isZero();
    }
  }

  static PartyDirectory copyOnOtherPorts(List<LocalNode> log, Path to) throws IOException {
    Path from = log.getFirst().files().root();
    for (Path path : FileTrees.walk(from).stream().sorted().toList()) {
      Files.copy(path, to.resolve(from.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
    }
    var copy = new PartyDirectory(to);
    String trust = Files.readString(copy.trust());
    for (LocalNode node : log) {
      for (Address address : List.of(node.node().httpAddress(), node.node().peerAddress())) {
        trust =
            trust.replace(
                address + "\"", new Address(address.host(), address.port() + PORT_SHIFT) + "\"");
      }
    }
    Files.writeString(copy.trust(), trust);
    return copy;
  }

  private static JsonValue decide(Node node, String token, String id) {
    String body = "{\"decisions\": [" + Payroll.decision(id, "pay", "A1") + "]}";
    return Web.post(node.url(), "/v1/decisions", token, body)
        .json()
        .list("results", result -> result)
        .getFirst();
  }

  private static JsonValue lane(Cluster cluster) {
    return status(cluster).list("lanes", lane -> lane).getFirst();
  }

  private static JsonValue status(Cluster cluster) {
    return Web.get(cluster.url(Role.BOARD), "/v1/status", "").json();
  }
}
