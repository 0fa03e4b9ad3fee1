package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shell;

/** The one-call API, as an engine and an operator use it. */
@SuppressWarnings("NullAway.Init")
@Tag("long")
class PayoutsTest {
  private static Cluster cluster;

  @BeforeAll
  static void up() throws Exception {
    cluster = Cluster.up("--gateways", "2", "--lanes", "2");
  }

  @AfterAll
  static void down() {
    cluster.close();
  }

  @Test
  void aFileIsPaidOnceHoweverOftenItIsRunAndTheFeedHasEachOutcome() throws Exception {
    List<String> ids = Payroll.ids("file", 40);
    List<String> lines =
        new ArrayList<>(ids.stream().map(id -> Payroll.decision(id, "pay", "A1")).toList());
    lines.add(Payroll.decision("file-hold", "hold", "A1"));
    Path file = Files.write(cluster.file("week.jsonl"), lines);

    for (int run = 0; run < 2; run++) {
      assertThat(Payroll.field(cluster.run("payout", file.toString()).expect(0), "status"))
          .hasSize(41)
          .containsOnly("executed");
    }
    assertThat(cluster.paidIds()).containsOnlyOnceElementsOf(ids).containsOnlyOnce("file-hold");
    Web.until("the feed has them all", () -> fed("paid").containsAll(ids));
    assertThat(cluster.run("payout", "--id", "file-7").expect(0).json().text("outcome"))
        .isEqualTo("paid");
    assertThat(get("/v1/payouts?id=never-sent").status()).isEqualTo(404);
  }

  @Test
  void linkedRowsOfATableKeepTheirOrderOverBothLanes() throws Exception {
    var table = new StringBuilder("id,worker,kind,amount,currency,bank,account,ref\n");
    for (int worker = 0; worker < 40; worker++) {
      table.append(
          """
          order-wage-#,w-#,pay,100.00,EUR,bank-3,ORDER#,
          order-hold-#,w-#,hold,100.00,EUR,bank-3,ORDER#,order-wage-#
          order-free-#,w-#,release,100.00,EUR,bank-3,ORDER#,order-hold-#
          order-again-#,w-#,hold,60.00,EUR,bank-3,ORDER#,order-wage-#
          """
              .replace("#", "" + worker));
    }
    Path file = Files.writeString(cluster.file("linked.csv"), table);

    Shell.Output results = cluster.run("payout", file.toString());

    // A worker's last hold waits for two audits, which may outlast the command.
    List<String> ids = Payroll.field(results, "id");
    List<String> statuses = Payroll.field(results, "status");
    assertThat(statuses).hasSize(160).isSubsetOf("executed", "pending");
    assertThat(ids)
        .filteredOn(id -> statuses.get(ids.indexOf(id)).equals("pending"))
        .allMatch(id -> id.startsWith("order-again-"));
    Web.until("every row is executed", () -> cluster.paidIds().containsAll(ids));
  }

  @Test
  void anEngineMayDeclineItsReceiptsAndLookThemUpLater() {
    JsonValue result = payOut("declined", "DECLINED1", ", \"receipts\": false").getFirst();

    assertThat(result.text("status")).isEqualTo("executed");
    assertThat(result.has("receipt")).isFalse();
    JsonValue found = get("/v1/payouts?id=declined").json();
    assertThat(found.number("slot")).isEqualTo(result.number("slot"));
    assertThat(Receipt.parse(found.text("receipt")).open().id()).isEqualTo("declined");
  }

  @Test
  void aFileMayDeclineItsReceiptsUnlessItIsForABatch() throws Exception {
    List<String> ids = Payroll.ids("bare", 20);
    String file =
        Files.write(
                cluster.file("bare.jsonl"),
                ids.stream().map(id -> Payroll.decision(id, "pay", "A1")).toList())
            .toString();

    cluster.run("payout", file, "--no-receipts", "--batch", "week").expect(2);
    Shell.Output paid = cluster.run("payout", file, "--no-receipts").expect(0);

    assertThat(Payroll.field(paid, "status")).hasSize(20).containsOnly("executed");
    assertThat(paid.out()).doesNotContain("\"receipt\"");
    assertThat(cluster.paidIds()).containsOnlyOnceElementsOf(ids);
  }

