package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.tallyway.cli.shell.Network;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardClient;
import org.tallyway.e2e.formats.Frozen;
import org.tallyway.log.windows.RebootProof;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.world.NoteFile;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;

/** Every build opens, whole, the data that each earlier release left, and refuses a later one's. */
@Tag("long")
class FrozenDataTest {
  private static final int FROZEN_PAYMENTS = 42;

  static List<Path> packs() throws IOException {
    return Frozen.packs();
  }

  @ParameterizedTest
  @MethodSource("packs")
  void anOldClusterStartsWithNothingLostOrRepaired(Path pack) throws Exception {
    try (var cluster = Cluster.thaw(pack);
        var oldSystem = new Shell(Path.of("env"), cluster.file(""))) {
      for (String saved :
          List.of(
              "paid.receipts",
              "cancelled.receipts",
              "proofs.jsonl",
              "demands.jsonl",
              "statement.json")) {
        cluster.run("verify", saved).expect(0);
      }
      // The payouts have aged since they were frozen, and an overdue one rightly waits for a
      // person.
      for (LocalNode log : cluster.nodes(Role.LOG)) {
        cluster.setLimit(log, "payout_max_age_s", Integer.MAX_VALUE);
      }
      boolean hasMirror = Files.exists(cluster.file("imported.results"));
      if (hasMirror) {
        assertMachineIsOnRecord(cluster);
        serveMirror(cluster, oldSystem);
      }
      cluster.run("up").expect(0);
      boolean hasStages = Files.exists(cluster.file("staged.results"));
      if (hasStages) {
        cluster.run("resume").expect(0);
      }

      for (LocalNode node : cluster.nodes()) {
        Web.metrics(node.node().url())
            .forEach(
                (series, value) -> {
                  if (series.matches(".*(damage|copies|discarded|watch_entries)_total.*")) {
                    assertThat(value).as("%s on %s", series, node.node().name()).isZero();
                  }
                });
      }
      assertThat(Payroll.field(cluster.run("decide", "paid.jsonl").expect(0), "receipt"))
          .isEqualTo(
              Files.readAllLines(cluster.file("paid.receipts")).stream()
                  .map(line -> Json.parse(line.getBytes(UTF_8)).text("receipt"))
                  .toList());
      assertThat(Payroll.field(cluster.run("pay", "paid.receipts").expect(0), "status"))
          .containsOnly("already_spent");
      assertThat(Payroll.field(cluster.run("pay", "cancelled.receipts").expect(1), "reason"))
          .containsOnly("cancelled");
      assertThat(cluster.paidIds())
          .filteredOn(id -> !id.startsWith("out-"))
          .filteredOn(id -> !id.startsWith("early-"))
          .filteredOn(id -> !id.startsWith("guarded-"))
          .filteredOn(id -> !id.startsWith("staged-"))
          .filteredOn(id -> !id.startsWith("tail-"))
          .hasSize(FROZEN_PAYMENTS);
      if (Files.exists(cluster.file("earmarked.receipts"))) {
        assertEarmarksSettle(cluster);
      }
      if (Files.exists(cluster.file("demanded.receipts"))) {
        assertOpenDemandIsAnswered(cluster);
      }
      if (Files.exists(cluster.file("payouts.results"))) {
        assertPayoutsCarryOn(cluster);
      }
      if (Files.exists(cluster.file("held-back.jsonl"))) {
        assertRecordsStand(cluster);
        assertRefusalsStand(cluster);
        assertBrakesHoldUntilLifted(cluster);
      }
      if (hasStages) {
        assertRaftTailsAreApplied(cluster);
        assertEachStageCarriesOn(cluster);
        assertOpenComplaintIsClosed(cluster);
        assertOldIdsGetTheirMarks(cluster);
      }
      if (hasMirror) {
        Shell.Running standby = cluster.begin("bond", "standby", "spare.json");
        assertShadowRunCarriesOn(cluster);
        assertStopsHoldUntilLifted(cluster);
        assertSpareStandsUntilVoided(cluster, standby);
      }
      assertThat(Payroll.field(cluster.run("pay", "unpaid.receipts").expect(0), "status"))
          .containsOnly("executed");

      Payroll payroll = cluster.payroll();
      payroll.pay(payroll.decideLines(List.of(Payroll.decision("thawed", "clawback", "FROZEN1"))));
      JsonValue statement =
          cluster
              .run(
                  "statement",
                  "--json",
                  "--passbook",
                  Files.readString(cluster.file("passbook.txt")).strip())
              .expect(0)
              .json();
      assertThat(statement.get("entries").list())
          .hasSize(
              Json.parse(Files.readAllBytes(cluster.file("statement.json")))
                      .get("entries")
                      .list()
                      .size()
                  + 1);
      cluster.run("board", "audit", "--node", "board-3", "--state", "audit").expect(0);
    }
  }

