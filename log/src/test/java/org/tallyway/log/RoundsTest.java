package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.store.RecentBatches;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.runtime.flow.Urgency;

/** Each row of a request goes its own way, and waits for no other. */
class RoundsTest {
  private static final Duration LONG = Duration.ofSeconds(20);

  private Rig rig = PlainPathTest.roomyRig(1);
  private final List<PayoutResult> results = new ArrayList<>();

  /** The gateway keeps putting these ids off, so they stay open. */
  private final Set<String> slow = new HashSet<>();

  RoundsTest() {
    var later = new PaymentReply(new PaymentResult.Retry(PaymentResult.Delay.STALE_STATUS, "", 50));
    rig.gateway.script =
        receipt -> Optional.of(later).filter(_ -> slow.contains(receipt.open().id()));
  }

  @Test
  void aRepeatAndARefusalTakeNoNewRowOutOfItsFrame() {
    send(0, LONG, Rig.decision("old"));
    rig.run(1);
    var unknownBank = new Decision("odd", "w", Kind.PAY, 1, "EUR", "none", "A1", null, null, null);

    send(0, LONG, Rig.decision("a"), Rig.decision("old"), unknownBank, Rig.decision("b"));
    rig.run(0.2);

    assertThat(rig.gateway.frames).containsExactly(1, 2);
    assertThat(executed()).containsExactlyInAnyOrder("old", "old", "a", "b");
    assertThat(results).hasSize(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aRepeatOfAnOpenPayoutReadsNoBookAndAsksNobody(int node) {
    slow.add("a");
    send(0, LONG, Rig.decision("a"));
    rig.run(1.2);
    // No read of the book gets past the writers.
    rig.node(0).writers.pause();
    int asked = rig.gateway.askedAbout;

    send(node, LONG, Rig.decision("a"));
    rig.run(0.2);
    slow.clear();
    rig.run(0.3);

    assertThat(executed()).containsExactly("a", "a");
    assertThat(results.getLast()).isEqualTo(results.getFirst());
    assertThat(rig.gateway.askedAbout).isEqualTo(asked);
  }

  @Test
  void aRepeatWhoseTimeRunsOutIsToldWhatTheLedgerKnows() {
    slow.add("a");
    send(0, Duration.ZERO, Rig.decision("a"));
    rig.run(1.2);
    long slot = ((PayoutResult.Logged) results.removeFirst()).issued().slot();
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.PAID));

    send(0, Duration.ofSeconds(1), Rig.decision("a"));
    rig.run(1.01);

    assertThat(executed()).containsExactly("a");
  }

  @Test
  void singleRepeatsOfPaidPayoutsShareReadsOfTheLedger() {
    List<Decision> all = RigEngine.decisions(Rig.BANK, 100);
    send(0, LONG, all.toArray(Decision[]::new));
    rig.run(2);
    int questions = rig.gateway.questions;

    for (Decision each : all) {
      send(0, LONG, each);
      rig.run(0.001);
    }
    rig.run(0.1);

    assertThat(executed()).hasSize(200);
    assertThat(rig.gateway.questions - questions).isBetween(1, 10);
    assertThat(rig.gateway.presented).isEqualTo(100);
  }

  @Test
  void everyReplicaRemembersTheLastSecondsCashOuts() {
    send(0, LONG, Rig.decision("a"));
    rig.run(20);
    long slot = ((PayoutResult.Logged) results.getFirst()).issued().slot();
    RecentBatches follower = rig.node(1).core.lane().machine().orElseThrow().store().recent();

    assertThat(follower.find(slot)).isPresent();
    rig.run(20);
    assertThat(follower.find(slot)).isEmpty();
  }

  @Test
  void aSlowBankHoldsBackNoOtherAnswerAtAFollowerAndItsOwnOutlastsTheLeader() {
    slow.add("slow");
    send(1, LONG, Rig.decision("slow"), Rig.decision("quick"));
    rig.run(4);
    assertThat(executed()).containsExactly("quick");

    rig.node(0).crash();
    rig.run(1);
    slow.clear();
    rig.node(2).lead();
    rig.run(1);

    assertThat(executed()).containsExactly("quick", "slow");
    assertThat(rig.gateway.paidSlots).hasSize(2);
  }

  @Test
  void payoutsWaitForAWindowInOrderUntilTheirCallersWouldNot() {
    rig.board.running = false;
    rig.run(20);

    send(0, Duration.ofSeconds(1), Rig.decision("impatient"));
    for (String id : List.of("a", "b", "c")) {
      send(1, LONG, Rig.decision(id));
      rig.run(1);
    }
    assertThat(results.removeFirst())
        .matches(
            result ->
                result instanceof PayoutResult.NotLogged(DecisionResult.Retry retry)
                    && retry.reason() == DecisionResult.Delay.NO_WINDOW);
    assertThat(results).isEmpty();
    rig.board.running = true;
    rig.run(2);

    assertThat(executed()).containsExactly("a", "b", "c");
    assertThat(results).map(each -> ((PayoutResult.Logged) each).issued().slot()).isSorted();
  }

  @Test
  void aRowWaitsForNoRefButItsOwn() {
    rig = PlainPathTest.roomyRig(2);
    rig.node(Rig.REPLICAS).leaveLaneWithoutLeader();
    var hold =
        new Decision(
            idIn(0, "h"), "w", Kind.HOLD, 1, "EUR", Rig.BANK, "A1", null, null, idIn(1, "p"));

    send(0, LONG, hold, Rig.decision(idIn(0, "wage")));
    rig.run(0.1);

    assertThat(executed()).containsExactly(idIn(0, "wage"));
    assertThat(results).hasSize(1);
  }

  @Test
  void aCancellationAndARefWaitForNoLookUp() {
    var engine = new RigEngine(rig, rig.node(1));
    engine.pay(Rig.decision("wage"));
    rig.node(0).queries.pause();
    var lookUp = engine.lookUps().lookUp("wage");
    var feed = engine.lookUps().events(Optional.empty());

    var cancelled = engine.lookUps().cancel(rig.node(1).loop, List.of("unused"));
    send(1, LONG, new Decision("h", "w", Kind.HOLD, 1, "EUR", Rig.BANK, "A1", null, null, "wage"));
    rig.run(1.4);

    assertThat(cancelled.getNow(List.of()))
        .singleElement()
        .isInstanceOf(PaymentResult.Barred.class);
    assertThat(executed()).containsExactly("h");
    assertThat(List.of(lookUp, feed)).noneMatch(CompletableFuture::isDone);
  }

  private String idIn(int lane, String name) {
    return IntStream.iterate(0, i -> i + 1)
        .mapToObj(i -> name + i)
        .filter(id -> rig.board.genesis.laneOf(Decision.hashOfId(id)) == lane)
        .findFirst()
        .orElseThrow();
  }

  private List<String> executed() {
    return results.stream()
        .filter(result -> result instanceof PayoutResult.Logged logged && logged.isExecuted())
        .map(result -> ((PayoutResult.Logged) result).issued().id())
        .toList();
  }

  private void send(int node, Duration wait, Decision... decisions) {
    RigNode at = rig.node(node);
    at.core
        .payouts()
        .pay(
            at.loop, List.of(decisions), Urgency.INSTANT, wait, (_, result) -> results.add(result));
  }
}
