package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import org.tallyway.sandbox.cluster.Hosts;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shape;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.cluster.Throwaway;

/**
 * A deployment that release 0.1.0 founded grows under load, while nodes are killed in the middle of
 * each step. The engine and the worker keep the trust file from the founding throughout.
 */
@Tag("long")
class GrowthTest {
  private static final String FOUNDING_TRUST = "founding-trust.json";
  private static final List<String> EARLY_IDS = Payroll.ids("early", 40);
  private static final Shape GROWN = new Shape(7000, 2, 3, 2, 2);

  private final Shape shape = Throwaway.onFreePorts(GROWN);
  private Cluster cluster;
  private Shell firstRelease;

  @BeforeEach
  void makeRoom() throws Exception {
    cluster = Cluster.empty();
    firstRelease = new Shell(OldRelease.V0_1_0.launcher(), cluster.file(""));
  }

  @AfterEach
  void remove() {
    firstRelease.close();
    cluster.close();
  }

  @Test
  @Timeout(value = 15, unit = TimeUnit.MINUTES)
  void nothingIsLostRefusedOrPaidTwice() throws Exception {
    Shell.Output earlyReceipts = foundWithTheFirstRelease();
    upgrade();
    var endpoints =
        Endpoints.of(
            Trust.read(cluster.file(FOUNDING_TRUST)),
            cluster.token(Token.LOG),
            cluster.token(Token.GATEWAY));
    var load = new SteadyLoad(() -> endpoints);
    try (load) {
      load.awaitProgress();
      addBank(load);
      addLane(load);
      addShard(load);
      replaceKey(load);
      retireBank(load);
    }

    assertThat(cluster.paidIds())
        .containsExactlyInAnyOrderElementsOf(
            Stream.of(EARLY_IDS, List.of("new-bank"), load.paidIds())
                .flatMap(List::stream)
                .toList());
    assertThat(Payroll.field(cluster.payroll().decide(EARLY_IDS), "receipt"))
        .isEqualTo(Payroll.field(earlyReceipts, "receipt"));
    assertThat(Payroll.field(cluster.payroll().pay(earlyReceipts), "status"))
        .containsOnly("already_spent");
    checkAsAWorker(load.paidIds().size());
    cluster.run("board", "audit", "--node", "board-3", "--state", "audit").expect(0);
    assertThat(cluster.run("status", "--json").json().get("board").number("convictions")).isZero();
  }

  private Shell.Output foundWithTheFirstRelease() throws Exception {
    firstRelease.run("up", "--cold", "--port", "" + shape.port(), "--gateways", "2").expect(0);
    Files.copy(cluster.dir().resolve("trust.json"), cluster.file(FOUNDING_TRUST));
    var payroll = new Payroll(firstRelease, cluster.file(""), List.of(), List.of());
    Shell.Output receipts = payroll.decide(EARLY_IDS);
    payroll.pay(receipts);
    save("early.receipts", receipts);
    save("early.proofs", firstRelease.run("prove", "early.receipts"));
    save("passbook.txt", firstRelease.run("passbook", "--bank", "bank-3", "--account", "STEADY1"));
    return receipts;
  }

  /** One node is left on the old release at first, and must hold the first amendment back. */
  private void upgrade() throws Exception {
    firstRelease.run("down").expect(0);
    var _ = firstRelease.start(List.of("node", "bank"));
    Web.until("the old bank runs", () -> cluster.node("bank").running());
    cluster.run("up").expect(0);
    assertThat(cluster.run("up", "--banks", "15", "--timeout", "3").err())
        .contains("Upgrade these nodes first: bank.");
    assertThat(statement(firstRelease::run).code())
        .as("the old verifier, before any amendment")
        .isZero();
    cluster.stop(cluster.node("bank"));
    cluster.run("up").expect(0);
  }

  private void addBank(SteadyLoad load) throws Exception {
    propose("add-bank", "bank-14");
    submitWhileKilling(load, leader(Role.BOARD), leader(Role.LOG), cluster.node("gateway-0"));
    assertThat(payOut("new-bank").expect(0).json().text("outcome")).isEqualTo("paid");
  }

  private void addLane(SteadyLoad load) throws Exception {
    LocalNode oldLeader = leader(Role.LOG);
    proposeGroup("add-lanes", Role.LOG);
    startGroup(Role.LOG);
    submitWhileKilling(load, leader(Role.BOARD), oldLeader, cluster.node("log-1-2"));
    Web.until(
        "the new lane has sealed decisions",
        () ->
            Web.get(cluster.url(Role.BOARD), "/v1/status", "")
                    .json()
                    .get("lanes")
                    .list()
                    .getLast()
                    .number("decisions")
                > 0);
  }

  private void addShard(SteadyLoad load) throws Exception {
    LocalNode oldLeader = leader(Role.LEDGER);
    proposeGroup("add-shards", Role.LEDGER);
    submitWhileKilling(load, leader(Role.BOARD), oldLeader);
    startGroup(Role.LEDGER);
    propose("use-shards");
    submitWhileKilling(
        load, cluster.node("ledger-1-1"), cluster.node("gateway-1"), cluster.node("watch-0"));
  }

