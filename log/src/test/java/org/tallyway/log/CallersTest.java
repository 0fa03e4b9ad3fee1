package org.tallyway.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.control.Freeze;
import org.tallyway.client.control.NamedToken;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.records.ExportPage;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.log.node.LogRoutes;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Operator;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.http.Caller;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Settings;
import org.tallyway.testkit.SimulatedHttp;
import org.tallyway.testkit.SimulatedNetwork;

/** Tokens, freezes and the audit feed, through the routes of two lanes' nodes. */
class CallersTest {
  private static final String OPERATOR = "from-the-file";

  private final Rig rig = new Rig(1, 2);

  /** Callers still reach a node that is cut off from the others. */
  private final SimulatedHttp http = new SimulatedHttp(new SimulatedNetwork(rig.clock, rig.random));

  private final HttpClient client = http.client("caller", rig.clock.newLoop());

  @Test
  void aNewTokenWorksAtOnceOnEveryNodeWithinItsScopesAndUntilItIsRevoked() {
    String engine = create("engine", "'pay', 'read'");
    assertThat(statusesWith(engine)).containsOnly(200);
    for (String path :
        List.of(
            "/v1/pause",
            "/v1/resume",
            "/v1/cancellations",
            "/v1/payouts/resume",
            "/v1/freezes",
            "/v1/tokens",
            "/v1/shutdown/begin")) {
      assertThat(call(4, "POST", path, engine, "{}").status()).as(path).isEqualTo(403);
    }
    assertThat(call(4, "DELETE", "/v1/freezes/any", engine, "").status()).isEqualTo(403);

    ok(5, "DELETE", "/v1/tokens/engine", OPERATOR, "");
    assertThat(statusesWith(engine)).containsOnly(401);
    assertThat(statusesWith(create("engine", "'read'"))).containsOnly(200);
    assertThat(statusesWith(engine)).containsOnly(401);
  }

  @Test
  void aTablesLookUpNamesBarredIdsAndOnlyAPayerAsksForSpellings() {
    String reader = create("reader", "'read'");
    ok(0, "POST", "/v1/cancellations", OPERATOR, "{'ids': ['010042']}");

    assertThat(
            ok(1, "POST", "/v1/payouts/logged", reader, "{'ids': ['10042', '010042']}")
                .list("barred", id -> id.text()))
        .containsExactly("010042");
    assertThat(call(1, "POST", "/v1/payouts/spellings", reader, "{'rows': []}").status())
        .isEqualTo(403);
  }

