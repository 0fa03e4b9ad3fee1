package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.cluster.ClusterFile;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;

/** The main job, and the commands that look after a cluster. Each test leaves every node up. */
@SharedCluster
class LocalClusterTest {
  private final Cluster cluster;

  LocalClusterTest(Cluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void aFileSentAgainAfterDownAndUpGetsTheSameReceiptsAndPaysNobodyTwice() throws Exception {
    Payroll payroll = cluster.payroll();
    List<String> ids = Payroll.ids("again", 200);
    Shell.Output first = payroll.decide(ids);
    assertThat(Payroll.field(payroll.pay(first), "status")).containsOnly("executed");

    assertThat(cluster.run("down", "--json").expect(0).json().bool("sealed")).isTrue();
    assertThat(cluster.nodes(Role.LOG)).noneMatch(LocalNode::running);
    assertThat(cluster.run("status").expect(1).out()).contains("tallyway up");
    cluster.run("up").expect(0);

    Shell.Output second = payroll.decide(ids);
    assertThat(Payroll.field(second, "receipt")).isEqualTo(Payroll.field(first, "receipt"));
    assertThat(Payroll.field(payroll.pay(second), "status")).containsOnly("already_spent");
    assertThat(cluster.paidIds()).containsOnlyOnceElementsOf(ids);
    assertThat(cluster.run("status", "--json").expect(0).json().get("board").number("convictions"))
        .isZero();
  }

  @Test
  void statusNamesALogThatLacksTheGatewaysToken() throws Exception {
    Path token = cluster.nodes(Role.LOG).getFirst().files().token(Token.GATEWAY);
    Path aside = Files.move(token, token.resolveSibling("aside"));
    try {
      Web.until("status names it", () -> statusSays("no gateway token"));
      cluster.run("status").expect(1);
    } finally {
      Files.move(aside, token);
    }
    Web.until("status is content", () -> !statusSays("no gateway token"));
  }

  private boolean statusSays(String words) {
    return assertDoesNotThrow(() -> cluster.run("status")).out().contains(words);
  }

  @Test
  void aStatementListsAClawBackThatTheWorkerWasNeverToldOf() throws Exception {
    Payroll payroll = cluster.payroll();
    payroll.pay(payroll.decideLines(List.of(Payroll.decision("told", "pay", "WORKER1"))));
    payroll.pay(payroll.decideLines(List.of(Payroll.decision("untold", "clawback", "WORKER1"))));
    String passbook =
        cluster
            .run("passbook", "--bank", "bank-3", "--account", "worker 1")
            .expect(0)
            .out()
            .strip();

    JsonValue statement =
        cluster
            .run("statement", "--passbook", passbook, "--json", "--out", "saved.json")
            .expect(0)
            .json();

    assertThat(statement.bool("complete")).isTrue();
    assertThat(statement.list("entries", entry -> entry.text("id")))
        .containsExactly("told", "untold");
    cluster.run("verify", "saved.json").expect(0);
  }

  @Test
  void aProofOrADemandShowsNoDecisionUnlessItIsAskedTo() throws Exception {
    Shell.Output issued = cluster.payroll().decide(List.of("discreet"));
    String receipt = issued.json().text("receipt");
    String secret = receipt.substring(receipt.lastIndexOf('.'));
    Files.writeString(cluster.file("one.jsonl"), issued.out());
    Files.writeString(cluster.file("odd.jsonl"), issued.out().replace("issued", "unverified"));

    for (String command : List.of("prove", "demand")) {
      String shown = cluster.run(command, "one.jsonl").expect(0).out();
      assertThat(shown).contains(receipt.replace(secret, "")).doesNotContain(secret);
      Files.writeString(cluster.file("shown.jsonl"), shown);
      assertThat(cluster.run("verify", "shown.jsonl").expect(0).out()).doesNotContain("12.50");
    }
    assertThat(cluster.run("prove", "odd.jsonl").expect(1).out()).doesNotContain(secret);
    Files.writeString(
        cluster.file("shown.jsonl"), cluster.run("prove", "one.jsonl", "--reveal").expect(0).out());
    assertThat(cluster.run("verify", "shown.jsonl").expect(0).out()).contains("12.50");
  }

  @Test
  void aReceiptFromALocalLogIsCheckedEvenWithNoTrustFile() throws Exception {
    Files.writeString(cluster.file("bare.jsonl"), Payroll.decision("bare", "pay", "A1"));
    Files.writeString(cluster.file("token"), cluster.token(Token.LOG));
    String log = cluster.url(Role.LOG).toString();

    Shell.Output bare =
        cluster.run("decide", "bare.jsonl", "--dir", "none", "--log", log, "--token-file", "token");

    assertThat(bare.expect(0).json().text("status")).isEqualTo("issued");
    assertThat(bare.json().text("signature")).isEqualTo("checked");
    assertThat(cluster.run("decide", "bare.jsonl").out()).isEqualTo(bare.out());
  }

  @Test
  void aLostBankReplyIsListedAsADoubtAndOnlyAnUnpaidReceiptCanBeCancelled() throws Exception {
    Payroll payroll = cluster.payroll();
    String lost = payroll.decide(List.of("reply-lost")).out();
    Files.writeString(cluster.file("lost.jsonl"), lost);
    Files.writeString(cluster.file("both.jsonl"), lost + payroll.decide(List.of("unwanted")).out());

    cluster.setBank("lose_replies");
    try {
      assertThat(
              Payroll.field(cluster.run("pay", "lost.jsonl", "--timeout", "3").expect(3), "status"))
          .containsExactly("in_doubt");
      URI gateway = cluster.node("gateway-0").node().url();
      Web.until(
          "the doubt is listed",
          () ->
              Web.get(gateway, "/v1/doubts", cluster.token(Token.GATEWAY))
                  .body()
                  .contains("bank-3"));
      assertThat(
              cluster
                  .run("doubts", "--json")
                  .expect(3)
                  .json()
                  .list("doubts", doubt -> doubt.text("bank")))
          .containsExactly("bank-3");
    } finally {
      cluster.setBank("up");
    }

    assertThat(Payroll.field(cluster.run("cancel", "both.jsonl").expect(1), "status"))
        .containsExactly("already_spent", "cancelled");
    assertThat(Payroll.field(cluster.run("pay", "both.jsonl").expect(1), "status"))
        .containsExactly("already_spent", "refused");
    cluster.run("doubts").expect(0);
    assertThat(cluster.paidIds()).containsOnlyOnce("reply-lost").doesNotContain("unwanted");
  }

  @Test
  void upNamesATakenPortAndThenStartsOnlyWhatIsNotRunning() throws Exception {
    LocalNode gateway = cluster.node("gateway-1");
    cluster.kill(gateway);
    int port = gateway.node().url().getPort();
    try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      assertThat(cluster.run("up").expect(2).err()).contains("port " + port);
    }

    assertThat(cluster.run("up", "--json").expect(0).json().number("started")).isEqualTo(1);
    assertThat(entry("gateway-1").pid()).isEqualTo(gateway.process().orElseThrow().pid());
    assertThat(cluster.run("node", "gateway-1").expect(2).err()).contains("it is running");
    assertThat(cluster.run("up", "--replicas", "5").expect(2).err()).contains("--replicas 3");
    assertThat(cluster.run("up", "--banks", "13").expect(2).err()).contains("can only grow");
  }

