package org.tallyway.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.brakes.HourUsed;
import org.tallyway.client.brakes.Stop;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Origin;
import org.tallyway.log.clearing.ClearingCommand;
import org.tallyway.log.clearing.Stops;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Settings;

/** One worker or account is stopped, and everyone else is paid. */
class StopsTest {
  private static final String OPERATOR = "from-the-file";
  private static final String THIEF = "{'worker': 'thief', 'reason': 'stolen'}";
  private static final Origin ENGINE = new Origin("engine", "");

  private Rig rig = new Rig(1, 2);
  private RigHttp http = new RigHttp(rig);
  private RigEngine engine = new RigEngine(rig, rig.node(1));

  @Test
  void aStoppedWorkersPayoutsWaitForAPersonInEveryLaneAndSpendNoneOfTheHour() {
    engine.setLimits(LimitsTest.limits("EUR", -1, 4000));
    ok("POST", Stop.PATH, THIEF);

    assertThat(engine.send(ENGINE, payments("thief", 60))).allMatch(RigEngine::isWithheld);
    engine.send(ENGINE, payments("honest", 10));

    assertThat(rig.gateway.paidSlots).hasSize(10);
    assertThat(engine.needingPerson())
        .hasSize(60)
        .allMatch(payout -> payout.remarks().equals(Remarks.waiting(WaitReason.OVER_LIMIT)))
        .extracting(Payout::lane)
        .contains(0, 1);
    assertThat(ok("GET", "/v1/limits", "").list(HourUsed.FIELD, HourUsed::read))
        .singleElement()
        .matches(used -> used.minor() >= 1000 && used.minor() < 2000);
  }

  @Test
  void theLimitsShowWhatTheLastHourUsedAndMayBeSentBackAsTheyCame() {
    withOneLane();
    engine.setLimits(LimitsTest.limits("EUR", -1, 4000));
    engine.send(payments("honest", 7));

    Response shown = call("GET", "/v1/limits", OPERATOR, "");

    assertThat(Json.parse(shown.body()).list(HourUsed.FIELD, HourUsed::read))
        .containsExactly(new HourUsed(Rig.BANK, "EUR", 700));
    ok("PUT", "/v1/limits", new String(shown.body(), UTF_8));
  }

  @Test
  void anAccountIsStoppedHoweverItIsSpeltAndGivesNoReceiptButItsHoldsGoOn() {
    ok("POST", Stop.PATH, "{'account': 'a-7 ', 'reason': 'stolen'}");

    assertThat(rig.decide(decision("pay", "any", Kind.PAY, "A7"))).matches(RigEngine::isWithheld);
    assertThat(rig.decide(decision("hold", "any", Kind.HOLD, "A7")))
        .isInstanceOf(DecisionResult.Issued.class);
    assertThat(rig.decide(decision("other", "any", Kind.PAY, "A70")))
        .isInstanceOf(DecisionResult.Issued.class);
  }

  @Test
  void nothingIsResumedWhileTheStopStandsAndLiftingLetsNothingGo() {
    String id = ok("POST", Stop.PATH, THIEF).text("id");
    engine.send(ENGINE, payments("thief", 3));
    String resume = "{'ids': ['thief-0']}";

    assertThat(call("POST", "/v1/payouts/resume", OPERATOR, resume).status()).isEqualTo(409);
    ok("DELETE", Stop.PATH + "/" + id, "");
    ok("DELETE", Stop.PATH + "/" + id, "");
    rig.run(10);
    assertThat(rig.gateway.paidSlots).isEmpty();

    ok("POST", "/v1/payouts/resume", resume);
    ok("POST", "/v1/cancellations", "{'ids': ['thief-1']}");
    assertThat(engine.pay(decision("later", "thief", Kind.PAY, "A1")).isExecuted()).isTrue();
    rig.run(3);
    assertThat(rig.gateway.paidSlots).hasSize(2);
    assertThat(engine.needingPerson()).extracting(Payout::id).containsExactly("thief-2");
    assertThat(standing()).isEmpty();
  }