  private void replaceKey(SteadyLoad load) throws Exception {
    PartyDirectory party = PartyDirectory.within(cluster.dir(), "party-2");
    String seat = "board-2b=127.0.0.1:" + (shape.port() + 38);
    cluster.run("init", "seat", seat, "--dir", party.root().toString()).expect(0);
    propose("replace-party", "party-2", party.node("board-2b").resolve("card.json").toString());
    LocalNode leaver = cluster.node("board-2");
    try {
      submitWhileKilling(load, cluster.node("board-5"), leader(Role.LOG));
    } finally {
      // The trust file no longer lists it, so nothing else would end it.
      cluster.kill(leaver);
    }
    cluster.start(cluster.node("board-2b"));
  }

  private void retireBank(SteadyLoad load) throws Exception {
    propose("retire-bank", "bank-14");
    submitWhileKilling(load, leader(Role.BOARD), leader(Role.LOG));
    assertThat(payOut("too-late").expect(1).json().text("detail")).contains("retired");
    assertThat(payOut("new-bank").expect(0).json().text("outcome")).isEqualTo("paid");
  }

  private void checkAsAWorker(int entries) throws Exception {
    Web.until(
        "every window with a decision is sealed",
        () -> sealedDecisions() == EARLY_IDS.size() + 1 + entries);
    Shell.Output statement = statement(cluster::run).expect(0);
    assertThat(statement.json().get("entries").list())
        .hasSize(entries)
        .extracting(entry -> entry.number("lane"))
        .contains(0L, 1L);
    save("statement.json", statement);
    save("late.receipts", cluster.payroll().decide(Payroll.ids("late", 20)));
    save("late.proofs", cluster.run("prove", "late.receipts", "--trust", FOUNDING_TRUST));
    for (String saved :
        List.of(
            "early.receipts", "early.proofs", "late.receipts", "late.proofs", "statement.json")) {
      cluster.run("verify", saved, "--trust", FOUNDING_TRUST).expect(0);
      cluster.run("verify", saved).expect(0);
    }

    Shell.Output byOldVerifier = statement(firstRelease::run);
    assertThat(byOldVerifier.code()).isNotZero();
    assertThat(byOldVerifier.out()).isEmpty();
    firstRelease.run("verify", "early.proofs", "--trust", FOUNDING_TRUST).expect(0);
  }

  private long sealedDecisions() {
    return Web.get(cluster.url(Role.BOARD), "/v1/status", "").json().get("lanes").list().stream()
        .mapToLong(lane -> lane.number("decisions"))
        .sum();
  }

  private interface Release {
    Shell.Output run(String... arguments) throws IOException, InterruptedException;
  }

  private Shell.Output statement(Release release) throws Exception {
    String passbook = Files.readString(cluster.file("passbook.txt")).strip();
    return release.run("statement", "--json", "--trust", FOUNDING_TRUST, "--passbook", passbook);
  }

  /**
   * The victims die once the board has the amendment, and before the others can have acted on it.
   */
  private void submitWhileKilling(SteadyLoad load, LocalNode... victims) throws Exception {
    long before = cluster.trust().charter().amendments().size();
    URI board = leader(Role.BOARD).node().url();
    Shell.Running submission =
        cluster.begin("amend", "submit", "amendment.json", "--timeout", "60");
    while (submission.process().isAlive() && amendmentsAt(board) == before) {
      Thread.sleep(10);
    }
    for (LocalNode victim : victims) {
      cluster.kill(victim);
    }
    submission.await().expect(0);
    load.awaitProgress();
    for (LocalNode victim : victims) {
      cluster.start(victim);
    }
    load.awaitProgress();
  }

  private static long amendmentsAt(URI board) {
    byte[] certificate = Web.get(board, "/v1/status?local=1", "").json().bytes("certificate");
    return Decoder.parse(certificate, Certificate::decode).status().amendments().count();
  }

  private void propose(String... change) throws Exception {
    cluster
        .run(Stream.concat(Stream.of("amend", "propose"), Stream.of(change)).toArray(String[]::new))
        .expect(0);
    cluster.run("amend", "sign", "amendment.json").expect(0);
  }

  private void proposeGroup(String kind, Role role) throws Exception {
    Stream<String> replicas =
        shape.seats(Hosts.LOOPBACK).stream()
            .filter(seat -> seat.role() == role && seat.group() == 1)
            .map(
                seat ->
                    seat.name()
                        + "="
                        + seat.http()
                        + "/"
                        + Objects.requireNonNull(seat.peer()).port());
    propose(Stream.concat(Stream.of(kind, "--fewer-replicas"), replicas).toArray(String[]::new));
  }

  private void startGroup(Role role) throws Exception {
    List<LocalNode> added =
        cluster.nodes(role).stream().filter(local -> local.node().group() == 1).toList();
    for (LocalNode local : added) {
      local.start();
    }
    for (LocalNode local : added) {
      Web.until(
          local.node().name() + " is ready",
          () -> Web.get(local.node().url(), "/health", "").status() == 200);
    }
  }

  private LocalNode leader(Role role) throws InterruptedException {
    var found = new AtomicReference<LocalNode>();
    Web.until(
        role + " has a leader",
        () -> {
          cluster.leader(role).ifPresent(found::set);
          return found.get() != null;
        });
    return Objects.requireNonNull(found.get());
  }

  private Shell.Output payOut(String id) throws Exception {
    Files.writeString(
        cluster.file("payout.jsonl"),
        Payroll.decision(id, "pay", "NEW1").replace("bank-3", "bank-14"));
    return cluster.run("payout", "payout.jsonl", "--trust", FOUNDING_TRUST);
  }

  private void save(String name, Shell.Output output) throws IOException {
    Files.writeString(cluster.file(name), output.expect(0).out());
  }
}
