package org.tallyway.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.brakes.Limits;
import org.tallyway.client.control.AuditPage;
import org.tallyway.ledgerapi.LedgerActs;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.ActList;

/** Orders are carried out in turn, and their records last. */
class OrdersTest {
  private final Rig rig = new Rig(1, 1);
  private final RigHttp http = new RigHttp(rig);

  @Test
  void theFeedKeepsOrdersThatAShardsRollbackLostAndMarksWhereOthersMayBeMissing() {
    var commands = new StringBuilder();
    rig.commands =
        command -> {
          commands.append(new String(command, UTF_8));
          return command;
        };
    recordInShard(10, "rule", "");
    String cursor = feed("").text("next");
    recordInShard(20, "record_return", "private words");
    rig.run(2);
    rig.nodes.forEach(RigNode::persist);
    rig.replaceLeader(0);
    rig.run(2);

    rig.gateway.acts.removeLast();
    recordInShard(30, "resume_shard", "");

    assertThat(actionsIn(feed(""))).containsExactly("rule", "record_return", "resume_shard");
    JsonValue page = feed(cursor);
    assertThat(page.list("events", event -> event.text("reason")))
        .containsExactly("private words", "");
    assertThat(page.bool("complete")).isFalse();
    assertThat(feed(page.text("next")).bool("complete")).isTrue();
    assertThat(commands).doesNotContain("private words");
  }

  @Test
  void aResumptionThatGotEveryOrderBackLeavesTheFeedComplete() {
    for (boolean kept : List.of(true, false)) {
      long place = rig.gateway.acts.size() + 1L;
      Json.Fields verdict = out -> out.writeBooleanField(AuditPage.ALL_ORDERS_KEPT, kept);
      rig.gateway.acts.add(
          new ActList.Placed(place, Act.of(place, LedgerActs.ADMIN, "resume_shard", "", verdict)));

      assertThat(feed("").bool("complete")).isEqualTo(kept);
    }
  }

  @Test
  void lostOrdersThatFillSeveralPagesComeOnceEachAndBeforeTheShardsLaterOnes() {
    var actions = new ArrayList<>(IntStream.range(0, 200).mapToObj(i -> "rule " + i).toList());
    actions.forEach(action -> recordInShard(rig.gateway.acts.size() + 1, action, "x".repeat(1000)));
    rig.run(2);
    rig.gateway.acts.clear();
    recordInShard(1000, "resume_shard", "");
    actions.add("resume_shard");

    List<String> read = new ArrayList<>();
    for (JsonValue page = feed(""); !actionsIn(page).isEmpty(); page = feed(page.text("next"))) {
      read.addAll(actionsIn(page));
    }
    assertThat(read).isEqualTo(actions);
  }

  @Test
  void aShutdownThatWaitsForItsRecordDoesNotOvertakeItsEnd() {
    rig.node(0).group.stall();
    var begun = order("POST", "/v1/shutdown/begin", "");
    var ended = order("POST", "/v1/shutdown/end", "");
    rig.node(0).group.flow();

    assertThat(List.of(begun, ended)).allMatch(answer -> rig.clock.await(answer).status() == 200);
    assertThat(get("/v1/lanes").bool("paused")).isFalse();
  }

  @Test
  void aPauseWhoseRecordIsSlowDoesNotOvertakeAResume() {
    var paused = slowOrder("POST", "/v1/pause", "");
    var resumed = order("POST", "/v1/resume", "");

    assertThat(List.of(paused, resumed))
        .allMatch(answer -> rig.clock.await(answer).status() == 200);
    assertThat(get("/v1/lanes").bool("paused")).isFalse();
  }

  @Test
  void limitsWhoseRecordIsSlowDoNotReplaceLaterOnes() {
    var limits = LimitsTest.limits("EUR", 100, -1);
    var lifted = slowOrder("PUT", "/v1/limits", "{'limits': [], 'lift': ['all']}");
    var set = order("PUT", "/v1/limits", new String(Json.object(limits::writeFields), UTF_8));

    assertThat(List.of(lifted, set)).allMatch(answer -> rig.clock.await(answer).status() == 200);
    assertThat(get("/v1/limits").get("limits").list()).hasSize(1);
  }

  @Test
  void anOrderRemovesNoLimitThatItDoesNotName() {
    String euros = "{'currency': 'EUR', 'per_payout_minor': 5, 'per_bank_hour_minor': 90}";
    String raised = "{'currency': 'EUR', 'per_bank_hour_minor': 900}";
    String others = "{'currency': '*', 'per_payout_minor': 0}";
    String dollars = "{'currency': 'USD', 'per_bank_hour_minor': 7}";
    assertThat(putLimits("[%s, %s]".formatted(euros, others)).status()).isEqualTo(200);
    Limits before = limits();

    Map.of(
            "[]",
            "EUR.per_bank_hour_minor",
            "[%s]".formatted(euros),
            "*.per_payout_minor",
            "[%s, %s]".formatted(raised, others),
            "EUR.per_payout_minor",
            "[%s], 'lift': ['EUR.per_payout_minor']".formatted(raised),
            "*.per_payout_minor",
            "[%s], 'keep_others': true".formatted(dollars),
            "USD.per_payout_minor")
        .forEach(
            (body, lost) -> {
              Problem refusal = Problem.from(putLimits(body));
              assertThat(refusal.status()).isEqualTo(409);
              assertThat(refusal.detail()).contains(lost);
            });
    assertThat(putLimits("[], 'lift': ['EUR']").status()).isEqualTo(400);
    assertThat(limits()).isEqualTo(before);
    assertThat(actionsIn(feed(""))).containsExactly("set_limits");

    assertThat(putLimits("[%s], 'keep_others': true".formatted(raised)).status()).isEqualTo(200);
    assertThat(limits().of("EUR")).isEqualTo(LimitsTest.limits("EUR", 5, 900).of("EUR"));
    putLimits("[%s, %s], 'lift': ['EUR.per_payout_minor']".formatted(raised, others));
    assertThat(limits().of("EUR")).isEqualTo(LimitsTest.limits("EUR", -1, 900).of("EUR"));
    assertThat(limits().of("USD")).isEqualTo(before.of("USD"));
  }