  @Test
  void aNodeThatIsCutOffTakesNoTokenByTheEndOfARevocation() {
    String engine = create("engine", "'read'");
    create("leaked", "'read'");
    cutOff(rig.node(2).name);
    long began = rig.clock.nanoTime();
    ok(0, "DELETE", "/v1/tokens/leaked", OPERATOR, "");

    assertThat(statusesWith(engine)).containsExactly(200, 200, 503, 200, 200, 200);
    assertThat(Duration.ofNanos(rig.clock.nanoTime() - began)).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void aRevocationThatMissesALaneIsUnknownAndEndsByItselfWhileOtherTokensWork() {
    String leaked = create("leaked", "'read'");
    String engine = create("engine", "'read'");
    cutOff("log-0-");
    rig.run(5);

    assertThat(Problem.from(call(3, "DELETE", "/v1/tokens/leaked", OPERATOR, "")).reason())
        .isEqualTo("unknown");
    assertThat(statusesWith(leaked).subList(3, 6)).containsOnly(401);
    assertThat(statusesWith(engine)).containsOnly(200);

    cutOff("nobody");
    rig.run(2);
    assertThat(statusesWith(leaked)).containsOnly(401);
  }

  @Test
  void aLaneThatStartsOnDisksWithoutARevocationNeverTakesTheToken() {
    String leaked = create("leaked", "'read'");
    List<RigNode> first = rig.nodes.subList(0, Rig.REPLICAS);
    first.forEach(RigNode::crash);
    assertThat(call(3, "DELETE", "/v1/tokens/leaked", OPERATOR, "").status()).isEqualTo(503);
    rig.network.setLinkDelay(
        (from, to) ->
            Duration.ofMillis(from.startsWith("log-0-") == to.startsWith("log-0-") ? 0 : 500));
    first.forEach(RigNode::restart);
    rig.run(0.05);
    rig.node(0).lead();

    for (int i = 0; i < 150; i++) {
      assertThat(statusesWith(leaked)).doesNotContain(200);
      rig.run(0.02);
    }
    assertThat(statusesWith(leaked)).containsOnly(401);
  }

  @Test
  void anAddedLaneInheritsTokensAndRevocations() {
    String leaked = create("leaked", "'read'");
    String engine = create("engine", "'read'");
    ok(0, "DELETE", "/v1/tokens/leaked", OPERATOR, "");
    rig.startLanes(3);
    rig.run(2);
    rig.nodes.forEach(node -> node.reachesBoard = node.lane < 2);
    rig.board.addLanes(3);
    rig.run(2);

    assertThat(statusesWith(engine)).hasSize(9).containsOnly(200);
    assertThat(statusesWith(leaked)).containsOnly(401);
    cutOff("log-2-");
    assertThat(call(0, "DELETE", "/v1/tokens/engine", OPERATOR, "").status())
        .as("the board does not show that lane at work yet")
        .isEqualTo(503);
  }

  @Test
  void aLaneThatIsNotInForceHoldsUpNoOrderAndTakesNoRevokedToken() {
    String leaked = create("leaked", "'read'");
    rig.startLanes(3);
    rig.run(2);
    ok(0, "DELETE", "/v1/tokens/leaked", OPERATOR, "");
    assertThat(statusesWith(leaked)).hasSize(9).doesNotContain(200);

    cutOff("log-2-");
    String engine = create("engine", "'read'");
    rig.network.setReachable((_, _) -> true);
    rig.board.addLanes(3);
    rig.run(3);
    assertThat(statusesWith(engine)).containsOnly(200);
    assertThat(statusesWith(leaked)).containsOnly(401);
  }

  @Test
  void aLogThatHasCountedALaneWhichWasGivenUpTakesOrdersAgainAndCanStillGrow() {
    String leaked = create("leaked", "'read'");
    var counted = new Command.Agree(Terms.NONE.with(Settings.NONE.withGroups(4)));
    var _ = rig.clock.await(rig.node(0).core.lane().submit(counted.toBytes()));
    rig.run(2);
    ok(4, "DELETE", "/v1/tokens/leaked", OPERATOR, "");

    rig.startLanes(3);
    rig.board.addLanes(3);
    rig.run(3);
    assertThat(statusesWith(create("engine", "'read'"))).hasSize(9).containsOnly(200);
    assertThat(statusesWith(leaked)).containsOnly(401);
  }

  @Test
  void aTokenExpiresAndNoCommandHoldsASecretOrAnId() {
    var commands = new StringBuilder();
    rig.commands =
        command -> {
          commands.append(new String(command, UTF_8));
          return command;
        };
    create("first", "'read'");
    long now =
        ok(0, "GET", "/v1/tokens", OPERATOR, "")
            .get("tokens")
            .list()
            .getFirst()
            .number("created_at_ms");
    String brief =
        ok(
                0,
                "POST",
                "/v1/tokens",
                OPERATOR,
                "{'name': 'brief', 'scopes': ['cancel'], 'expires_at_ms': " + (now + 9000) + "}")
            .text("token");
    ok(1, "POST", "/v1/cancellations", brief, "{'ids': ['guessable']}");
    rig.run(9);

    assertThat(statusesWith(brief)).containsOnly(401);
    assertThat(commands).contains("brief").doesNotContain(brief, "guessable");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'name': 'Operator', 'scopes': ['read']",
        "'name': 'a b', 'scopes': ['read']",
        "'name': 'a', 'scopes': []",
        "'name': 'a', 'scopes': ['root']",
        "'name': 'a', 'scopes': ['read'], 'expires_at_ms': -1",
        "'name': 'a', 'scopes': ['read'], 'token': 'twk1.short'"
      })
  void aBadTokenIsRefused(String fields) {
    assertThat(call(0, "POST", "/v1/tokens", OPERATOR, "{" + fields + "}").status()).isEqualTo(400);
    assertThat(ok(0, "GET", "/v1/tokens", OPERATOR, "").get("tokens").list()).isEmpty();
  }