  @Test
  void aStopCatchesABatchThatWasLoggedBeforeItAndCountsInItsTotals() {
    engine.send(new Origin("engine", "week"), payments("thief", 5));
    ok("POST", Stop.PATH, THIEF);
    engine.send(new Origin("engine", "week"), payments("honest", 20));
    engine.send(new Origin("engine", "week"), List.of(decision("more", "thief", Kind.PAY, "A1")));

    assertThat(engine.approve("week", 26).overLimit()).isEqualTo(6);
    assertThat(rig.gateway.paidSlots).hasSize(20);
  }

  @Test
  void aStopThatOvertakesAnApprovedBatchsRowsCatchesThem() {
    withOneLane();
    engine.send(new Origin("engine", "week"), payments("thief", 5));
    stopTheThiefJustBefore(command -> command instanceof Command.Clear(ClearingCommand.Release _));

    engine.approve("week", 5);
    rig.run(5);

    assertThat(engine.show("week").overLimit()).isEqualTo(5);
    assertThat(rig.gateway.paidSlots).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStopCatchesWhatWaitsForItsBankUntilAPersonResumesIt(boolean inBatch) {
    rig.gateway.bankDown = true;
    Origin origin = inBatch ? new Origin("engine", "week") : ENGINE;
    engine.send(origin, payments("thief", 5));
    engine.send(origin, payments("honest", 20));
    if (inBatch) {
      engine.approve("week", 25);
    }
    rig.run(10);

    String id = ok("POST", Stop.PATH, THIEF).text("id");
    rig.gateway.bankDown = false;
    rig.run(30);

    assertThat(rig.gateway.paidSlots).hasSize(20);
    assertThat(engine.needingPerson())
        .hasSize(5)
        .allMatch(payout -> payout.remarks().equals(Remarks.waiting(WaitReason.OVER_LIMIT)));
    String resume = "{'ids': ['thief-0']}";
    assertThat(call("POST", "/v1/payouts/resume", OPERATOR, resume).status()).isEqualTo(409);
    ok("DELETE", Stop.PATH + "/" + id, "");
    engine.send(origin, payments("thief", 5));
    rig.run(10);
    assertThat(rig.gateway.paidSlots).hasSize(20);

    ok("POST", "/v1/payouts/resume", resume);
    ok("POST", "/v1/cancellations", "{'ids': ['thief-1']}");
    rig.run(10);
    assertThat(rig.gateway.paidSlots).hasSize(21);
    assertThat(engine.needingPerson()).hasSize(3);
  }

  @Test
  void aRepeatSendsNothingThatWasLoggedBeforeTheStop() {
    List<Decision> both = payments("thief", 2);
    assertThat(rig.decide(both.getFirst())).isInstanceOf(DecisionResult.Issued.class);
    rig.gateway.bankDown = true;
    engine.send(ENGINE, List.of(both.getLast()));
    rig.run(10);

    ok("POST", Stop.PATH, THIEF);
    rig.gateway.bankDown = false;
    engine.send(ENGINE, both);
    rig.run(60);

    assertThat(rig.gateway.paidSlots).isEmpty();
    assertThat(engine.needingPerson()).hasSize(2);
  }

  @Test
  void aPayoutThatIsOvertakenByTheFirstStopIsJudgedByIt() {
    withOneLane();
    rig.run(2);
    stopTheThiefJustBefore(Command.IssueTracked.class::isInstance);

    assertThat(engine.send(payments("thief", 1))).allMatch(RigEngine::isWithheld);
  }

  @Test
  void aPayoutThatWaitsForAWindowIsJudgedByAStopThatComesMeanwhile() {
    withOneLane();
    ok("POST", Stop.PATH, "{'worker': 'another', 'reason': 'x'}");
    rig.board.running = false;
    rig.run(40);
    var answer =
        http.begin(rig.node(0), "POST", "/v1/payouts", OPERATOR, bodyOf(payments("thief", 1)));
    rig.run(1);
    assertThat(answer).isNotDone();

    submit(stopOfTheThief());
    rig.board.running = true;
    rig.run(12);

    assertThat(engine.needingPerson()).hasSize(1);
    assertThat(rig.gateway.paidSlots).isEmpty();
  }

  @Test
  void aStopOutlastsAChangeOfLeaderARotatedKeyAndAddedLanes() {
    withOneLane();
    ok("POST", Stop.PATH, THIEF);
    rig.replaceLeader(0);
    rig.rotateKey();
    rig.startLanes(3);
    rig.board.addLanes(3);

    for (Decision payment : payments("thief", 60)) {
      assertThat(rig.decide(payment)).isNotInstanceOf(DecisionResult.Issued.class);
      rig.run(0.1);
    }

    assertThat(engine.needingPerson()).extracting(Payout::lane).contains(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStopOutlastsARestoreFromBeforeIt(boolean orderedInPause) {
    withOneLane();
    var backups = new Backups(rig);
    rig.decide(Rig.decision("first"));
    List<RigNode> old = backups.take();
    if (orderedInPause) {
      rig.pause();
    }
    ok("POST", Stop.PATH, THIEF);
    rig.pause();
    // The watch copies the last window.
    rig.run(3);

    backups.restore(old);
    rig.run(30);
    ok("POST", "/v1/resume", "");
    rig.run(5);

    assertThat(standing()).hasSize(1);
    assertThat(rig.decide(payments("thief", 1).getFirst())).matches(RigEngine::isWithheld);
  }

  @Test
  void aStopEndsAtItsTimeAndALongerOneOfTheSameWorkerStays() {
    long now = ok("POST", Stop.PATH, "{'worker': 'other', 'reason': 'x'}").number("at_ms");
    String until = "{'worker': 'thief', 'reason': 'x', 'expires_at_ms': %d}";
    ok("POST", Stop.PATH, until.formatted(now + 40_000));
    ok("POST", Stop.PATH, until.formatted(now + 10_000));
    List<Decision> payments = payments("thief", 2);

    rig.run(20);
    assertThat(rig.decide(payments.get(0))).matches(RigEngine::isWithheld);
    rig.run(25);
    assertThat(rig.decide(payments.get(1))).isInstanceOf(DecisionResult.Issued.class);
    assertThat(standing()).extracting(stop -> stop.subject().name()).containsExactly("other");
  }

  @Test
  void stoppingNeedsFreezeLiftingNeedsApproveAndBothAreInTheAuditFeed() {
    String guard = token("guard", "freeze");
    String ana = token("ana", "approve");

    assertThat(call("POST", Stop.PATH, ana, THIEF).status()).isEqualTo(403);
    String path =
        Stop.PATH + "/" + Json.parse(call("POST", Stop.PATH, guard, THIEF).body()).text("id");
    assertThat(call("GET", Stop.PATH, token("engine", "pay"), "").status()).isEqualTo(403);
    assertThat(call("DELETE", path, guard, "").status()).isEqualTo(403);
    assertThat(call("DELETE", path + "0", ana, "").status()).isEqualTo(404);
    assertThat(call("DELETE", path, ana, "").status()).isEqualTo(200);

    rig.run(3);
    assertThat(ok("GET", "/v1/audit-events", "").get("events").list())
        .filteredOn(act -> act.text("action").endsWith("stop"))
        .map(act -> act.text("caller") + " " + act.text("action") + " " + act.text("worker"))
        .containsExactlyInAnyOrder("guard stop thief", "ana unstop thief");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'reason': 'x'}",
        "{'worker': 'a'}",
        "{'worker': 'a', 'account': 'b', 'reason': 'x'}",
        "{'worker': '', 'reason': 'x'}",
        "{'worker': 'a\\n', 'reason': 'x'}",
        "{'worker': 7, 'reason': 'x'}",
        "{'account': ' - ', 'reason': 'x'}",
        "{'account': 'IBAN NL91ABNA0417164300', 'reason': 'x'}",
        "{'account': 'iban: nl91 abna 0417 1643 00', 'reason': 'x'}",
        "{'account': 'NL91ABNA0417164301', 'reason': 'x'}",
        "{'account': 'nl91abna0417164301', 'reason': 'x'}",
        "{'account': 'NL91 **** **** **43 00', 'reason': 'x'}",
        "{'account': '•••• 4300', 'reason': 'x'}",
        "{'account': 'maria@example.com', 'reason': 'x'}",
        "{'worker': ' ', 'reason': 'x'}",
        "{'account': 'NL91-ABNA-0417-1643-0', 'reason': 'x'}",
        "{'worker': 'a', 'reason': 'x', 'expires_at_ms': 1800}",
        "{'worker': 'a', 'reason': 'x', 'bank': 'b'}"
      })
  void anOrderThatCouldStopNobodyIsRefused(String order) {
    assertThat(call("POST", Stop.PATH, OPERATOR, order).status()).isEqualTo(400);
    assertThat(standing()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "NL91-ABNA-0417-1643-00",
        "nl91 abna 0417 1643 00",
        "nl91abna0417164300",
        "de12maria.fischer@example.com",
        "de12ab34-0c1d-4e2f-8a3b-5c6d7e8f9a0b "
      })
  void aSoundIbanOrATokenThatBeginsLikeOneCanBeStopped(String account) {
    takeAccountsOfTheForm("[A-Z0-9]+|[a-z0-9.@-]+");
    ok("POST", Stop.PATH, "{'account': '%s', 'reason': 'x'}".formatted(account));

    assertThat(standing()).extracting(Stop::subject).containsExactly(Stop.Subject.account(account));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Thief", "thief ", " THIEF", "thief\u00a0", "\u200bthief", "thíef"})
  void aWorkerIsStoppedAsPeoplePasteTheName(String typed) {
    ok("POST", Stop.PATH, "{'worker': '%s', 'reason': 'x'}".formatted(typed));

    assertThat(rig.decide(payments("thief", 1).getFirst())).matches(RigEngine::isWithheld);
    assertThat(rig.decide(payments("thief2", 1).getFirst()))
        .isInstanceOf(DecisionResult.Issued.class);
  }

  @Test
  void anAccountIsStoppedByItsNumberWithoutItsBanksCode() {
    takeAccountsOfTheForm("([0-9]{9}/)?[0-9]{4,17}");
    ok("POST", Stop.PATH, "{'account': '5550002222', 'reason': 'x'}");

    assertThat(rig.decide(decision("a", "any", Kind.PAY, "123456780/5550002222")))
        .matches(RigEngine::isWithheld);
    assertThat(rig.decide(decision("b", "any", Kind.PAY, "123456780/15550002222")))
        .isInstanceOf(DecisionResult.Issued.class);
  }

  @Test
  void oneFastClockOfTwoEndsNoStopAndNoToken() {
    withOneLane();
    long until = RigNode.FOUNDED.plusSeconds(3600).toEpochMilli();
    ok(
        "POST",
        Stop.PATH,
        "{'worker': 'thief', 'reason': 'x', 'expires_at_ms': %d}".formatted(until));
    String token =
        ok(
                "POST",
                "/v1/tokens",
                "{'name': 'ana', 'scopes': ['read'], 'expires_at_ms': %d}".formatted(until))
            .text("token");
    rig.node(2).crash();
    rig.node(1).crash();
    rig.node(1).wallClockError = Duration.ofHours(2);
    rig.node(1).restart();
    rig.run(1);
    rig.node(1).lead();
    rig.run(5);

    assertThat(standing()).hasSize(1);
    assertThat(rig.decide(payments("thief", 1).getFirst())).matches(RigEngine::isWithheld);
    assertThat(call("GET", Stop.PATH, token, "").status()).isEqualTo(503);
  }

  @Test
  void aLaneThatIsCutOffMakesTheAnswerUnknownAndNoCommandShowsWhoIsStopped() {
    var seen = new StringBuilder();
    rig.commands =
        command -> {
          seen.append(new String(command, UTF_8));
          return command;
        };
    ok("POST", Stop.PATH, THIEF);
    assertThat(seen).contains("stop/").doesNotContain("thief", "stolen");

    rig.node(3).leaveLaneWithoutLeader();

    assertThat(call("POST", Stop.PATH, OPERATOR, THIEF).status()).isEqualTo(503);
  }

  @Test
  void aCrowdOfOrdersSharesTheExchangesOfSettings() {
    long lone = messagesToStop("lone", 1);

    long crowd = messagesToStop("crowd", 200);

    assertThat(standing()).hasSize(201);
    assertThat(crowd / 200).as("messages for each order").isLessThan(lone / 3);
  }

  /** Less those that the nodes send when idle for as long. */
  private long messagesToStop(String name, int workers) {
    var messages = new AtomicLong();
    rig.run(3);
    rig.network.setReachable((_, _) -> messages.incrementAndGet() > 0);
    var answers = new ArrayList<CompletableFuture<Response>>();
    for (int i = 0; i < workers; i++) {
      String order = "{'worker': '%s-%d', 'reason': 'stolen'}".formatted(name, i);
      answers.add(http.begin(rig.node(1), "POST", Stop.PATH, OPERATOR, order));
    }
    rig.run(1);
    long busy = messages.getAndSet(0);
    assertThat(answers).allMatch(answer -> answer.isDone() && answer.join().status() == 200);
    rig.run(1);
    return busy - messages.get();
  }

  private void takeAccountsOfTheForm(String form) {
    var key = new BankKey(rig.bankKey.secret(), AccountForm.matching(form));
    rig.nodes.forEach(node -> node.operator.update(rig.signingKeys, Map.of(Rig.BANK, key)));
    rig.run(3);
  }

  private void withOneLane() {
    rig = new Rig(1, 1);
    http = new RigHttp(rig);
    engine = new RigEngine(rig, rig.node(0));
  }

  private void stopTheThiefJustBefore(Predicate<Command> overtaken) {
    byte[] stop = stopOfTheThief();
    rig.commands =
        command -> {
          if (overtaken.test(Decoder.parse(command, Command::decode))) {
            rig.commands = UnaryOperator.identity();
            submit(stop);
          }
          return command;
        };
  }

  private byte[] stopOfTheThief() {
    var stop = new Stop("id", Stop.Subject.worker("thief"), "x", "ana", 1, OptionalLong.empty());
    var change =
        Stops.ordering(stop, rig.node(0).core.lane().amountCipher().orElseThrow())
            .entrySet()
            .iterator()
            .next();
    return new Command.Agree(Terms.NONE.with(Settings.of(change.getKey(), 1, change.getValue())))
        .toBytes();
  }

  private void submit(byte[] command) {
    var _ = rig.node(0).core.lane().replica().submit(command);
  }

  private static List<Decision> payments(String worker, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> decision(worker + "-" + i, worker, Kind.PAY, "A" + i))
        .toList();
  }

  private static Decision decision(String id, String worker, Kind kind, String account) {
    return new Decision(
        id, worker, kind, 100, "EUR", Rig.BANK, account, null, null, null, Details.NONE);
  }

  private static String bodyOf(List<Decision> decisions) {
    return new String(Json.list("decisions", decisions, DecisionJson::write), UTF_8);
  }

  private List<Stop> standing() {
    return ok("GET", Stop.PATH, "").list("stops", Stop::read);
  }

  private String token(String name, String scope) {
    return ok("POST", "/v1/tokens", "{'name': '%s', 'scopes': ['%s']}".formatted(name, scope))
        .text("token");
  }

  private JsonValue ok(String method, String path, String json) {
    Response answer = call(method, path, OPERATOR, json);
    assertThat(answer.status()).as(new String(answer.body(), UTF_8)).isEqualTo(200);
    return Json.parse(answer.body());
  }

  private Response call(String method, String path, String token, String json) {
    return http.call(rig.node(1), method, path, token, json);
  }
}