  /** One was paid by an early grant, and the other was set aside when the ledger died. */
  private static void assertEarmarksSettle(Cluster cluster) throws Exception {
    assertThat(Payroll.field(cluster.run("pay", "earmarked.receipts").expect(0), "status"))
        .containsExactly("already_spent", "executed");
    assertThat(cluster.paidIds())
        .filteredOn(id -> id.startsWith("early-"))
        .containsExactly("early-granted-0", "early-standing-0");
  }

  private static void assertOpenDemandIsAnswered(Cluster cluster) throws Exception {
    Web.until(
        "the demand that was open is answered unasked",
        () ->
            Web.get(cluster.url(Role.BOARD), "/v1/status", "").json().number("open_demands") == 0);
    assertThat(Payroll.field(cluster.run("demand", "demanded.receipts").expect(0), "status"))
        .containsExactly("answered");
  }

  /**
   * The banks are up again, so what waited or was in doubt ends as paid, and nothing else moves.
   */
  private static void assertPayoutsCarryOn(Cluster cluster) throws Exception {
    JsonValue feed = Json.parse(Files.readAllBytes(cluster.file("events.json")));
    List<String> owed = new ArrayList<>();
    for (String line : Files.readAllLines(cluster.file("payouts.results"))) {
      JsonValue frozen = Json.parse(line.getBytes(UTF_8));
      String id = frozen.text("id");
      String was = frozen.text("outcome");
      boolean unfinished = List.of("not_sent", "in_doubt").contains(was);
      if (unfinished) {
        Web.until(
            id + " is paid unasked, and the old cursor leads to its event",
            () -> events(cluster, "&after=" + feed.text("next")).contains(id + " paid"));
      }
      JsonValue now = fromLog(cluster, "/v1/payouts?id=" + id).json();
      assertThat(now.text("outcome")).as(id).isEqualTo(unfinished ? "paid" : was);
      assertThat(now.text("receipt")).as(id).isEqualTo(frozen.text("receipt"));
      if (!List.of("cancelled", "rejected").contains(was)) {
        owed.add(id);
      }
    }
    assertThat(events(cluster, "")).startsWith(eventsIn(feed).toArray(String[]::new));
    cluster.run("payout", "payouts.jsonl").expect(1);
    assertThat(cluster.paidIds())
        .filteredOn(id -> id.startsWith("out-"))
        .containsExactlyInAnyOrderElementsOf(owed);
  }

  /** Only the Raft logs of the lane and the shard held these payouts. */
  private static void assertRaftTailsAreApplied(Cluster cluster) throws Exception {
    List<JsonValue> tail = results(cluster, "tail.results");
    for (JsonValue frozen : tail) {
      awaitOutcome(cluster, frozen.text("id"), "paid");
      assertThat(payout(cluster, frozen.text("id")).text("receipt"))
          .isEqualTo(frozen.text("receipt"));
    }
    assertThat(cluster.paidIds())
        .filteredOn(id -> id.startsWith("tail-"))
        .containsExactlyInAnyOrderElementsOf(tail.stream().map(its -> its.text("id")).toList());
  }