  @Test
  void everyDecisionKeepsItsCallerAndTimeAndOnlyAPayerGetsItsWholeReceipt() {
    String engine = create("engine", "'pay', 'read'");
    String support = create("support", "'read'");
    for (int i = 0; i < 24; i++) {
      JsonValue result = send(i % 6, i < 18 ? "/v1/payouts" : "/v1/decisions", engine, "id-" + i);
      long slot = result.number("slot");
      RigNode follower = rig.node(result.count("lane") * Rig.REPLICAS + 1);
      rig.run(0.1);
      var span =
          rig.clock
              .await(
                  follower
                      .core
                      .lane()
                      .readBook(
                          _ -> true,
                          (store, _) -> store.handlings().around(slot).orElseThrow(),
                          follower.loop))
              .orElseThrow();

      assertThat(span.handling(slot).origin().caller()).isEqualTo("engine");
      assertThat(Instant.ofEpochMilli(span.loggedAtMs()))
          .isBetween("2027-01-01T00:00:00Z", "2027-01-02T00:00:00Z");
      assertThat(ok(1, "GET", "/v1/payouts?id=id-" + i, engine, "").text("receipt"))
          .isEqualTo(result.text("receipt"));
      assertThat(ok(1, "GET", "/v1/payouts?id=id-" + i, support, "").text("receipt"))
          .isEqualTo(Receipt.withoutPrivatePart(result.text("receipt")))
          .isNotEqualTo(result.text("receipt"));
    }
  }

  @Test
  void aUsersTextInAnAnswerInBytesIsNotTakenForAReceipt() {
    String reader = create("reader", "'read'");
    byte[] page = "{\"type\":\"toll\",\"receipt\":\"scan.2027-01-08.pdf\"}".getBytes(UTF_8);
    RigNode node = rig.node(1);
    node.core
        .controls()
        .addTo(http.listen("pages", node.loop))
        .get(
            "/page",
            Routes.Access.READ,
            call -> call.respond(Response.of(200, ExportPage.BYTES, page)));

    Request request = Request.get(URI.create("http://pages"), "/page", Duration.ofSeconds(20));
    var answer = (HttpResult.Answered) rig.clock.await(client.send(request.withToken(reader)));

    assertThat(answer.response().body()).asString(UTF_8).isEqualTo(new String(page, UTF_8));
  }

  @Test
  void theFeedHasEachActOnceThroughARestartAndGoesOnFromItsCursor() {
    String ann = create("ann", "'admin', 'cancel'");
    ok(1, "POST", "/v1/pause", ann, "{'reason': 'über nacht'}");
    ok(1, "POST", "/v1/pause", ann, "{'reason': 'über nacht'}");
    ok(4, "POST", "/v1/resume", ann, "");
    rig.node(1).persist();
    rig.node(1).crash();
    rig.node(1).restart();
    rig.run(1);
    rig.node(1).lead();
    rig.run(3);

    JsonValue page = ok(3, "GET", "/v1/audit-events", OPERATOR, "");
    assertThat(
            page.list(
                "events",
                event ->
                    event.text("caller") + " " + event.text("action") + " " + event.text("reason")))
        .containsExactly("operator create_token ", "ann pause über nacht", "ann resume ");
    ok(2, "POST", "/v1/cancellations", ann, "{'ids': ['a']}");
    assertThat(
            ok(0, "GET", "/v1/audit-events?after=" + page.text("next"), OPERATOR, "")
                .list("events", event -> event.list("ids", JsonValue::text)))
        .containsExactly(List.of("a"));
    assertThat(call(0, "GET", "/v1/audit-events?after=x", OPERATOR, "").status()).isEqualTo(400);
    String mistyped = "7" + page.text("next").substring(1);
    assertThat(call(0, "GET", "/v1/audit-events?after=" + mistyped, OPERATOR, "").status())
        .isEqualTo(400);
  }

