package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.ReturnChanges;
import org.tallyway.client.gateway.ReturnPage;
import org.tallyway.client.gateway.ReturnState;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;

/** Every replica of a shard gets an old disk back. */
@Tag("long")
class RollbackTest {
  private static final String FORGOTTEN = "0000000000000000";

  @Test
  void anOldLedgerPaysNothingAgainAndOneCommandBringsItBack() throws Exception {
    try (var cluster = Cluster.up()) {
      save(cluster, Role.LEDGER);
      List<String> ids = Payroll.ids("once", 100);
      Shell.Output paid = cluster.payroll().decide(ids);
      cluster.payroll().pay(paid);
      Shell.Output cancelled = cluster.payroll().decide(List.of("cancelled"));
      assertThat(send(cluster, "/v1/cancellations", cancelled)).containsExactly("cancelled");
      Shell.Output unpaid = cluster.payroll().decide(List.of("unpaid"));
      putBack(cluster, Role.LEDGER);

      Shell.Output up = cluster.run("up");
      assertThat(send(cluster, "/v1/payments", paid)).containsOnly("retry");
      assertThat(cluster.paidIds()).containsExactlyInAnyOrderElementsOf(ids);
      assertThat(up.err()).contains("rolled back", "tallyway doubts resume 0");
      assertThat(cluster.run("status").out())
          .contains("rolled back", "tallyway doubts resume 0")
          .doesNotContain("Nothing needs attention");

      cluster.run("doubts", "resume", "0").expect(0);
      cluster.payroll().pay(cluster.payroll().decide(List.of("later")));
      Web.until(
          "the cancellation is back",
          () -> send(cluster, "/v1/payments", cancelled).equals(List.of("refused")));
      Web.until(
          "the receipt is in doubt",
          () -> send(cluster, "/v1/payments", unpaid).equals(List.of("in_doubt")));
      Web.until(
          "the paid receipts are in doubt",
          () -> send(cluster, "/v1/payments", paid).stream().allMatch("in_doubt"::equals));

      cluster.run("doubts", "settle", "--statement", statement(cluster).toString()).expect(0);
      assertThat(Payroll.field(cluster.payroll().pay(paid), "status"))
          .containsOnly("already_spent");
      Web.until("one doubt is left", () -> doubts(cluster).size() == 1);
      settle(cluster, doubts(cluster).getFirst(), "not_executed");
      assertThat(send(cluster, "/v1/payments", cancelled)).containsExactly("refused");
      cluster.payroll().pay(unpaid);

      cluster.run("down").expect(0);
      cluster.run("up").expect(0);
      assertThat(cluster.run("doubts", "resume", "0").expect(0).out())
          .contains("Nothing was changed");
      assertThat(send(cluster, "/v1/payments", unpaid)).containsExactly("already_spent");
      assertThat(cluster.paidIds())
          .containsExactlyInAnyOrderElementsOf(
              Stream.concat(ids.stream(), Stream.of("later", "unpaid")).toList());
    }
  }

  @Test
  void theAuditFeedKeepsAnOrderThatAShardLost() throws Exception {
    try (var cluster = Cluster.up("--replicas", "1", "--gateways", "1")) {
      Shell.Output wage = cluster.payroll().pay(cluster.payroll().decide(List.of("wage")));
      save(cluster, Role.LEDGER);
      cluster.run("returned", Payroll.field(wage, "reference").getFirst()).expect(0);
      putBack(cluster, Role.LEDGER);
      cluster.run("up");
      cluster.run("audit-events").expect(3);
      Shell.Running colleague = cluster.begin("doubts", "resume", "0");
      cluster.run("doubts", "resume", "0").expect(0);
      colleague.await().expect(0);
      cluster.payroll().pay(cluster.payroll().decide(List.of("later")));

      assertThat(cluster.run("audit-events").expect(0).out())
          .containsSubsequence("record_return", "resume_shard", "\"all_orders_kept\":true")
          .as("two commands at once resume it once")
          .containsOnlyOnce("resume_shard");
    }
  }

  @Test
  void aPaymentThatWasRuledOnIsMissedFromItsBanksStatement() throws Exception {
    try (var cluster = Cluster.up()) {
      save(cluster, Role.LEDGER);
      cluster.payroll().pay(cluster.payroll().decide(Payroll.ids("ruled", 2)));
      putBack(cluster, Role.LEDGER);
      cluster.run("up");
      cluster.run("doubts", "resume", "0").expect(0);
      cluster.payroll().pay(cluster.payroll().decide(List.of("later")));
      Path statement = statement(cluster);
      List<String> rows = Files.readAllLines(statement);
      cluster.run("doubts", "settle", "--statement", statement.toString()).expect(0);

      Files.write(statement, List.of(rows.get(0), rows.get(2), rows.get(3)));
      assertThat(cluster.run("reconcile", "--bank", "bank-3", statement.toString()).expect(3).out())
          .containsPattern("awaited +" + rows.get(1).replaceFirst(",.*", ":"))
          .contains("1 awaited", "2 unchecked");
    }
  }

