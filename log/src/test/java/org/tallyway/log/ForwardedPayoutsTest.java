package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;

class ForwardedPayoutsTest {
  private static final int LEADER = 0;
  private static final int FOLLOWER = 1;

  private static Map<Integer, PayoutResult> send(Rig rig, List<Decision> decisions) {
    Map<Integer, PayoutResult> results = new TreeMap<>();
    RigNode node = rig.node(FOLLOWER);
    node.core
        .payouts()
        .pay(
            node.loop,
            decisions,
            Priority.ofList(decisions.size()).urgency(),
            Duration.ofSeconds(5),
            (index, result) -> assertThat(results.put(index, result)).isNull());
    return results;
  }

  private static void assertExecuted(List<Decision> sent, Map<Integer, PayoutResult> results) {
    assertThat(results.values())
        .map(PayoutResult.Logged.class::cast)
        .allMatch(PayoutResult.Logged::isExecuted)
        .map(logged -> logged.issued().id())
        .isEqualTo(sent.stream().map(Decision::id).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aListSentToAFollowerIsPaidInFramesWithTheReceiptsThatARepeatGets(int lanes) {
    Rig rig = PlainPathTest.roomyRig(lanes);
    List<Decision> file = RigEngine.decisions(Rig.BANK, 300);
    var results = send(rig, file);
    rig.run(1);

    assertExecuted(file, results);
    assertThat(rig.gateway.frames.stream().mapToInt(count -> count).sum()).isEqualTo(300);
    assertThat(rig.clock.await(rig.send(rig.node(LEADER), file)))
        .isEqualTo(
            results.values().stream().map(it -> ((PayoutResult.Logged) it).issued()).toList());
  }

  @Test
  void eachLanesLeaderHearsWhatAnotherNodeWasToldIsExecuted() {
    Rig rig = PlainPathTest.roomyRig(3);
    // The ledger has no record of these yet.
    rig.gateway.script = _ -> Optional.of(new PaymentReply(new PaymentResult.Executed("r")));
    List<Decision> list = RigEngine.decisions(Rig.BANK, 12);
    send(rig, list);
    rig.run(0.2);

    var engine = new RigEngine(rig, rig.node(LEADER));
    assertThat(list).allMatch(each -> engine.lookUp(each.id()).outcome() == PaymentOutcome.PAID);
  }

  @Test
  void aRepeatAndARivalAmongNewPayoutsGetTheirOwnAnswers() {
    Rig rig = PlainPathTest.roomyRig(1);
    List<Decision> list = new ArrayList<>(List.of(Rig.decision("a"), Rig.decision("b")));
    send(rig, List.copyOf(list));
    rig.run(1);
    list.set(1, Rig.decision("new"));
    var results = send(rig, List.of(list.get(0), list.get(1), Rig.decision("b", 1, 999)));
    rig.run(2);

    assertThat(results.remove(2))
        .matches(
            result ->
                result instanceof PayoutResult.NotLogged(DecisionResult.Refused refused)
                    && refused.reason() == DecisionResult.Refusal.ID_CONFLICT);
    assertExecuted(list, results);
    assertThat(rig.gateway.paidSlots).hasSize(3);
  }

  @Test
  void anOfferThatArrivesTwiceIsPaidOnce() {
    Rig rig = PlainPathTest.roomyRig(1);
    rig.network.setRepeats(1);
    List<Decision> list = RigEngine.decisions(Rig.BANK, 5);
    var results = send(rig, list);
    rig.run(2);

    assertExecuted(list, results);
    assertThat(rig.gateway.paidSlots).hasSize(5);
  }

  private static void delayAnswers(Rig rig) {
    rig.network.setLinkDelay(
        (from, _) -> Duration.ofSeconds(from.equals(rig.node(LEADER).name) ? 20 : 0));
  }

  @Test
  void whatALeaderLoggedWithoutAnsweringIsUnknownAndIsStillPaid() {
    Rig rig = PlainPathTest.roomyRig(1);
    delayAnswers(rig);
    var results = send(rig, List.of(Rig.decision("a")));
    rig.run(1.7);

    assertThat(results.get(0))
        .matches(result -> result instanceof PayoutResult.NotLogged(DecisionResult.Unknown _));
    rig.run(40);
    assertThat(rig.gateway.paidSlots).hasSize(1);
  }

  @Test
  void aNewLeaderGivesTheSlotThatTheOldOneDidNotTellOf() {
    Rig rig = PlainPathTest.roomyRig(1);
    delayAnswers(rig);
    List<Decision> list = List.of(Rig.decision("a"));
    var results = send(rig, list);
    rig.run(0.2);
    rig.node(LEADER).crash();
    rig.node(2).lead();
    rig.run(40);

    assertExecuted(list, results);
    assertThat(rig.gateway.paidSlots).hasSize(1);
  }

  @Test
  void withNoLeaderTheCallerHearsSoAfterOneWait() {
    Rig rig = PlainPathTest.roomyRig(1);
    rig.node(LEADER).leaveLaneWithoutLeader();
    rig.run(0.1);
    var results = send(rig, List.of(Rig.decision("a")));
    rig.run(1.7);

    assertThat(results.get(0))
        .matches(
            result ->
                result instanceof PayoutResult.NotLogged(DecisionResult.Retry retry)
                    && retry.reason() == DecisionResult.Delay.NO_LEADER);
  }
}