  @Test
  void theFeedIsWholeOnEveryNodeOnceEachOldSigningKeyIsDestroyed() {
    for (String id : List.of("a", "b")) {
      ok(1, "POST", "/v1/cancellations", OPERATOR, "{'ids': ['x'], 'reason': '" + id + "'}");
      rig.rotateKey();
      rig.run(60);
      restartWithOnly(rig.signingKeys.getLast());
      rig.signingKeys.removeFirst();
    }

    for (int node = 0; node < rig.nodes.size(); node++) {
      JsonValue page = ok(node, "GET", "/v1/audit-events", OPERATOR, "");
      assertThat(page.list("events", event -> event.text("reason"))).containsExactly("a", "b");
      assertThat(page.bool("complete")).isTrue();
    }
  }

  @Test
  void aPageWithAnEventThatCannotBeReadIsNotComplete() {
    Operator operator = rig.node(0).operator;
    // The key is gone before the node has offered it to its lane.
    operator.updateSigningKeys(List.of(SigningKey.generate(rig.random)));
    var recording =
        rig.node(0).core.controls().acts().record(Caller.OPERATOR, "cancel", "why", List.of("a"));
    operator.updateSigningKeys(rig.signingKeys);
    rig.clock.await(recording);

    JsonValue page = ok(4, "GET", "/v1/audit-events", OPERATOR, "");
    assertThat(page.list("events", event -> event.bool("key_missing"))).containsExactly(true);
    assertThat(page.bool("complete")).isFalse();
    assertThat(
            ok(4, "GET", "/v1/audit-events?after=" + page.text("next"), OPERATOR, "")
                .bool("complete"))
        .isTrue();
  }

  private void restartWithOnly(SigningKey key) {
    for (RigNode node : rig.nodes) {
      node.persist();
      node.crash();
      node.operator = new Operator(rig.board.genesis, List.of(key), Map.of(Rig.BANK, rig.bankKey));
      node.restart();
    }
    rig.run(1);
    rig.node(0).lead();
    rig.node(3).lead();
    rig.run(5);
  }

  @Test
  void frozenPayoutsAreLeftInPeaceDoNotAgeAndGoSoonAfterTheFreezeIsLifted() {
    String id = ok(1, "POST", "/v1/freezes", OPERATOR, "{'reason': 'too much'}").text("id");
    assertThat(ok(4, "POST", "/v1/freezes", OPERATOR, "{'reason': 'too much'}").text("id"))
        .isEqualTo(id);
    for (int i = 0; i < 12; i++) {
      assertThat(send(i % 6, "/v1/payouts", OPERATOR, "id-" + i).text("status"))
          .isEqualTo("pending");
    }
    rig.run(5);
    int calls = rig.gateway.presented + rig.gateway.askedAbout;
    rig.node(1).lead();
    rig.run(2.0 * RigNode.MAX_PAYOUT_AGE.toSeconds());
    assertThat(rig.gateway.presented + rig.gateway.askedAbout).isEqualTo(calls);

    ok(5, "DELETE", "/v1/freezes/" + id, OPERATOR, "");
    rig.run(1);
    assertThat(rig.gateway.paidSlots).hasSize(12);
    assertThat(ok(1, "POST", "/v1/freezes", OPERATOR, "{'reason': 'too much'}").text("id"))
        .isNotEqualTo(id);
    assertThat(rig.gateway.freezes.standing()).hasSize(1);
  }