  private static void assertEachStageCarriesOn(Cluster cluster) throws Exception {
    for (JsonValue frozen : results(cluster, "staged.results")) {
      String id = frozen.text("id");
      awaitOutcome(cluster, id, id.startsWith("staged-bulk") ? "paid" : frozen.text("outcome"));
      if (frozen.bool("needs_person")) {
        assertThat(payout(cluster, id).text("reason")).as(id).isEqualTo(frozen.text("reason"));
      }
    }
    // The hold that a release has been waiting for.
    String early =
        Files.readAllLines(cluster.file("staged.jsonl")).stream()
            .filter(line -> line.contains("staged-early-0"))
            .findFirst()
            .orElseThrow();
    Files.writeString(
        cluster.file("late.jsonl"),
        early
            .replace(",\"ref\":\"staged-late-0\"", "")
            .replace("staged-early-0", "staged-late-0")
            .replace("release", "hold"));
    cluster.run("payout", "late.jsonl").expect(0);
    awaitOutcome(cluster, "staged-early-0", "paid");
    assertThat(cluster.paidIds()).doesNotHaveDuplicates();
    assertThat(cluster.run("payout", "--id", "staged-unfetched-0", "--cancel").out())
        .contains("cancelled");
  }

  /** A replica takes a record that it cannot read for none, and so would not tell. */
  private static void assertMachineIsOnRecord(Cluster cluster) {
    Path record = cluster.node("log-0-0").files().root().resolve("data/log-0-0/tenure-held");
    assertThat(NoteFile.read(record, RebootProof.Held::decode)).isPresent();
  }

  /** The old system has meanwhile paid the shadow payout. Its port is two above the bank's. */
  private static void serveMirror(Cluster cluster, Shell env) throws IOException {
    Files.writeString(
        cluster.file("old.csv"),
        "shadow-0,w-1,pay,100,EUR,mirror-old,FROZEN8,paid\n",
        StandardOpenOption.APPEND);
    Path token = cluster.node("gateway-0").files().root().resolve("keys/mirror.token");
    var _ =
        env.start(
            List.of(
                "MIRROR_TOKEN=" + Files.readString(token).strip(),
                "python3",
                Cluster.ROOT.resolve("examples/python/mirror.py").toString(),
                "old.csv",
                "" + (cluster.node("bank").node().url().getPort() + 2)));
  }

  private static void assertShadowRunCarriesOn(Cluster cluster) throws Exception {
    assertThat(results(cluster, "imported.results"))
        .extracting(frozen -> payout(cluster, frozen.text("id")).text("outcome"))
        .containsExactly("paid", "rejected", "recorded");
    awaitOutcome(cluster, "shadow-0", "paid");
    Files.writeString(
        cluster.file("live.csv"),
        """
        id,worker,kind,amount_minor,currency,bank,account,ref,replaces
        old-paid,w-2,pay,1000,EUR,bank-3,FROZEN8,,
        live-reissue,w-2,pay,2000,EUR,bank-3,FROZEN8,,old-rejected
        live-held,w-2,pay,500,EUR,bank-3,FROZEN8,old-hold,
        """);
    assertThat(cluster.run("payout", "live.csv").expect(1).jsonLines())
        .extracting(line -> line.text(line.has("reason") ? "reason" : "outcome"))
        .containsExactly("id_conflict", "paid", "paid");
    assertThat(cluster.paidIds())
        .filteredOn(id -> id.matches("(old|shadow|live)-.*"))
        .containsExactlyInAnyOrder("live-reissue", "live-held");
    String link = Files.readAllLines(cluster.file("links.csv")).getLast().split("#", 2)[1];
    assertThat(cluster.run("statement", "--passbook", link).expect(0).out())
        .contains("Total paid outside Tallyway, on the platform's word: pay 11.00 EUR.");
  }