  @Test
  void twoOrdersThatCrossAtTwoNodesKeepEachOthersLimits() {
    Function<Integer, CompletableFuture<Response>> limit =
        node ->
            http.begin(
                rig.node(node),
                "PUT",
                "/v1/limits",
                RigHttp.OPERATOR,
                "{'limits': [{'currency': '%s', 'per_payout_minor': 5}]}"
                    .formatted(node == 1 ? "EUR" : "USD"));

    assertThat(List.of(limit.apply(1), limit.apply(2)))
        .allMatch(answer -> rig.clock.await(answer).status() == 200);
    assertThat(limits().each()).extracting(Limits.Limit::currency).containsExactly("EUR", "USD");
  }

  private Response putLimits(String fromItsList) {
    return rig.clock.await(order("PUT", "/v1/limits", "{'limits': " + fromItsList + "}"));
  }

  private Limits limits() {
    return Limits.read(get("/v1/limits"));
  }

  @Test
  void aResumptionThatNamesOnlyABankIsRefused() {
    String body = "{'bank': '%s', 'over_limit': true}".formatted(Rig.BANK);

    assertThat(rig.clock.await(order("POST", "/v1/payouts/resume", body)).status()).isEqualTo(400);
  }

  @Test
  void anUnfreezeWhoseRecordIsSlowDoesNotLiftALaterFreeze() {
    Response first = rig.clock.await(order("POST", "/v1/freezes", "{'reason': 'x'}"));
    var lifted = slowOrder("DELETE", "/v1/freezes/" + Json.parse(first.body()).text("id"), "");
    var frozen = order("POST", "/v1/freezes", "{'reason': 'x'}");

    assertThat(List.of(lifted, frozen)).allMatch(answer -> rig.clock.await(answer).status() == 200);
    assertThat(rig.gateway.freezes.standing()).hasSize(1);
  }

  @Test
  void anOrderThatOutlastsTheLiftingOfItsRepeatFreezesAgainOnlyIfItIsSentAgain() {
    String json = "{'reason': 'x'}";
    rig.network.setReachable((from, to) -> !List.of(from, to).contains(rig.node(1).name));
    var late = order("POST", "/v1/freezes", json);
    rig.node(1).loop.pause();
    rig.run(3);
    Response repeat = http.call(rig.node(0), "POST", "/v1/freezes", RigHttp.OPERATOR, json);
    String path = "/v1/freezes/" + Json.parse(repeat.body()).text("id");
    assertThat(http.call(rig.node(0), "DELETE", path, RigHttp.OPERATOR, "").status())
        .isEqualTo(200);
    rig.node(1).loop.resume();

    assertThat(rig.clock.await(late).status()).isEqualTo(503);
    assertThat(rig.gateway.freezes.standing()).isEmpty();

    var again = order("POST", "/v1/freezes", json);
    rig.node(1).loop.pause();
    rig.run(3);
    rig.node(1).loop.resume();
    assertThat(rig.clock.await(again).status()).as("however slow it is").isEqualTo(200);
    assertThat(rig.gateway.freezes.standing()).hasSize(1);
  }

  @Test
  void aPromptOrderFreezesAtOnceAtANodeThatMissedTheLiftingOfALikeOne() {
    String json = "{'reason': 'x'}";
    Response first = rig.clock.await(order("POST", "/v1/freezes", json));
    rig.network.setReachable((from, to) -> !List.of(from, to).contains(rig.node(1).name));
    String path = "/v1/freezes/" + Json.parse(first.body()).text("id");
    assertThat(http.call(rig.node(0), "DELETE", path, RigHttp.OPERATOR, "").status())
        .isEqualTo(200);

    assertThat(rig.clock.await(order("POST", "/v1/freezes", json)).status()).isEqualTo(200);
    assertThat(rig.gateway.freezes.standing()).hasSize(1);
  }

  /** The call for its record is lost, and is repeated only to the next leader. */
  private CompletableFuture<Response> slowOrder(String method, String path, String json) {
    rig.network.setReachable((_, to) -> !to.equals(rig.node(0).name));
    var answer = order(method, path, json);
    rig.network.setReachable((_, _) -> true);
    rig.node(2).loop.schedule(Duration.ofMillis(500), rig.node(2)::lead);
    return answer;
  }

  private CompletableFuture<Response> order(String method, String path, String json) {
    var answer = http.begin(rig.node(1), method, path, RigHttp.OPERATOR, json);
    rig.run(0.01);
    return answer;
  }

  private void recordInShard(long place, String action, String reason) {
    rig.gateway.acts.add(
        new ActList.Placed(place, Act.of(place, LedgerActs.ADMIN, action, reason, _ -> {})));
  }

  private JsonValue feed(String cursor) {
    return get("/v1/audit-events" + (cursor.isEmpty() ? "" : "?after=" + cursor));
  }

  private JsonValue get(String path) {
    return Json.parse(http.call(rig.node(2), "GET", path, RigHttp.OPERATOR, "").body());
  }

  private static List<String> actionsIn(JsonValue page) {
    return page.list("events", event -> event.text("action"));
  }
}
