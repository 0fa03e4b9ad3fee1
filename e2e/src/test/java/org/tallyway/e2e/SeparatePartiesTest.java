package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import org.tallyway.sandbox.cluster.Shell;

/** Parties who share no key run a deployment, as the operator's manual says. */
@Tag("long")
@InParts(3)
class SeparatePartiesTest {
  @Test
  void theyFoundADeploymentAndPayThroughACertificateRotationAndARestart(@TempDir Path temporary)
      throws Exception {
    try (var parties = new Parties(temporary, "--per-payout=EUR=12.50")) {
      parties.startAll();
      assertOverLimit(parties, "the-very-first");
      Payroll payroll = parties.payroll();
      List<String> before = Payroll.ids("before", 300);
      payroll.pay(payroll.decide(before));

      var stolen =
          Credentials.read(new PartyDirectory(Path.of(parties.at("acme"))).credentials("log-0-0"));
      Parties.tallyway("rotate", "certificates", "--dir", parties.at("acme"));
      String[] retire = {"rotate", "certificates", "--retire", "--dir", "acme"};
      assertThat(parties.shell().run(retire).expect(1).err()).contains("log-0-0");
      for (Node node : parties.trust().nodes(Role.LOG)) {
        parties.pack(node);
        var renewed =
            Credentials.read(
                new PartyDirectory(Path.of(parties.at("acme"))).credentials(node.name()));
        Web.until(
            node.name() + " presents its new certificate to peers",
            () ->
                PeerSocket.presented(node, parties.trust(), renewed).equals(renewed.certificate()));
      }
      Node board = parties.trust().nodes(Role.BOARD).getLast();
      assertThat(PeerSocket.refuses(board, parties.trust(), stolen)).isFalse();
      parties.stop(board);
      parties.shell().run(retire).expect(0);
      parties.start(board);
      parties.awaitReady(board);
      Web.until(
          "a board node that was down refuses the retired certificate, with no new trust file",
          () -> PeerSocket.refuses(board, parties.trust(), stolen));
      var ledgerFiles = new PartyDirectory(Path.of(parties.at("machines/ledger-0-0")));
      Web.until(
          "a ledger node has saved the retirement",
          () ->
              NodeConfig.load(ledgerFiles, "ledger-0-0")
                  .trust()
                  .identify(stolen.certificate())
                  .isEmpty());
      parties.restart(parties.trust().nodes(Role.LOG).getFirst());
      assertOverLimit(parties, "after-new-packs");
      List<String> after = Payroll.ids("after", 300);
      payroll.pay(payroll.decide(after));

      assertThat(parties.paidIds())
          .containsExactlyInAnyOrderElementsOf(
              Stream.concat(before.stream(), after.stream()).toList());
      assertThat(parties.convictions()).isZero();
      assertThat(Path.of(parties.at("machines/log-0-0/offline"))).doesNotExist();
      assertThat(Path.of(parties.at("machines/watch-payer/keys/banks"))).doesNotExist();
    }
  }

  @Test
  void aNewKeyMovedReplicasAndARollingRestartUnderLoadRefuseNothing(@TempDir Path temporary)
      throws Exception {
    try (var parties = new Parties(temporary)) {
      parties.startAll();
      List<String> old = Payroll.ids("old-key", 20);
      Shell.Output oldReceipts = parties.payroll().decide(old);
      var load =
          new SteadyLoad(
              () ->
                  Endpoints.of(
                      parties.trust(),
                      parties.token("acme", Token.LOG),
                      parties.token("payer", Token.GATEWAY)));
      try (load) {
        load.awaitProgress();
        rotateKey(parties);
        load.awaitProgress();
        moveReplicas(parties, load);
        for (Node node : parties.trust().nodes()) {
          parties.restart(node);
          load.awaitProgress();
        }
      }

      assertThat(Payroll.field(parties.payroll().decide(old), "receipt"))
          .isEqualTo(Payroll.field(oldReceipts, "receipt"));
      assertThat(Payroll.field(parties.payroll().pay(oldReceipts), "status"))
          .containsOnly("executed");
      assertVerifiable(parties, oldReceipts, parties.payroll().decide(Payroll.ids("new-key", 20)));
      assertThat(parties.paidIds().stream().sorted().toList())
          .isEqualTo(Stream.concat(old.stream(), load.paidIds().stream()).sorted().toList());
      assertThat(parties.convictions()).isZero();
    }
  }