  private static void assertStopsHoldUntilLifted(Cluster cluster) throws Exception {
    assertThat(cluster.run("stop", "--list", "--json").expect(0).out())
        .isEqualTo(Files.readString(cluster.file("stops.json")));
    Files.write(
        cluster.file("stopped.jsonl"),
        List.of(
            Payroll.decision("stopped-account", "pay", "FROZEN10"),
            Payroll.decision("stopped-worker", "pay", "FROZEN9").replace("w-1", "w-stopped")));
    assertThat(Payroll.field(cluster.run("payout", "stopped.jsonl").expect(1), "reason"))
        .containsExactly("over_limit", "over_limit");
    assertThat(payout(cluster, "stopped-0").text("reason")).isEqualTo("over_limit");

    String stop = Json.parse(Files.readAllBytes(cluster.file("stop.json"))).text("id");
    cluster.run("unstop", stop).expect(0);
    cluster.run("payout", "--resume", "--id", "stopped-0", "--token-file=ann.token").expect(0);
    awaitOutcome(cluster, "stopped-0", "paid");
    assertThat(cluster.paidIds())
        .filteredOn(id -> id.startsWith("stopped-"))
        .containsExactly("stopped-0");
  }

  private static void assertSpareStandsUntilVoided(Cluster cluster, Shell.Running standby)
      throws Exception {
    assertThat(standby.process().isAlive()).as("the spare is held").isTrue();
    cluster.run("bond", "post", "--amount", "1").expect(0);
    assertThat(standby.await().expect(1).err()).contains("Standing by", "voided");
  }

  /** No guess leads from these capitals to the frozen staged-mixedCase-0. */
  private static void assertOldIdsGetTheirMarks(Cluster cluster) throws Exception {
    for (LocalNode log : cluster.nodes(Role.LOG)) {
      Web.until(
          "the old decisions are marked",
          () ->
              Web.metrics(log.node().url()).getOrDefault("tallyway_log_unmarked_slots", 1.0) == 0);
    }
    assertThat(cluster.run("payout", "--id", "STAGED-MIXEDCASE-0", "--cancel").expect(1).out())
        .contains("refused", "other capitals");
  }

  private static void assertOpenComplaintIsClosed(Cluster cluster) throws Exception {
    try (var network = new Network(cluster::trust)) {
      BoardApi board = BoardClient.overHttp(cluster.trust(), network.loop(), network.http());
      Web.until(
          "the complaint that was open is delivered on unasked",
          () ->
              board
                  .reach(0)
                  .join()
                  .filter(reach -> !reach.live().isEmpty() && reach.open().isEmpty())
                  .isPresent());
    }
  }

  private static List<JsonValue> results(Cluster cluster, String file) throws IOException {
    return Files.readAllLines(cluster.file(file)).stream()
        .map(line -> Json.parse(line.getBytes(UTF_8)))
        .toList();
  }

  private static JsonValue payout(Cluster cluster, String id) {
    return fromLog(cluster, "/v1/payouts?id=" + id).json();
  }

  private static void awaitOutcome(Cluster cluster, String id, String outcome) throws Exception {
    Web.until(id + " reads " + outcome, () -> payout(cluster, id).text("outcome").equals(outcome));
  }

  /** Ended batches, the audit feed, packed history and a statement's memory. */
  private static void assertRecordsStand(Cluster cluster) throws Exception {
    for (String batch : List.of("dropped", "approved")) {
      assertThat(cluster.run("batch", "show", batch, "--json").out())
          .isEqualTo(Files.readString(cluster.file(batch + ".batch")));
    }
    var json = new ObjectMapper();
    assertThat(json.readTree(fromLog(cluster, "/v1/audit-events").body()).get("events"))
        .containsAll(json.readTree(cluster.file("acts.json").toFile()).get("events"));
    cluster.run("prove", "packed.receipts").expect(0);
    String booked = Files.readString(cluster.file("booked.csv"));
    LocalDate day = LocalDate.parse(booked.lines().toList().getLast().substring(0, 10));
    Files.writeString(cluster.file("next.csv"), booked.replace("" + day, "" + day.plusDays(1)));
    assertThat(cluster.run("reconcile", "--bank", "bank-9", "next.csv").expect(1).out())
        .contains("repeated");
  }