  @Test
  void aLookUpSaysThatItsBankIsFrozenOnlyWhileItIs() {
    String id = ok(1, "POST", "/v1/freezes", OPERATOR, "{'reason': 'too much'}").text("id");
    send(0, "/v1/payouts", OPERATOR, "a");
    rig.run(2);
    assertThat(ok(4, "GET", "/v1/payouts?id=a", OPERATOR, "").text("delayed_by"))
        .isEqualTo("bank_frozen");

    ok(5, "DELETE", "/v1/freezes/" + id, OPERATOR, "");
    assertThat(ok(4, "GET", "/v1/payouts?id=a", OPERATOR, "").has("delayed_by")).isFalse();
  }

  @Test
  void aFreezeThatTheLedgerMissedOrLostReachesItWithoutAnotherOrder() {
    rig.gateway.ledgerDown = true;
    assertThat(Problem.from(call(1, "POST", "/v1/freezes", OPERATOR, "{'reason': 'x'}")).reason())
        .isEqualTo("unknown");
    rig.node(1).crash();
    rig.gateway.ledgerDown = false;
    rig.run(2);
    assertThat(rig.gateway.freezes.standing()).hasSize(1);
  }

  @Test
  void aFreezeNeedsNoLeaderAndTheLanesLearnItFromTheLedger() {
    assertThat(
            call(1, "POST", "/v1/freezes", OPERATOR, "{'reason': 'x', 'bank': 'bnak-0'}").status())
        .isEqualTo(400);
    rig.node(0).leaveLaneWithoutLeader();
    rig.node(3).leaveLaneWithoutLeader();
    ok(1, "POST", "/v1/freezes", OPERATOR, "{'reason': 'x'}");
    rig.run(3);
    rig.node(0).lead();
    rig.node(3).lead();
    rig.run(3);

    assertThat(rig.nodes).allMatch(node -> node.core.controls().concerns().size() == 1);
    assertThat(
            ok(3, "GET", "/v1/audit-events", OPERATOR, "")
                .list("events", event -> event.text("action")))
        .containsOnly("freeze");
  }

  @Test
  void settingsThatHavePiledUpAreSavedAndAChangeLogsOnlyItself() {
    addLiftedFreezes(1);
    rig.run(0.7);
    List<Integer> sizes = new ArrayList<>();
    rig.commands =
        command -> {
          sizes.add(command.length);
          return command;
        };
    String engine = create("engine", "'read'");
    rig.nodes.forEach(RigNode::persist);
    rig.node(1).crash();
    rig.node(1).restart();
    rig.run(0.7);

    assertThat(statusesWith(engine)).containsOnly(200);
    assertThat(sizes).isNotEmpty().allMatch(bytes -> bytes < 1000);
  }

  @Test
  void onlyAFreezeThatWouldStopNothingMoreIsRefusedForRoom() {
    addLiftedFreezes(4);

    String ofOneBank = "{'reason': 'x', 'bank': 'bank-0'}";
    ok(0, "POST", "/v1/freezes", OPERATOR, ofOneBank);
    assertThat(call(0, "POST", "/v1/freezes", OPERATOR, ofOneBank.replace('x', 'y')).status())
        .isEqualTo(409);
    ok(0, "POST", "/v1/freezes", OPERATOR, "{'reason': 'x'}");
    assertThat(call(0, "POST", "/v1/freezes", OPERATOR, "{'reason': 'y'}").status()).isEqualTo(409);
  }