  @Test
  void singleRequestsThatComeTogetherEachGetTheirOwnAnswer() throws InterruptedException {
    List<String> ids = Payroll.ids("together", 100);
    try (var loops = new EventLoops();
        var http =
            HttpClient.open(loops.newLoop("engine"), HttpClient.Settings.DEFAULT.multiplexed())) {
      List<CompletableFuture<HttpResult>> answers =
          ids.stream()
              .map(id -> "{\"decisions\": [" + Payroll.decision(id, "pay", "A1") + "]}")
              .map(
                  body ->
                      Request.post(
                          cluster.url(Role.LOG),
                          "/v1/payouts",
                          body.getBytes(UTF_8),
                          Duration.ofSeconds(30)))
              .map(request -> http.send(request.withToken(cluster.token(Token.LOG))))
              .toList();

      assertThat(
              answers.stream()
                  .map(answer -> ((HttpResult.Answered) answer.join()).response().body())
                  .map(body -> Json.parse(body).get("results").list().getFirst())
                  .map(result -> Receipt.parse(result.text("receipt")).open().id()))
          .containsExactlyElementsOf(ids);
    }
    Web.until("all are paid", () -> cluster.paidIds().containsAll(ids));
    assertThat(cluster.paidIds()).containsOnlyOnceElementsOf(ids);
  }

