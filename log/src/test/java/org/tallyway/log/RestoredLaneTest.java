package org.tallyway.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.log.RigHttp.OPERATOR;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.archive.loss.Loss;
import org.tallyway.client.control.Freeze;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.LedgerActs;
import org.tallyway.log.book.Origin;
import org.tallyway.log.node.ObjectStoreRoutes;
import org.tallyway.log.recovery.WriteOffs;
import org.tallyway.log.state.Command;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.ActList;
import org.tallyway.testkit.MemoryFolders;

/** What a lane has told its callers holds while it is on old disks, and once it has caught up. */
class RestoredLaneTest {
  private static final String FEED = "/v1/events?wait_ms=0";

  private final Rig rig = new Rig(1, 1);
  private final RigHttp http = new RigHttp(rig);
  private final Backups backups = new Backups(rig);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPayoutThatIsAskedForInAPauseIsPaidAfterARestore(boolean backedUpInPause) {
    rig.decide(Rig.decision("a"));
    List<RigNode> old = backUpAndPause(backedUpInPause);
    rig.gateway.bankDown = true;
    assertThat(payOut("a")).isEqualTo("pending");

    backups.restore(old);
    rig.gateway.bankDown = false;
    rig.run(30);

    assertThat(rig.gateway.paidSlots).hasSize(1);
  }

  @Test
  void aPausedLaneThatCannotReachTheBoardAcknowledgesNothingButStillStopsWhatItCan() {
    String leaked = create("leaked");
    rig.decide(Rig.decision("a"));
    rig.pause();
    rig.board.running = false;
    rig.gateway.bankDown = true;

    assertThat(List.of(payOut("a"), payOut("a"))).doesNotContain("pending");
    assertThat(status("PUT", "/v1/limits", OPERATOR, "{'limits': []}")).isEqualTo(503);
    assertThat(status("DELETE", "/v1/tokens/leaked", OPERATOR, "")).isEqualTo(503);
    assertThat(status("GET", "/v1/keys", leaked, "")).isEqualTo(401);
    ok("POST", "/v1/freezes", "{'reason': 'x'}");
    assertThat(text("POST", "/v1/cancellations", "{'ids': ['a']}")).contains("cancelled");
  }

  @Test
  void aReadOrAPauseWhileNoWatchRunsSpoilsNoBackup() {
    List<RigNode> old = backUpAndPause(true);
    rig.run(2);
    rig.watch.running = false;
    ok("POST", "/v1/pause", "");
    assertThat(rig.clock.await(rig.node(1).core.payouts().pages().page(0, 0, true))).isEmpty();

    backups.restore(old);

    assertThat(status("GET", "/v1/payouts?id=unknown", OPERATOR, "")).isEqualTo(404);
  }

  @Test
  void aLaneThatIsBehindReportsOnNoPlaceOfItsObjects() {
    List<RigNode> old = backUpAndPause(false);
    rig.run(2);
    rig.watch.running = false;
    backups.restore(old);
    RigNode node = rig.node(0);
    var objects =
        new StoredObjects(LocalFolder.withoutSyncs(MemoryFolders.create()), node.loop, node.loop);
    var stores = new RigHttp(rig);
    var storeRoutes = ObjectStoreRoutes.start(node.core.lane(), node.loop, objects);
    stores.moreRoutes = routes -> storeRoutes.addTo(routes, node.core.acts());
    Supplier<List<?>> places =
        () ->
            Json.parse(stores.call(node, "GET", ObjectStoreRoutes.PATH, OPERATOR, "").body())
                .get("places")
                .list();

    assertThat(places.get()).isEmpty();
    rig.watch.running = true;
    rig.run(5);
    assertThat(places.get()).hasSize(1);
  }

  @Test
  void aPausedLaneAnswersAgainOnceAWatchIsBack() {
    rig.pause();
    rig.watch.running = false;
    ok("POST", "/v1/pause", "");
    rig.run(20);
    rig.watch.running = true;

    ok("GET", FEED, "");
  }

  @Test
  void aLaneThatIsBehindRevokesEvenATokenThatItHasYetToLearnOf() {
    String older = create("older");
    List<RigNode> old = backups.take();
    String newer = create("newer");
    String kept = create("kept");
    rig.pause();
    rig.run(2);
    rig.watch.running = false;
    backups.restore(old);

    assertThat(status("DELETE", "/v1/tokens/older", OPERATOR, "")).isEqualTo(503);
    assertThat(status("DELETE", "/v1/tokens/newer", OPERATOR, "")).isEqualTo(503);
    rig.node(1).crash();
    rig.node(1).restart();
    rig.watch.running = true;

    for (int i = 0; i < 100; i++) {
      assertThat(List.of(older, newer)).noneMatch(its -> status("GET", "/v1/keys", its, "") == 200);
      rig.run(0.05);
    }
    assertThat(List.of(older, newer, kept, create("newer")))
        .map(token -> status("GET", "/v1/keys", token, ""))
        .containsExactly(401, 401, 200, 200);
  }