  @Test
  void theOldestLiftedFreezesAreForgottenAndNoneThatStands() {
    Settings old = pile(i -> Freezes.of(new Freeze("old-" + i, "other", "", "", 1, i)).settings());
    agree(old);
    var unheardOf = new Freeze("unheard-of", "other", "", "", 1, 0);
    rig.gateway.freezes = rig.gateway.freezes.with(Freezes.of(unheardOf));

    String id = ok(0, "POST", "/v1/freezes", OPERATOR, "{'reason': 'x'}").text("id");
    agree(old);

    assertThat(rig.gateway.freezes.standing())
        .map(Freeze::id)
        .containsOnly("old-0", "unheard-of", id);
    assertThat(rig.gateway.freezes.find("old-1")).isEmpty();
    assertThat(rig.gateway.freezes.find("old-" + 2 * Settings.ENDED_KEPT)).isPresent();
    assertThat(rig.nodes)
        .allMatch(node -> node.core.settings().known().get("freeze/old-1").isEmpty());
    for (String each : List.of("old-0", "unheard-of", id)) {
      ok(4, "DELETE", "/v1/freezes/" + each, OPERATOR, "");
    }
    agree(old);
    assertThat(rig.gateway.freezes.standing()).isEmpty();
  }

  @Test
  void aBackupFromThousandsOfFreezesAgoBringsNoLiftedOneBack() {
    String id = ok(0, "POST", "/v1/freezes", OPERATOR, "{'reason': 'old'}").text("id");
    Settings backup = rig.node(0).core.settings().known();
    ok(0, "DELETE", "/v1/freezes/" + id, OPERATOR, "");
    long later = rig.gateway.freezes.find(id).orElseThrow().liftedAtMs() + 1;
    agree(pile(i -> Freezes.of(new Freeze("f" + i, "other", "", "", later, later)).settings()));
    ok(0, "POST", "/v1/freezes", OPERATOR, "{'reason': 'new'}");
    assertThat(rig.gateway.freezes.find(id)).isEmpty();

    agree(backup);

    assertThat(rig.gateway.freezes.standing()).map(Freeze::reason).containsExactly("new");
    String again = ok(0, "POST", "/v1/freezes", OPERATOR, "{'reason': 'old'}").text("id");
    assertThat(again).isNotEqualTo(id);
    assertThat(rig.gateway.freezes.standing()).map(Freeze::id).contains(again);
  }

  @Test
  void comparingCopiesCostsTheLoopThatSealsNoMoreWithThousandsOfFreezes() {
    agree(liftedFreeze(0));
    long withOne = workOnReplicaLoops();

    agree(pile(CallersTest::liftedFreeze));

    assertThat(workOnReplicaLoops()).isLessThan(2 * withOne);
  }

  private static Settings liftedFreeze(int number) {
    return Freezes.of(new Freeze("old-" + number, "other", "", "", 1, 2L + number)).settings();
  }

  private long workOnReplicaLoops() {
    rig.run(2);
    rig.replicaLoopBytes.reset();
    rig.run(2);
    return rig.replicaLoopBytes.sum();
  }

  @Test
  void theOldestEndedTokensAreForgottenAndNoOldCopyBringsOneBack() {
    String kept = create("kept", "'read'");
    String leaked = create("leaked", "'read'");
    Settings beforeRevocation = rig.node(0).core.settings().known();
    ok(0, "DELETE", "/v1/tokens/leaked", OPERATOR, "");
    long revokedAt =
        ok(0, "GET", "/v1/tokens", OPERATOR, "").get("tokens").list().stream()
            .filter(token -> token.has("revoked_at_ms"))
            .findFirst()
            .orElseThrow()
            .number("revoked_at_ms");
    agree(
        pile(
            i -> {
              Hash hash = Hash.random(rig.random);
              Wire stored =
                  out ->
                      out.put(hash).put(new NamedToken("t" + i, Set.of(), "", 1, revokedAt + 1, 0));
              return Settings.of("token/" + hash.base64(), 1, Bytes.wrap(stored.toBytes()));
            }));

    String fresh = create("fresh", "'read'");
    agree(beforeRevocation);

    assertThat(ok(4, "GET", "/v1/tokens", OPERATOR, "").list("tokens", token -> token.text("name")))
        .hasSize(Settings.ENDED_KEPT + 2)
        .doesNotContain("leaked");
    assertThat(statusesWith(leaked)).containsOnly(401);
    assertThat(List.of(kept, fresh)).flatMap(this::statusesWith).containsOnly(200);
    ok(4, "DELETE", "/v1/tokens/kept", OPERATOR, "");
    ok(4, "DELETE", "/v1/tokens/fresh", OPERATOR, "");
    assertThat(List.of(kept, fresh)).flatMap(this::statusesWith).containsOnly(401);
  }