  @Test
  void aPaymentThatComesBackIsInTheFeedAndInTheAnswerToARepeat() throws Exception {
    String reference = payOut("back", "BACK1", "").getFirst().text("reference");
    Web.until("the feed has it as paid", () -> fed("paid").contains("back"));

    cluster.run("returned", reference).expect(0);

    Web.until("the feed has it as returned", () -> fed("returned").contains("back"));
    JsonValue again = payOut("back", "BACK1", "").getFirst();
    assertThat(again.text("outcome")).isEqualTo("returned");
    assertThat(again.text("status")).isEqualTo("returned");
    assertThat(again.bool("spendable")).isFalse();
    Path file =
        Files.writeString(cluster.file("back.jsonl"), Payroll.decision("back", "pay", "BACK1"));
    assertThat(cluster.run("payout", file.toString()).expect(1).err()).contains("1 returned");

    cluster.run("returned", reference, "--undo").expect(0);
    cluster.run("returned", reference).expect(0);
    Web.until("the feed has both", () -> Collections.frequency(fed("returned"), "back") == 2);
    assertThat(Collections.frequency(fed("paid"), "back")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/payouts?outcome=not_sent&worker=anna",
        "/v1/payouts?outcome=not_sent&outcome=in_doubt",
        "/v1/payouts?outcome=not_sent&bank=mistyped",
        "/v1/payouts?id=file-7&outcome=not_sent",
        "/v1/events?wait_ms=0&bank=bank-3",
        "/v1/events?wait_ms=0&lane=31",
        "/v1/events?wait_ms=0&limit=0",
        "/v1/events?wait_ms=0&after=99999999.99999999"
      })
  void aFilterOrCursorThatWouldBeIgnoredIsRefused(String path) throws Exception {
    Web.until("it is answered", () -> get(path).status() != 503);
    assertThat(get(path).status()).isEqualTo(400);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{}",
        "{\"ids\": [1]}",
        "{\"bank\": \"mistyped\"}",
        "{\"bank\": \"bank-3\"}",
        "{\"ids\": [], \"bank\": \"bank-3\"}",
        "{\"bank\": \"bank-3\", \"worker\": \"anna\"}"
      })
  void anUnclearRequestToResumeIsRefused(String body) {
    assertThat(
            Web.post(cluster.url(Role.LOG), "/v1/payouts/resume", cluster.token(Token.LOG), body)
                .status())
        .isEqualTo(400);
  }

  @Test
  void aClawBackFollowsItsPaymentThroughEitherPairOfCommands() throws Exception {
    String table =
        """
        id,worker,kind,amount,currency,bank,account,ref
        #-claw,w-1,clawback,2,EUR,bank-11,REF1,#-pay
        #-pay,w-1,pay,5,EUR,bank-11,REF1,
        """;
    String two = Files.writeString(cluster.file("two.csv"), table.replace("#", "two")).toString();
    Shell.Output first = cluster.run("decide", two).expect(3);
    assertThat(Payroll.field(first, "status")).containsExactly("retry", "issued");
    cluster.run("pay", Files.writeString(cluster.file("two.jsonl"), first.out()).toString());
    cluster.payroll().pay(cluster.run("decide", two).expect(0));

    List<String> lines = table.replace("#", "one").lines().toList();
    Path claw = Files.write(cluster.file("claw.csv"), lines.subList(0, 2));
    Shell.Output pending = cluster.run("payout", claw.toString()).expect(3);
    assertThat(Payroll.field(pending, "status")).containsExactly("pending");
    cluster
        .run("pay", Files.writeString(cluster.file("early.jsonl"), pending.out()).toString())
        .expect(1);
    cluster.run("payout", Files.write(cluster.file("one.csv"), lines).toString());
    Web.until("the log has sent it", () -> fed("paid").contains("one-claw"));
    assertThat(cluster.paidIds()).containsSubsequence("two-pay", "two-claw", "one-pay", "one-claw");
  }

  @Test
  void aStatementWithNoAccountsShowsAPartThatCameBackAndMissesNoHold() throws Exception {
    Path file =
        Files.writeString(
            cluster.file("part.csv"),
            """
            id,worker,kind,amount,currency,bank,account
            part,w-1,pay,125.50,EUR,bank-12,PART1
            part-hold,w-2,hold,5,EUR,bank-12,PART2
            """);
    String reference =
        Payroll.field(cluster.run("payout", file.toString()).expect(0), "reference").getFirst();
    Path statement =
        Files.writeString(
            cluster.file("statement.csv"),
            "Type,Amount (EUR),Group\ntransfer,-125.50,#\ntransfer_refund,5.00,#\n"
                .replace("#", reference));

    assertThat(cluster.run("reconcile", "--bank", "bank-12", statement.toString()).expect(3).err())
        .contains("a guess", "tallyway profile --bank bank-12");
    cluster.run("profile", "--bank", "bank-12", statement.toString(), "--confirm").expect(0);
    String findings =
        cluster.run("reconcile", "--bank", "bank-12", statement.toString()).expect(1).out();

    assertThat(findings).contains(reference + " --part 500 --of 12550").doesNotContain("missing");
    assertThat(cluster.run("returned", reference, "--part", "500", "--of", "500").expect(2).err())
        .contains("12550");
    assertThat(cluster.run("payout", "--id", "part").expect(0).json().has("returned_minor"))
        .isFalse();

    Path coded =
        Files.writeString(
            cluster.file("statement.xml"),
            """
            <Document><BkToCstmrStmt><Stmt><Ntry><Amt Ccy="EUR">5.00</Amt><CdtDbtInd>CRDT</CdtDbtInd>
            <NtryDtls><TxDtls><Refs><EndToEndId>#</EndToEndId></Refs><RtrInf><Rsn><Cd>AC04</Cd></Rsn></RtrInf>
            </TxDtls></NtryDtls></Ntry></Stmt></BkToCstmrStmt></Document>
            """
                .replace("#", reference));
    assertThat(cluster.run("reconcile", "--bank", "bank-12", coded.toString()).expect(1).err())
        .contains("not recorded", "--record");
    assertThat(cluster.run("payout", "--id", "part").expect(0).json().has("returned_minor"))
        .isFalse();
    findings =
        cluster.run("reconcile", "--bank", "bank-12", coded.toString(), "--record").expect(1).out();

    assertThat(findings).contains("5.00 EUR of 125.50 EUR came back").doesNotContain("missing");
    JsonValue payout = cluster.run("payout", "--id", "part").expect(0).json();
    assertThat(payout.text("outcome")).isEqualTo("paid");
    assertThat(payout.number("returned_minor")).isEqualTo(500);
  }

  @Test
  void aPaidRowThatWasSavedWithOtherLineEndingsSaysThatItsIdWasPaid() throws Exception {
    String table =
        "id,worker,kind,amount,currency,bank,account,reason\nresaved,w,pay,1,EUR,bank-0,A1,\"a\nb\"\n";
    Path file = Files.writeString(cluster.file("resaved.csv"), table);
    JsonValue paid = cluster.run("payout", file.toString()).expect(0).json();
    Files.writeString(file, table.replace("\n", "\r\n"));

    JsonValue again = cluster.run("payout", file.toString()).expect(1).json();

    assertThat(again.text("reason")).isEqualTo("id_conflict");
    assertThat(again.text("outcome")).isEqualTo("paid");
    assertThat(again.text("reference")).isEqualTo(paid.text("reference"));
    assertThat(again.has("receipt")).isFalse();
  }

  @Test
  void aRejectionCarriesTheGatewaysRefusal() {
    JsonValue result = payOut("closed", "CLOSED1", "").getFirst();
    assertThat(result.text("reason")).isEqualTo("bank_rejected");
    assertThat(result.bool("spendable")).isFalse();
    assertThat(result.text("bank_code")).isEqualTo("AC04");
    assertThat(get("/v1/payouts?id=closed").json().text("bank_code")).isEqualTo("AC04");
  }

  @Test
  void aDecisionIsListedAsUnpaidAndIsNotPaidUntilThatIsAsked() throws Exception {
    String receipt =
        cluster
            .payroll()
            .decideLines(List.of(Payroll.decision("late", "pay", "A2")))
            .json()
            .text("receipt");
    Web.until(
        "it is listed",
        () -> get("/v1/payouts?outcome=not_sent&older_than_s=4").body().contains(receipt));
    assertThat(cluster.paidIds()).doesNotContain("late");

    assertThat(payOut("late", "A2", "").getFirst().text("receipt")).isEqualTo(receipt);
    assertThat(cluster.paidIds()).containsOnlyOnce("late");
    assertThat(cluster.run("payout", "--unpaid", "0").expect(0).out()).doesNotContain(receipt);
  }

  @Test
  void payoutsThatWaitForABankOutliveEveryLogNodeAndOneCanBeCancelled() throws Exception {
    List<String> ids = Payroll.ids("outage", 30);
    cluster.setBank("down");
    try {
      for (String id : ids) {
        assertThat(payOut(id, "A3", ", \"wait_ms\": 0").getFirst().text("status"))
            .isEqualTo("pending");
      }
      Web.until(
          "one is cancelled",
          () ->
              Web.post(
                      cluster.url(Role.LOG),
                      "/v1/cancellations",
                      cluster.token(Token.LOG),
                      "{\"ids\": [\"outage-0\"]}")
                  .body()
                  .contains("\"cancelled\""));
      for (LocalNode log : cluster.nodes(Role.LOG)) {
        cluster.kill(log);
        cluster.start(log);
      }
    } finally {
      cluster.setBank("up");
    }
    List<String> owed = ids.subList(1, ids.size());
    Web.until(
        "all are paid",
        () -> fed("paid").containsAll(owed) && fed("cancelled").contains("outage-0"));
    assertThat(cluster.paidIds()).containsOnlyOnceElementsOf(owed).doesNotContain("outage-0");
  }

  @Test
  void anIdThatWasCancelledWhileAbsentStaysBarredWhenEachReplicaLosesItsDiskInTurn()
      throws Exception {
    List<JsonValue> results =
        Web.post(
                cluster.url(Role.LOG),
                "/v1/cancellations",
                cluster.token(Token.LOG),
                "{\"ids\": [\"absent\", \"\"]}")
            .json()
            .get("results")
            .list();
    assertThat(results)
        .extracting(each -> each.text("status"))
        .containsExactly("barred", "refused");
    assertThat(results.getFirst().has("spendable")).isFalse();
    assertThat(cluster.run("payout", "--id", "absent", "--cancel").expect(1).json().text("status"))
        .isEqualTo("barred");
    int lane = cluster.trust().genesis().laneOf(Decision.hashOfId("absent"));
    for (LocalNode log : cluster.nodes(Role.LOG)) {
      if (log.node().name().startsWith("log-" + lane)) {
        cluster.stop(log);
        FileTrees.delete(NodeConfig.load(log.files(), log.node().name()).dataDir());
        cluster.start(log);
      }
    }

    Path late = cluster.file("late.jsonl");
    Files.writeString(late, Payroll.decision("absent", "pay", "A4"));
    assertThat(cluster.run("payout", late.toString()).expect(1).json().text("detail"))
        .contains("barred");
    assertThat(cluster.paidIds()).doesNotContain("absent");
  }

  private static List<JsonValue> payOut(String id, String account, String options) {
    String body = "{\"decisions\": [" + Payroll.decision(id, "pay", account) + "]" + options + "}";
    return Web.post(cluster.url(Role.LOG), "/v1/payouts", cluster.token(Token.LOG), body)
        .json()
        .get("results")
        .list();
  }

  private static List<String> fed(String outcome) {
    Web.Reply feed = get("/v1/events?wait_ms=0");
    return feed.status() != 200
        ? List.of()
        : feed.json().list("events", PayoutEvent::read).stream()
            .filter(event -> event.outcome().code().equals(outcome))
            .map(PayoutEvent::id)
            .toList();
  }

  private static Web.Reply get(String path) {
    return Web.get(cluster.url(Role.LOG), path, cluster.token(Token.LOG));
  }
}