  @Test
  void aReplicaRestoredFromAnOldBackupCatchesUp() throws Exception {
    Payroll payroll = cluster.payroll();
    LocalNode replica = cluster.node("ledger-0-1");
    assertThat(cluster.run("backup", "board-1", "--to", "backup").expect(2).err())
        .contains("running");
    cluster.kill(replica);
    cluster.run("backup", "ledger-0-1", "--to", "backup").expect(0);
    cluster.run("up").expect(0);
    List<String> ids = Payroll.ids("since-backup", 50);
    Shell.Output receipts = payroll.decide(ids);
    payroll.pay(receipts);

    cluster.kill(replica);
    assertThat(cluster.run("restore", "ledger-0-1", "--from", "backup").expect(2).err())
        .contains("not empty");
    FileTrees.delete(Path.of(entry("ledger-0-1").dataDir()));
    assertThat(cluster.run("restore", "ledger-0-1", "--from", "backup", "--force").expect(1).err())
        .contains("gateway-0");
    cluster.run("restore", "ledger-0-1", "--from", "backup").expect(0);
    cluster.run("up").expect(0);
    cluster.kill(cluster.node("ledger-0-0"));

    assertThat(Payroll.field(payroll.pay(receipts), "status")).containsOnly("already_spent");
    assertThat(cluster.paidIds()).containsOnlyOnceElementsOf(ids);
    cluster.run("up").expect(0);
  }

  @Test
  void aPauseSaysThatTheLogMayStopOnlyWhileAWatchCanAnswerDemands() throws Exception {
    for (LocalNode watch : cluster.nodes(Role.WATCH)) {
      cluster.stop(watch);
    }
    Shell.Output unwatched = cluster.run("pause", "--timeout", "8");
    for (LocalNode watch : cluster.nodes(Role.WATCH)) {
      cluster.start(watch);
    }
    Shell.Output watched = cluster.run("pause");
    cluster.run("resume").expect(0);

    assertThat(unwatched.expect(3).err()).contains("no watch", "Leave the log running");
    assertThat(watched.expect(0).out()).contains("a watch can answer");
  }

  @Test
  void anOldTokenWorksUntilItIsRetired() throws Exception {
    URI gateway = cluster.node("gateway-0").node().url();
    String old = cluster.token(Token.GATEWAY);

    cluster.run("rotate", "token", "gateway").expect(0);
    String fresh = ClusterFile.read(cluster.dir()).tokens().getOrDefault("gateway", old);
    assertThat(fresh).isNotEqualTo(old);
    Web.until("the new token works", () -> Web.get(gateway, "/v1/banks", fresh).status() == 200);
    assertThat(Web.get(gateway, "/v1/banks", old).status()).isEqualTo(200);

    cluster.run("rotate", "token", "gateway", "--retire").expect(0);
    for (LocalNode each : cluster.nodes(Role.GATEWAY)) {
      Web.until(
          "the old token fails",
          () -> Web.get(each.node().url(), "/v1/banks", old).status() == 401);
      assertThat(Web.get(each.node().url(), "/v1/banks", fresh).status()).isEqualTo(200);
    }
  }

  private ClusterFile.Entry entry(String name) {
    return ClusterFile.read(cluster.dir()).nodes().stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow();
  }
}