  private static Settings pile(IntFunction<Settings> each) {
    return IntStream.rangeClosed(0, 2 * Settings.ENDED_KEPT)
        .mapToObj(each)
        .gather(Gatherers.windowFixed(64))
        .map(some -> some.stream().reduce(Settings.NONE, Settings::with))
        .reduce(Settings.NONE, Settings::with);
  }

  /** Gives them to the second lane, from which they spread. */
  private void agree(Settings settings) {
    rig.node(3).group.append(new Command.Agree(Terms.NONE.with(settings)).toBytes());
    rig.run(1.5);
  }

  /** One long freeze stands for the 18,000 that fill a megabyte. */
  private void addLiftedFreezes(int megabytes) {
    for (int i = 0; i < megabytes; i++) {
      var lifted = new Freeze("old-" + i, "", "x".repeat(1 << 20), "", 1, 2);
      rig.node(0)
          .group
          .append(new Command.Agree(Terms.NONE.with(Freezes.of(lifted).settings())).toBytes());
    }
    rig.run(0.01);
  }

  @Test
  void anOrderWithInputThatItWouldIgnoreIsRefusedByName() {
    String payout =
        new String(Json.list("decisions", List.of(Rig.decision("a")), DecisionJson::write), UTF_8);

    assertThat(Problem.from(call(0, "POST", "/v1/payouts?batch=week1", OPERATOR, payout)).detail())
        .contains("'batch'");
    assertThat(
            Problem.from(call(0, "POST", "/v1/freezes?bank=bank-0", OPERATOR, "{'reason': 'x'}"))
                .detail())
        .contains("'bank'");
    assertThat(Problem.from(call(0, "POST", "/v1/pause", OPERATOR, "{'lane': 1}")).detail())
        .contains("'lane'");
    assertThat(call(0, "GET", "/v1/payouts?id=a", OPERATOR, "").status()).isEqualTo(404);
    assertThat(ok(0, "GET", "/v1/audit-events", OPERATOR, "").get("events").list()).isEmpty();
  }

  @Test
  void theLongestWaitEndsBeforeAProxyWouldGiveUp() {
    String end = ok(1, "GET", "/v1/events?wait_ms=0", OPERATOR, "").text("next");
    String path = "/v1/events?wait_ms=60000&after=" + end;
    var following = begin(1, "GET", path, OPERATOR, "", Duration.ofMinutes(2));

    rig.run(40);
    assertThat(following).isNotDone();
    rig.run(6);
    assertThat(following).isCompletedWithValueMatching(page -> page.status() == 200);
  }

  @Test
  void aCallThatWaitsGetsNoDataOnceItsTokenIsRevoked() {
    String engine = create("engine", "'pay', 'read', 'admin'");
    String end = ok(1, "GET", "/v1/events?wait_ms=0", engine, "").text("next");
    var following = begin(1, "GET", "/v1/events?wait_ms=15000&after=" + end, engine, "");
    rig.run(0.5);

    ok(0, "DELETE", "/v1/tokens/engine", engine, "");
    send(0, "/v1/payouts", OPERATOR, "later");

    assertThat(rig.clock.await(following).status()).isEqualTo(401);
  }