  @Test
  void aLaneThatRanOutOfWindowsUnderASilentBoardAcknowledgesNothing() {
    rig.decide(Rig.decision("a"));
    rig.board.running = false;
    rig.gateway.bankDown = true;
    rig.run(20);

    assertThat(payOut("a")).isNotEqualTo("pending");
    rig.board.running = true;
    rig.run(3);
    assertThat(payOut("a")).isEqualTo("pending");
  }

  @ParameterizedTest
  @ValueSource(strings = {"freeze", "cancel"})
  void aFreezeOrCancellationInAPauseIsInTheFeedOfALaneThatIsRestoredAtOnce(String action) {
    rig.gateway.bankDown = true;
    payOut("a");
    List<RigNode> old = backUpAndPause(true);
    rig.run(3);
    if (action.equals("freeze")) {
      ok("POST", "/v1/freezes", "{'reason': 'x'}");
    } else {
      ok("POST", "/v1/cancellations", "{'ids': ['a']}");
    }

    backups.restore(old);

    assertThat(ok("GET", "/v1/audit-events", "").list("events", event -> event.text("action")))
        .contains(action);
  }

  @Test
  void aPausedLaneIsCalledCopiedOnlyOnceABackupCouldCatchUp() {
    List<RigNode> old = backups.take();
    rig.watch.running = false;
    rig.decide(Rig.decision("a"));
    rig.pause();
    rig.run(10);
    assertThat(rig.order(rig.node(1), Control.Order.LOOK).copied()).isFalse();

    rig.watch.running = true;
    for (int tries = 0; !rig.order(rig.node(1), Control.Order.LOOK).copied(); tries++) {
      assertThat(tries).isLessThan(100);
      rig.run(0.05);
    }
    backups.restore(old);
    ok("GET", "/v1/payouts?id=a", "");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aCursorFromALostHistorySkipsNoEventOfTheNewOne(int newEvents) {
    rig.gateway.bankDown = true;
    List<String> ids = List.of("first", "new-1", "new-2", "new-3");
    List<Long> slots =
        ids.stream()
            .map(id -> ((DecisionResult.Issued) rig.decide(Rig.decision(id))).slot())
            .toList();
    rig.gateway.recordExecution(slots.getFirst());
    rig.run(2);
    String lost = ok("GET", FEED, "").text("next");
    String[] parts = lost.split("-", -1);
    // As two more events, a millisecond later, would have made it.
    lost =
        (Long.parseLong(parts[0]) + 2)
            + (parts.length > 1 ? "-" + (Long.parseLong(parts[1]) + 1) : "");

    slots.subList(1, 1 + newEvents).forEach(rig.gateway::recordExecution);
    rig.run(2);

    JsonValue page = ok("GET", FEED + "&after=" + lost, "");
    assertThat(page.list("events", event -> event.text("id")))
        .containsAll(ids.subList(1, 1 + newEvents));
    assertThat(page.text("next")).isEqualTo(ok("GET", FEED, "").text("next"));
  }

  @Test
  void aRevocationInAPauseNeedsNoWatchAndIsNotUndone() {
    String leaked = create("leaked");
    List<RigNode> old = backUpAndPause(true);
    rig.watch.running = false;
    ok("DELETE", "/v1/tokens/leaked", "");

    backups.restore(old);

    assertThat(status("GET", "/v1/keys", leaked, "")).isEqualTo(503);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLaneThatIsBehindTakesOnlyTheOperatorsFreeze(boolean backedUpInPause) {
    String leaked = create("leaked");
    rig.gateway.bankDown = true;
    payOut("waiting");
    List<RigNode> old = backUpAndPause(backedUpInPause);
    String freeze = ok("POST", "/v1/freezes", "{'reason': 'x'}").text("id");
    ok("DELETE", "/v1/tokens/leaked", "");
    rig.run(2);
    int presented = rig.gateway.presented;

    rig.watch.running = false;
    backups.restore(old);

    assertThat(status("GET", "/v1/keys", leaked, "")).isEqualTo(503);
    for (String path : List.of(FEED, "/v1/limits", "/v1/tokens", "/v1/payouts?id=waiting")) {
      assertThat(status("GET", path, OPERATOR, "")).as(path).isEqualTo(503);
    }
    for (String path : List.of("/v1/freezes/" + freeze, "/v1/tokens/leaked")) {
      assertThat(status("DELETE", path, OPERATOR, "")).as(path).isEqualTo(503);
    }
    assertThat(ok("GET", "/v1/audit-events", "").get("events").list()).isEmpty();
    assertThat(payOut("waiting")).isEqualTo("retry");
    assertThat(rig.gateway.presented).isEqualTo(presented);
    ok("POST", "/v1/freezes", "{'reason': 'y'}");
    assertThat(rig.gateway.freezes.standing()).hasSize(2);

    rig.watch.running = true;
    rig.run(5);
    assertThat(status("GET", "/v1/keys", leaked, "")).isEqualTo(401);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFreezeOnARestoredSiteOutlastsTheLiftingOfALikeOne(boolean stoodInTheBackup) {
    String order = "{'reason': 'incident'}";
    if (stoodInTheBackup) {
      ok("POST", "/v1/freezes", order);
    }
    List<RigNode> old = backUpAndPause(false);
    Freezes ledgersBackup = rig.gateway.freezes;
    ok("DELETE", "/v1/freezes/" + ok("POST", "/v1/freezes", order).text("id"), "");
    String lost = ok("POST", "/v1/freezes", "{'reason': 'another'}").text("id");
    rig.run(2);
    rig.watch.running = false;
    rig.nodes.forEach(RigNode::crash);
    rig.gateway.freezes = ledgersBackup;
    rig.gateway.lacksFreezes = true;
    backups.restore(old);

    Set<String> ids = new HashSet<>();
    for (int turn = 0; turn < 2 * rig.nodes.size(); turn++) {
      RigNode node = rig.node(turn % rig.nodes.size());
      Response answer = http.call(node, "POST", "/v1/freezes", OPERATOR, order);
      assertThat(answer.status()).isEqualTo(node.core.lane().replica().leading() ? 200 : 503);
      Json.parse(answer.body()).peekText("id").ifPresent(ids::add);
    }
    assertThat(ids).hasSize(1);
    assertThat(ok("GET", "/v1/freezes", "").get("complete").bool()).isFalse();
    assertThat(status("DELETE", "/v1/freezes/" + lost, OPERATOR, "")).isEqualTo(503);

    rig.watch.running = true;
    rig.run(5);
    assertThat(rig.gateway.freezes.standing())
        .extracting(Freeze::id)
        .containsExactlyInAnyOrder(ids.iterator().next(), lost);
  }

  /** The backup is taken before that step, and the lane is lost straight after its last answer. */
  @ParameterizedTest
  @ValueSource(
      ints = {0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21})
  void aLaneThatHasCaughtUpAnswersAsTheLostOneDid(int step) {
    var engine = new RigEngine(rig, rig.node(0));
    var sender = new Origin("engine", "");
    List<Runnable> steps =
        List.of(
            () -> create("ann"),
            () -> engine.setLimits(LimitsTest.limits("EUR", 100, -1)),
            () -> engine.send(sender, List.of(Rig.decision("large", 1, 101))),
            () -> rig.decide(Rig.decision("asked later")),
            this::returnAWageThatWasClawedBackAndReissueIt,
            () -> rig.gateway.bankDown = true,
            () -> payOut("slow"),
            () -> payOut("cancelled"),
            () -> ok("POST", "/v1/cancellations", "{'ids': ['cancelled', 'barred']}"),
            () -> engine.send(new Origin("engine", "b"), RigEngine.decisions(Rig.BANK, 3)),
            () -> ok("POST", "/v1/pause", ""),
            () -> rig.run(2.0 * RigNode.MAX_PAYOUT_AGE.toSeconds()),
            () -> rig.gateway.bankDown = false,
            () -> ok("POST", "/v1/payouts/resume", "{'ids': ['slow']}"),
            () -> payOut("asked later"),
            () -> ok("POST", "/v1/payouts/resume", "{'ids': ['large']}"),
            () -> ok("POST", "/v1/batches/b/cancel", ""),
            () -> ok("DELETE", "/v1/tokens/ann", ""),
            () -> ok("PUT", "/v1/limits", "{'limits': [], 'lift': ['all']}"),
            () -> rig.run(5),
            this::recordALostLink,
            () -> ok("POST", "/v1/freezes", "{'reason': 'x'}"));
    Set<Class<?>> kinds = new HashSet<>();
    rig.commands =
        command -> {
          Command outer = Decoder.parse(command, Command::decode);
          kinds.add(outer.getClass());
          if (outer instanceof Command.Dated dated) {
            kinds.add(dated.news().getClass());
          }
          return command;
        };
    steps.subList(0, step).forEach(Runnable::run);
    List<RigNode> old = backups.take();
    steps.subList(step, steps.size()).forEach(Runnable::run);
    rig.clock.await(rig.node(1).core.payouts().pages().page(0, 0, true));
    List<Object> before = allAnswers();
    assertThat(rig.gateway.paidSlots).hasSize(5);
    assertThat(Command.ForBook.class.getPermittedSubclasses())
        .as("each new command for the book needs a step here")
        .filteredOn(kind -> !kinds.contains(kind))
        // Four are for older releases' data, and the last needs a long queue.
        .isSubsetOf(
            Command.TakeUndatedNotes.class,
            Command.TakeReturns.class,
            Command.MarkOlder.class,
            Command.ReviewOlder.class,
            Command.TakeTurn.class);

    backups.restore(old);

    assertThat(allAnswers()).containsExactlyElementsOf(before);
    assertThat(
            rig.node(0)
                .core
                .lane()
                .archive()
                .orElseThrow()
                .writtenOff()
                .links()
                .recorded(Hash.ZERO, 1))
        .contains(7L);
  }

  private void recordALostLink() {
    WriteOffs writeOffs = rig.node(0).core.recovery().writeOffs();
    assertThat(rig.clock.await(writeOffs.record(List.of(new Loss.Newest(Hash.ZERO, 1, 7)))))
        .isTrue();
  }

  private void returnAWageThatWasClawedBackAndReissueIt() {
    var engine = new RigEngine(rig, rig.node(0));
    Decision wage = RefRig.decision("wage", Kind.PAY, 100, null);
    engine.pay(wage);
    engine.pay(RefRig.decision("back", Kind.CLAWBACK, 40, "wage"));
    rig.run(1);
    rig.gateway.acts.add(
        new ActList.Placed(1, Act.of(1, LedgerActs.ADMIN, "record_return", "", _ -> {})));
    rig.gateway.recordReturn(
        engine.lookUp("wage").slot(), PaymentReport.of(PaymentOutcome.RETURNED));
    rig.run(4);
    Decision overLimit = RefRig.successor("again", RefRig.decision("wage", Kind.PAY, 101, null));
    new Caller(rig).decide(rig.node(0), overLimit);
    rig.run(1);
    rig.clock.await(engine.lookUps().resumeOverLimit("approver", Rig.BANK));
    new Caller(rig).decide(rig.node(0), overLimit);
  }

  private List<Object> allAnswers() {
    List<Object> answers = new ArrayList<>();
    for (String path :
        List.of(
            FEED,
            "/v1/audit-events",
            "/v1/tokens",
            "/v1/limits",
            "/v1/batches/b",
            "/v1/payouts?needs_person=1",
            "/v1/payouts?id=again",
            "/v1/payouts?id=slow",
            "/v1/payouts?id=large",
            "/v1/payouts?id=cancelled")) {
      answers.add(text("GET", path, "").replaceAll("\"(now_ms|as_of_ms|age_s)\":\\d+", ""));
    }
    answers.add(
        rig.clock.await(rig.node(1).core.payouts().pages().page(0, 0, false)).orElseThrow());
    return answers;
  }

  private List<RigNode> backUpAndPause(boolean pauseFirst) {
    if (pauseFirst) {
      rig.pause();
    }
    List<RigNode> old = backups.take();
    rig.pause();
    return old;
  }

  private String create(String name) {
    return ok("POST", "/v1/tokens", "{'name': '" + name + "', 'scopes': ['read']}").text("token");
  }

  private String payOut(String id) {
    byte[] body = Json.list("decisions", List.of(Rig.decision(id)), DecisionJson::write);
    return ok("POST", "/v1/payouts", new String(body, UTF_8))
        .get("results")
        .list()
        .getFirst()
        .text("status");
  }

  private JsonValue ok(String method, String path, String json) {
    return Json.parse(text(method, path, json).getBytes(UTF_8));
  }

  private String text(String method, String path, String json) {
    Response answer = http.call(rig.node(1), method, path, OPERATOR, json);
    String body = new String(answer.body(), UTF_8);
    assertThat(answer.status()).as(path + ": " + body).isEqualTo(200);
    return body;
  }

  private int status(String method, String path, String token, String json) {
    return http.call(rig.node(1), method, path, token, json).status();
  }
}
