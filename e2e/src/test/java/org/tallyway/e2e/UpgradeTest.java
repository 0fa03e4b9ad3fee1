package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.runtime.config.AdminTokens;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.cluster.Throwaway;

/**
 * Follows docs/operating/install.md from releases 0.4.0 and 0.5.0, and on to a pretend next one,
 * while an engine keeps paying.
 */
@SuppressWarnings("NullAway.Init")
@Tag("long")
@InParts(4)
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class UpgradeTest {
  private static final List<String> PAID = Payroll.ids("paid", 20);
  private static final List<String> UNPAID = Payroll.ids("unpaid", 5);

  private Cluster cluster;
  private Shell old;
  private Shell.Output paid;
  private Shell.Output unpaid;

  @AfterEach
  void remove() {
    old.close();
    cluster.close();
  }

  @Test
  void from040AfterTwoReplicasHaveStartedOnThisReleaseTooEarly() throws Exception {
    var load = foundUnderLoad(OldRelease.V0_4_0.launcher());
    try (load) {
      old.run("limits", "--per-payout", "EUR=5000", "--per-bank-hour", "EUR=100000000").expect(0);
      oneAtATime(cluster.nodes(Role.BOARD).subList(0, 4), load);
      startEarlyAndGoBack(List.of(cluster.node("log-0-2"), cluster.node("ledger-0-2")));
      switchOver();
      load.awaitProgress();
      adjustAndCancel("beside-old");
      assertThat(cluster.run("limits", "--per-bank-hour", "EUR=200000000").expect(0).out())
          .contains("5000.00 EUR for a payout, 200000000.00 EUR");
      cluster.kill(cluster.node("board-0"));
      load.awaitProgress();
      cluster.start(cluster.node("board-0"));
      oneAtATime(cluster.nodes(Role.BOARD).subList(4, 7), load);
      oneAtATime(cluster.nodes(Role.WATCH), load);
    }
    assertWhole(load);
  }

  private void startEarlyAndGoBack(List<LocalNode> replicas) throws Exception {
    for (LocalNode node : replicas) {
      cluster.stop(node);
      node.start();
    }
    for (LocalNode node : replicas) {
      Web.until(
          node.node().name() + " waits for its group",
          () -> Web.get(node.node().url(), "/health", "").body().contains("leaves it alone"));
    }
    assertThat(cluster.run("status").out())
        .contains("restart this node on the older release")
        .doesNotContain("This node runs an older release");
    for (LocalNode node : replicas) {
      cluster.stop(node);
      var _ = old.start(List.of("node", node.node().name()));
    }
    for (LocalNode node : replicas) {
      Web.until(
          node.node().name() + " serves on the older release",
          () -> Web.get(node.node().url(), "/health", "").status() == 200);
    }
  }

  /** Its snapshots, logs and blocks are still as the first release wrote them. */
  @Test
  void disksFrom010OpenWholeOnceTheyHavePassedThrough040() throws Exception {
    var load = foundUnderLoad(OldRelease.V0_1_0.launcher());
    try (load) {
      load.awaitProgress();
    }
    old.run("down").expect(0);
    try (var between = new Shell(OldRelease.V0_4_0.launcher(), cluster.file(""))) {
      between.run("up").expect(0);
      between.run("down").expect(0);
    }
    cluster.run("up").expect(0);
    assertWhole(load);
  }

  @Test
  void aNewLogPaysNothingThroughOlderGateways() throws Exception {
    cluster = Cluster.empty();
    old = new Shell(OldRelease.V0_4_0.launcher(), cluster.file(""));
    old.run("up", "--port", "" + Throwaway.freePorts(), "--gateways", "1", "--replicas", "1")
        .expect(0);
    old.run("pause").expect(0);
    cluster.stop(cluster.node("log-0-0"));
    cluster.start(cluster.node("log-0-0"));
    cluster.run("resume").expect(0);

    Files.writeString(cluster.file("one.jsonl"), Payroll.decision("early", "pay", "MIXED1"));
    var _ = cluster.run("payout", "one.jsonl");

    assertThat(cluster.paidIds()).isEmpty();
    assertThat(cluster.run("status", "--json").out())
        .containsPattern("older release[^\"]*gateway-0");
  }

  @Test
  void theNextReleaseIsRolledInAndOutAndInAgainAndFinishedAmongKills() throws Exception {
    Path built = Cluster.ROOT.resolve("e2e/target/release-later");
    new Shell(
            Cluster.ROOT.resolve("scripts/build-later-release"), Cluster.ROOT.resolve("e2e/target"))
        .run(built.toString())
        .expect(0);
    rollAndFinish(Cluster.LAUNCHER, built.resolve("tallyway"), SameRelease.PEER_VERSION + 1);
  }

  @Test
  void soIsThisReleaseBesideTheLast() throws Exception {
    rollAndFinish(OldRelease.V0_5_0.launcher(), Cluster.LAUNCHER, SameRelease.PEER_VERSION);
  }

  private void rollAndFinish(Path from, Path to, int version) throws Exception {
    var load = foundUnderLoad(from);
    try (var later = new Shell(to, cluster.file(""));
        load) {
      assertThat(together()).allMatch(node -> activeVersion(node) == version - 1);
      LocalNode forgotten = cluster.node("gateway-1");
      List<LocalNode> others = new ArrayList<>(together());
      others.removeIf(node -> node.node().equals(forgotten.node()));
      rollTo(later, others, load);
      assertThat(later.run("upgrade", "finish").expect(1).err()).contains("gateway-1");
      rollTo(old, others, load);
      rollTo(later, others, load);
      assertThat(later.run("status").out()).contains("7 of 8 nodes run a later release");

      cluster.signal(forgotten, "STOP");
      // As a command that dies once it has told one replica to finish.
      LocalNode told = cluster.leader(Role.LEDGER).orElseThrow();
      cluster.nodes(Role.LEDGER).forEach(replica -> order(replica, version, false));
      assertThat(others).allMatch(node -> activeVersion(node) < version);
      order(told, version, true);
      crashInto(later, told);
      Web.until(
          "a gateway learns of it", () -> activeVersion(cluster.node("gateway-0")) == version);
      Shell.Running finishing = later.start(List.of("upgrade", "finish"));
      Path kept = dataOf(cluster.node("log-0-0")).resolve("peer-version-" + version);
      Web.until("the log's first disk is kept", () -> Files.exists(kept));
      crashInto(later, cluster.leader(Role.LOG).orElseThrow());
      finishing.await().expect(0);
      load.awaitProgress();
      assertThat(others).allMatch(node -> activeVersion(node) == version);

      cluster.signal(forgotten, "CONT");
      awaitRefusalOf(forgotten);
      rollTo(later, List.of(forgotten), load);
      Web.until("it learns of the finish", () -> activeVersion(forgotten) == version);
      LocalNode replica = cluster.node("log-0-1");
      cluster.stop(replica);
      assertThat(old.run("node", "log-0-1").err()).contains("no way back");
      start(later, replica);
      load.close();
      assertWhole(load);
    }
  }

  private void rollTo(Shell release, List<LocalNode> nodes, SteadyLoad load) throws Exception {
    for (LocalNode node : nodes) {
      cluster.stop(node);
      start(release, node);
      load.awaitProgress();
    }
  }

  private static void order(LocalNode replica, int version, boolean finish) {
    String token = AdminTokens.of(replica.files(), replica.node().role()).newest();
    String order = "{\"version\": %d, \"finish\": %s}".formatted(version, finish);
    assertThat(Web.post(replica.node().url(), SameRelease.UPGRADE_PATH, token, order).status())
        .isEqualTo(200);
  }

  private void crashInto(Shell release, LocalNode node) throws Exception {
    cluster.kill(node);
    start(release, node);
  }

  private static void start(Shell release, LocalNode node) throws Exception {
    var _ = release.start(List.of("node", node.node().name()));
    Web.until(
        node.node().name() + " is ready",
        () -> Web.get(node.node().url(), "/health", "").status() == 200);
  }

  private static long activeVersion(LocalNode node) {
    return Web.get(node.node().url(), "/health", "").json().number(SameRelease.ACTIVE_FIELD);
  }

  private static Path dataOf(LocalNode node) {
    return NodeConfig.load(node.files(), node.node().name()).dataDir();
  }

  private List<LocalNode> together() {
    return Stream.of(Role.LOG, Role.GATEWAY, Role.LEDGER)
        .flatMap(role -> cluster.nodes(role).stream())
        .toList();
  }

  private SteadyLoad foundUnderLoad(Path launcher) throws Exception {
    cluster = Cluster.empty();
    old = new Shell(launcher, cluster.file(""));
    old.run("up", "--port", "" + Throwaway.freePorts(), "--gateways", "2").expect(0);
    var payroll = new Payroll(old, cluster.file(""), List.of(), List.of());
    paid = payroll.decide(PAID);
    payroll.pay(paid);
    unpaid = payroll.decide(UNPAID);
    Files.writeString(cluster.file("unpaid.receipts"), unpaid.out());
    var endpoints =
        Endpoints.of(cluster.trust(), cluster.token(Token.LOG), cluster.token(Token.GATEWAY));
    return new SteadyLoad(() -> endpoints);
  }

  private void oneAtATime(List<LocalNode> nodes, SteadyLoad load) throws Exception {
    for (LocalNode node : nodes) {
      cluster.stop(node);
      cluster.start(node);
      load.awaitProgress();
    }
  }

  private void restartInAPause(List<String> leftDown) throws Exception {
    List<LocalNode> together =
        together().stream().filter(node -> !leftDown.contains(node.node().name())).toList();
    cluster.run("pause").expect(0);
    for (String name : leftDown) {
      cluster.stop(cluster.node(name));
    }
    for (LocalNode node : together) {
      cluster.stop(node);
    }
    assertThat(Payroll.field(cluster.run("demand", "unpaid.receipts").expect(0), "status"))
        .as("demands while no log node runs")
        .containsOnly("answered");
    for (LocalNode node : together) {
      node.start();
    }
    for (LocalNode node : together) {
      Web.until(
          node.node().name() + " is ready",
          () -> Web.get(node.node().url(), "/health", "").status() == 200);
    }
    cluster.run("resume").expect(0);
  }

  /** One gateway is forgotten at first, and must be refused and named. */
  private void switchOver() throws Exception {
    LocalNode forgotten = cluster.node("gateway-1");
    restartInAPause(List.of(forgotten.node().name()));

    var _ = old.start(List.of("node", forgotten.node().name()));
    awaitRefusalOf(forgotten);
    cluster.stop(forgotten);
    cluster.start(forgotten);
  }

  private void awaitRefusalOf(LocalNode gateway) throws Exception {
    String refusal = gateway.node().name() + " runs an older release";
    Web.until(
        "a ledger node names the old gateway",
        () ->
            cluster.nodes(Role.LEDGER).stream()
                .anyMatch(
                    node -> Web.get(node.node().url(), "/health", "").body().contains(refusal)));
    assertThat(cluster.run("status").out()).contains(refusal);
  }

  /** Both need a pinned watch: one its vouch, and the other its mark of the ledger. */
  private void adjustAndCancel(String id) throws Exception {
    Payroll payroll = cluster.payroll();
    payroll.pay(payroll.decideLines(List.of(Payroll.decision(id, "clawback", "STEADY1"))));
    Files.writeString(cluster.file("cancel.receipts"), payroll.decide(List.of(id + "-x")).out());
    assertThat(cluster.run("cancel", "cancel.receipts").expect(0).out()).contains("cancelled");
  }

  private void assertWhole(SteadyLoad load) throws Exception {
    adjustAndCancel("upgraded");
    Payroll payroll = cluster.payroll();
    assertThat(Payroll.field(payroll.decide(PAID), "receipt"))
        .isEqualTo(Payroll.field(paid, "receipt"));
    assertThat(cluster.run("payout", "--id", PAID.getFirst(), "--cancel").out())
        .contains("already_spent");
    assertThat(Payroll.field(payroll.pay(paid), "status")).containsOnly("already_spent");
    assertThat(Payroll.field(payroll.pay(unpaid), "status")).containsOnly("executed");
    assertThat(cluster.paidIds())
        .doesNotHaveDuplicates()
        .containsAll(PAID)
        .containsAll(UNPAID)
        .containsAll(load.paidIds());
    cluster.run("board", "audit", "--node", "board-3", "--state", "audit").expect(0);
    assertThat(cluster.run("status", "--json").json().get("board").number("convictions")).isZero();
  }
}