  @Test
  void aPayoutWhoseTokenEndsWhileItWaitsIsUnknownAndHasNoReceipt() {
    create("first", "'read'");
    long now =
        ok(0, "GET", "/v1/tokens", OPERATOR, "")
            .get("tokens")
            .list()
            .getFirst()
            .number("created_at_ms");
    String brief =
        ok(
                0,
                "POST",
                "/v1/tokens",
                OPERATOR,
                "{'name': 'brief', 'scopes': ['pay'], 'expires_at_ms': " + (now + 900) + "}")
            .text("token");
    List.of(0, 3).forEach(node -> rig.node(node).group.stall());
    var paying =
        begin(
            1,
            "POST",
            "/v1/payouts",
            brief,
            new String(
                Json.list("decisions", List.of(Rig.decision("a")), DecisionJson::write), UTF_8));
    rig.run(1);
    List.of(0, 3).forEach(node -> rig.node(node).group.flow());

    Response answer = rig.clock.await(paying);
    assertThat(answer.status()).isEqualTo(503);
    assertThat(Problem.from(answer).reason()).isEqualTo("unknown");
    ok(0, "GET", "/v1/payouts?id=a", OPERATOR, "");
  }

  @Test
  void ofTokensThatAreCreatedAtOnceOnlyOneGetsAName() {
    var answers =
        IntStream.range(0, 6)
            .mapToObj(
                node ->
                    begin(
                        node,
                        "POST",
                        "/v1/tokens",
                        OPERATOR,
                        "{'name': 'sam', 'scopes': ['read']}"))
            .toList();

    assertThat(answers)
        .map(answer -> rig.clock.await(answer).status())
        .containsOnly(200, 409)
        .containsOnlyOnce(200);
    assertThat(ok(0, "GET", "/v1/tokens", OPERATOR, "").get("tokens").list()).hasSize(1);
  }

  private void cutOff(String prefix) {
    rig.network.setReachable((from, to) -> from.startsWith(prefix) == to.startsWith(prefix));
  }

  private String create(String name, String scopes) {
    return ok(
            1,
            "POST",
            "/v1/tokens",
            OPERATOR,
            "{'name': '%s', 'scopes': [%s]}".formatted(name, scopes))
        .text("token");
  }

  private JsonValue send(int node, String path, String token, String id) {
    byte[] body = Json.list("decisions", List.of(Rig.decision(id)), DecisionJson::write);
    return ok(node, "POST", path, token, new String(body, UTF_8)).get("results").list().getFirst();
  }

  private List<Integer> statusesWith(String token) {
    return IntStream.range(0, rig.nodes.size())
        .mapToObj(node -> call(node, "GET", "/v1/keys", token, "").status())
        .toList();
  }

  private JsonValue ok(int node, String method, String path, String token, String json) {
    Response answer = call(node, method, path, token, json);
    assertThat(answer.status()).as(new String(answer.body(), UTF_8)).isEqualTo(200);
    return Json.parse(answer.body());
  }

  private Response call(int number, String method, String path, String token, String json) {
    return rig.clock.await(begin(number, method, path, token, json));
  }

  private CompletableFuture<Response> begin(
      int number, String method, String path, String token, String json) {
    return begin(number, method, path, token, json, Duration.ofSeconds(20));
  }

  private CompletableFuture<Response> begin(
      int number, String method, String path, String token, String json, Duration timeout) {
    RigNode node = rig.node(number);
    LogRoutes.addTo(
        node.core.controls().addTo(http.listen(node.name, node.loop)), node.core, node.operator);
    var request =
        new Request(
            method,
            URI.create("http://" + node.name),
            path,
            Map.of(),
            json.replace('\'', '"').getBytes(UTF_8),
            timeout);
    return client
        .send(request.withToken(token))
        .thenApply(result -> ((HttpResult.Answered) result).response());
  }
}