  private static void assertRefusalsStand(Cluster cluster) throws Exception {
    List<String> taken = Files.readAllLines(cluster.file("taken.jsonl"));
    Files.write(
        cluster.file("again.jsonl"),
        List.of(
            taken.get(1).replace("release-0", "release-1"),
            taken.get(2).replace("reissue-0", "reissue-1"),
            Payroll.decision("guarded-barred-0", "pay", "FROZEN3")));
    assertThat(Payroll.field(cluster.run("payout", "again.jsonl").expect(1), "reason"))
        .containsExactly("over_ref", "already_replaced", "invalid");
    String revoked = Files.readString(cluster.file("revoked.token")).strip();
    assertThat(Web.get(cluster.url(Role.LOG), "/v1/limits", revoked).status()).isEqualTo(401);
  }

  /** One payout is frozen, one is over a limit, and two are in an open batch. */
  private static void assertBrakesHoldUntilLifted(Cluster cluster) throws Exception {
    assertThat(Payroll.field(cluster.run("payout", "held-back.jsonl"), "outcome"))
        .containsExactly("not_sent", "not_sent", "not_sent", "not_sent");
    assertThat(fromLog(cluster, "/v1/limits").body()).contains("\"per_payout_minor\":1000000,");

    String freeze = Json.parse(Files.readAllBytes(cluster.file("freeze.json"))).text("id");
    for (String order :
        List.of(
            "unfreeze " + freeze,
            "payout --resume --id guarded-large-0",
            "batch approve week-1 --count 2 --total EUR=2.01")) {
      cluster.run((order + " --token-file ann.token").split(" ")).expect(0);
    }
    Web.until("all four are paid", () -> guardedPayments(cluster).size() >= 9);
    assertThat(guardedPayments(cluster)).hasSize(9).doesNotHaveDuplicates();
  }

  private static List<String> guardedPayments(Cluster cluster) {
    return cluster.paidIds().stream().filter(id -> id.startsWith("guarded-")).toList();
  }

  private static List<String> events(Cluster cluster, String options) {
    Web.Reply page = fromLog(cluster, "/v1/events?wait_ms=0" + options);
    return page.status() == 200 ? eventsIn(page.json()) : List.of();
  }

  private static List<String> eventsIn(JsonValue page) {
    return page.list("events", event -> event.text("id") + " " + event.text("outcome"));
  }

  private static Web.Reply fromLog(Cluster cluster, String path) {
    return Web.get(cluster.url(Role.LOG), path, cluster.token(Token.LOG));
  }

  /** Taking newer data for damage would throw it away. */
  @ParameterizedTest
  @Timeout(value = 2, unit = TimeUnit.MINUTES)
  @CsvSource({
    "board-0, state/board",
    "log-0-0, state/archive/index",
    "log-0-0, state/ids",
    "ledger-0-0, state/claims",
    "watch-0, lane-0/index"
  })
  void aNodeStopsAtAStoreOfANewerVersionAndLeavesItAlone(String name, String store)
      throws Exception {
    try (var cluster = Cluster.thaw(Frozen.packs().getLast())) {
      Path directory =
          cluster.node(name).files().root().resolve("data").resolve(name).resolve(store);
      assertThat(raiseVersions(directory)).isPositive();

      Shell.Output output = cluster.run("node", name);

      assertThat(output.code()).isNotZero();
      assertThat(output.out() + output.err()).contains("format version 2");
      assertThat(raiseVersions(directory)).as("values rewritten in this build's version").isZero();
    }
  }

  private static int raiseVersions(Path directory) {
    var raised = new Batch();
    try (KeyValue store = RocksKeyValue.open(directory)) {
      store.scan(
          new byte[1],
          new byte[] {-1, -1, -1},
          (key, value) -> {
            if (value.length > 0 && value[0] == Wire.VERSION) {
              value[0]++;
              raised.put(key, value);
            }
            return true;
          });
      store.write(raised);
    }
    return raised.changes().size();
  }
}