  @Test
  void aSiteOnOldSnapshotsPaysNothingAgainAndCallsNoReturnedPaymentPaid() throws Exception {
    try (var cluster = Cluster.up()) {
      Payroll payroll = cluster.payroll();
      Shell.Output old = payroll.decideLines(List.of(Payroll.decision("old", "pay", "WORKER1")));
      String reference = Payroll.field(payroll.pay(old), "reference").getFirst();
      save(cluster, Role.LEDGER, Role.WATCH);
      Shell.Output paid = payroll.decide(List.of("once"));
      payroll.pay(paid);
      cluster.run("returned", reference).expect(0);
      cluster.run("freeze", "--reason", "a doubt").expect(0);
      putBack(cluster, Role.LEDGER, Role.WATCH);

      assertThat(cluster.run("up").err()).contains("rolled back");
      assertThat(send(cluster, "/v1/payments", paid)).containsOnly("retry");
      assertThat(cluster.run("doubts", "resume", "0").expect(0).out())
          .contains("may have lost a freeze", "may have lost cancellations");
      assertThat(cluster.run("status").out()).contains("--returns-recorded", "--freezes-checked");
      cluster.run("doubts", "resume", "0", "--freezes-checked").expect(0);
      assertThat(cluster.run("freeze", "--list").expect(0).out()).contains("a doubt");
      assertThat(outcomeOfWorker1(cluster)).isEqualTo("unknown");
      assertThat(listsOfReturns(cluster)).extracting(Web.Reply::status).containsOnly(503);

      cluster.run("returned", reference).expect(0);
      cluster.run("doubts", "resume", "0", "--returns-recorded").expect(0);
      assertThat(outcomeOfWorker1(cluster)).isEqualTo("returned");
      List<Web.Reply> lists = listsOfReturns(cluster);
      assertThat(ReturnPage.read(lists.getFirst().json()).slots()).hasSize(1);
      assertThat(ReturnChanges.read(lists.getLast().json()).changes()).hasSize(1);
      assertThat(cluster.run("status").out())
          .doesNotContain("--returns-recorded", "--freezes-checked");
      assertThat(cluster.paidIds()).containsExactlyInAnyOrder("old", "once");
    }
  }

  private static List<Web.Reply> listsOfReturns(Cluster cluster) {
    return Stream.of(ReturnState.PATH, ReturnChanges.PATH)
        .map(path -> Web.get(cluster.url(Role.GATEWAY), path, cluster.token(Token.GATEWAY)))
        .toList();
  }

  private static String outcomeOfWorker1(Cluster cluster) throws Exception {
    String passbook =
        cluster.run("passbook", "--bank", "bank-3", "--account", "WORKER1").expect(0).out().strip();
    return cluster
        .run("statement", "--passbook", passbook, "--json")
        .json()
        .list("entries", entry -> entry.text("outcome"))
        .getFirst();
  }

  private static void save(Cluster cluster, Role... roles) throws Exception {
    cluster.run("down").expect(0);
    for (LocalNode node : nodesOf(cluster, roles)) {
      copy(dataOf(node), cluster.file(node.node().name()));
    }
    cluster.run("up").expect(0);
  }

  private static void putBack(Cluster cluster, Role... roles) throws Exception {
    cluster.run("down").expect(0);
    for (LocalNode node : nodesOf(cluster, roles)) {
      FileTrees.delete(dataOf(node));
      copy(cluster.file(node.node().name()), dataOf(node));
    }
  }

  private static List<LocalNode> nodesOf(Cluster cluster, Role... roles) {
    return Stream.of(roles).flatMap(role -> cluster.nodes(role).stream()).toList();
  }

  private static void settle(Cluster cluster, String reference, String outcome) throws Exception {
    cluster
        .run("doubts", "settle", reference, "--attempt", FORGOTTEN, "--outcome", outcome)
        .expect(0);
  }

  private static List<String> doubts(Cluster cluster) {
    return Web.get(cluster.url(Role.GATEWAY), "/v1/doubts", cluster.token(Token.GATEWAY))
        .json()
        .list("doubts", doubt -> doubt.text("reference"));
  }

  private static Path statement(Cluster cluster) throws IOException {
    List<String> rows =
        Web.get(cluster.url(Role.BANK), "/v1/transfers?from=0", cluster.token(Token.SANDBOX))
            .json()
            .list("transfers", transfer -> transfer.text("reference") + ",-12.50,EUR");
    return Files.writeString(
        cluster.file("statement.csv"), "reference,amount,currency\n" + String.join("\n", rows));
  }

  private static List<String> send(Cluster cluster, String path, Shell.Output decided) {
    String receipts =
        "{\"receipts\": [\"%s\"]}"
            .formatted(String.join("\", \"", Payroll.field(decided, "receipt")));
    return Web.post(cluster.url(Role.GATEWAY), path, cluster.token(Token.GATEWAY), receipts)
        .json()
        .list("results", result -> result.text("status"));
  }

  private static Path dataOf(LocalNode node) {
    return NodeConfig.load(node.files(), node.node().name()).dataDir();
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