  @Test
  void aLedgerRestartsWithAVoterThatAnOlderTrustFileLeavesOut(@TempDir Path temporary)
      throws Exception {
    try (var parties = new Parties(temporary)) {
      parties.startAll();
      Trust older = parties.trust();
      parties.add("payer", "ledger-0-new", 350);
      Trust newer = parties.trust();
      Shell.Output receipts = parties.payroll().decide(Payroll.ids("once", 20));
      parties.payroll().pay(receipts);

      parties.spread(older.nodes());
      parties.restart(newer.nodes(Role.LEDGER).toArray(Node[]::new));

      parties.spread(newer.nodes());
      assertThat(Payroll.field(parties.payroll().pay(receipts), "status"))
          .containsOnly("already_spent");
    }
  }

  private static void assertOverLimit(Parties parties, String id)
      throws IOException, InterruptedException {
    Files.writeString(
        Path.of(parties.at(id + ".jsonl")),
        Payroll.decision(id, "pay", "A1").replace("1250", "1251"));
    Shell.Output held = parties.shell().run("decide", id + ".jsonl", "--dir", "acme").expect(1);
    assertThat(Payroll.field(held, "reason")).containsExactly("over_limit");
  }

  private static void rotateKey(Parties parties) throws IOException, InterruptedException {
    assertThat(
            parties.shell().run("key", "rotate", "--timeout", "1", "--dir", "acme").expect(1).err())
        .contains("not yet on");
    parties.trust().nodes(Role.LOG).forEach(parties::pack);
    assertThat(
            parties
                .shell()
                .run("key", "rotate", "--token-file", "payer/keys/gateway.token", "--dir", "acme")
                .expect(2)
                .err())
        .contains("Check the arguments and the token")
        .doesNotContain("org.tallyway");
    assertThat(
            parties
                .shell()
                .run("key", "rotate", "--timeout", "60", "--dir", "acme")
                .expect(0)
                .out())
        .containsPattern("from window \\d+ of lane 0\\.");
  }

  /** The whole ledger moves, so the gateway and the watches must find replicas new to them. */
  private static void moveReplicas(Parties parties, SteadyLoad load)
      throws IOException, InterruptedException {
    Trust before = parties.trust();
    parties.add("acme", "log-0-new", 150);
    parties.remove(before.nodes(Role.LOG).getFirst());
    for (int i = 0; i < 3; i++) {
      parties.add("payer", "ledger-0-new" + i, 350 + i);
    }
    for (Node replica : before.nodes(Role.LEDGER)) {
      parties.remove(replica);
      load.awaitProgress();
    }
    for (Node watch : before.nodes(Role.WATCH)) {
      double audited = Web.metric(watch.url(), "tallyway_watch_audited_windows{lane=\"0\"}");
      Web.until(
          watch.name() + " checks claims on the new ledger",
          () ->
              Web.metric(watch.url(), "tallyway_watch_spent_checked_windows{lane=\"0\"}")
                  > audited + 2);
    }
  }

  private static void assertVerifiable(Parties parties, Shell.Output oldKey, Shell.Output newKey)
      throws IOException, InterruptedException {
    Shell shell = parties.shell();
    Files.writeString(Path.of(parties.at("both.jsonl")), oldKey.out() + newKey.out());
    Files.writeString(
        Path.of(parties.at("proofs.jsonl")),
        shell.run("prove", "both.jsonl", "--dir", "union").expect(0).out());
    shell.run("verify", "proofs.jsonl", "--dir", "union").expect(0);

    shell.run("verify", "both.jsonl", "--dir", "acme").expect(0);
    shell.run("verify", "both.jsonl", "--dir", "union").expect(0);
    assertThat(shell.run("verify", "both.jsonl", "--dir", "union", "--offline").expect(1).out())
        .contains("tallyway key fetch");
    shell.run("key", "fetch", "--trust", "union/trust.json").expect(0);
    shell.run("verify", "both.jsonl", "--dir", "union", "--offline").expect(0);
  }
}
