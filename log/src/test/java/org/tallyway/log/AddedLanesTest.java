package org.tallyway.log;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.LogState;
import org.tallyway.client.payout.EventPage;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.payout.PayoutFilter;
import org.tallyway.client.payout.PayoutPage;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.intake.LookUps;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;

class AddedLanesTest {
  private final Rig rig = new Rig(1, 1);

  @Test
  void newIdsSpreadOverTheLanesAndOldOnesKeepTheirReceipts() {
    List<Decision> old = decisions("old", 60);
    List<Issued> before = issue(rig.node(0), old);
    grow(4);

    assertThat(issue(rig.node(10), old)).isEqualTo(before);
    assertThat(rig.decide(rig.node(7), Rig.decision("old-3", 1, 999)))
        .isInstanceOfSatisfying(
            DecisionResult.Refused.class,
            refused -> assertThat(refused.reason()).isEqualTo(DecisionResult.Refusal.ID_CONFLICT));
    Map<Integer, Long> shares =
        issue(rig.node(1), decisions("new", 800)).stream()
            .collect(groupingBy(Issued::lane, counting()));
    assertThat(shares.values()).hasSize(4).allMatch(share -> share > 160 && share < 240);
    rig.assertSealsMatchReceipts();
  }

  @Test
  void onceItsIdsAreCopiedALaneNeedsNoEarlierLaneForANewId() {
    issue(rig.node(0), decisions("old", 60));
    grow(2);
    rig.run(10);
    List<RigNode> first = rig.nodes.subList(0, Rig.REPLICAS);
    first.forEach(RigNode::crash);
    // Its new leader has restarted, and has only what its disk kept.
    rig.node(4).persist();
    rig.node(4).crash();
    rig.node(4).restart();
    rig.run(1);
    rig.node(4).lead();
    rig.run(2);

    List<DecisionResult> results = rig.clock.await(rig.send(rig.node(5), decisions("new", 100)));
    assertThat(results.stream().filter(Issued.class::isInstance).count()).isBetween(35L, 65L);
    assertThat(rig.clock.await(rig.send(rig.node(5), decisions("old", 60))))
        .noneMatch(DecisionResult::isFinal);
  }

  @Test
  void aLaneWhoseNodesDoNotRunTakesNoIdsAndOpensNoWindow() {
    rig.board.addLanes(3);
    rig.run(40);
    assertThat(issue(rig.node(1), decisions("early", 50))).allMatch(issued -> issued.lane() == 0);
    assertThat(rig.board.lanes.get(2).reserved).isEmpty();
  }

  @Test
  void nodesThatStartBeforeTheirLaneIsAddedForwardUntilThen() {
    rig.startLanes(2);
    rig.run(5);
    assertThat(issue(rig.node(3), decisions("early", 50))).allMatch(issued -> issued.lane() == 0);
  }

  @Test
  void nothingIsRefusedWhileTheLanesTakeOver() {
    issue(rig.node(0), decisions("old", 200));
    rig.startLanes(4);
    rig.board.addLanes(4);
    for (int round = 0; round < 200; round++) {
      long began = rig.clock.nanoTime();
      issue(rig.node(round % rig.nodes.size()), decisions("round" + round, 5));
      assertThat(Duration.ofNanos(rig.clock.nanoTime() - began)).isLessThan(Duration.ofMillis(100));
      rig.run(0.025);
    }
    assertThat(issue(rig.node(0), decisions("late", 50))).anyMatch(issued -> issued.lane() == 3);
  }

  @Test
  void aLaneThatIsAddedDuringAPauseOpensNoWindowUntilItEnds() {
    rig.assertSealsMatchReceipts();
    grow(2);
    assertThat(rig.board.lanes.get(1).reserved).isEmpty();
    assertThat(rig.clock.await(rig.send(rig.node(3), decisions("paused", 20))))
        .allMatch(DecisionResult.Retry.class::isInstance);
    rig.order(rig.node(0), Control.Order.RESUME);
    rig.run(5);
    assertThat(issue(rig.node(3), decisions("paused", 20))).anyMatch(issued -> issued.lane() == 1);
  }

  @Test
  void payoutsFromBothSidesOfTheStepAreListedFinishedAndInTheFeedOfANodeThatMissedIt() {
    rig.gateway.bankDown = true;
    RigNode unaware = rig.node(2);
    payOut(unaware, decisions("old", 20));
    String cursor = rig.clock.await(lookUps(unaware).events(Optional.empty())).next();
    unaware.reachesBoard = false;
    grow(3);
    payOut(rig.node(4), decisions("new", 20));
    payOut(rig.node(7), decisions("old", 20));
    List<String> all = new ArrayList<>(ids(decisions("old", 20)));
    all.addAll(ids(decisions("new", 20)));

    assertThat(unsent(unaware)).containsExactlyInAnyOrderElementsOf(all);
    assertThat(rig.clock.await(lookUps(unaware).find(all))).containsOnlyKeys(all);
    assertThat(rig.clock.await(lookUps(rig.node(8)).find(List.of("never")))).isEmpty();

    rig.gateway.bankDown = false;
    rig.run(5);
    assertThat(rig.gateway.paidSlots).hasSize(40);
    EventPage page = rig.clock.await(lookUps(unaware).events(Optional.of(cursor)));
    assertThat(page.events().stream().filter(event -> event.outcome() == PaymentOutcome.PAID))
        .extracting(PayoutEvent::id)
        .containsExactlyInAnyOrderElementsOf(all);
  }

  @Test
  void aNodeThatMissedTheStepPausesAndResumesEveryLane() {
    RigNode unaware = cutOffFromTheBoard();
    grow(3);

    rig.order(unaware, Control.Order.PAUSE);
    rig.run(5);
    LogState paused = rig.order(unaware, Control.Order.PAUSE);

    assertThat(paused.lanes()).hasSize(3).allMatch(LogState.LaneState::sealed);
    assertThat(rig.clock.await(rig.send(rig.node(4), decisions("paused", 30))))
        .allMatch(DecisionResult.Retry.class::isInstance);
    assertThat(rig.order(unaware, Control.Order.RESUME).lanes())
        .hasSize(3)
        .noneMatch(LogState.LaneState::paused);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aNodeThatMissedTheStepTakesAnotherNodesCursorForTheFeed(int payoutsSince) {
    RigNode unaware = cutOffFromTheBoard();
    grow(2);
    payOut(rig.node(4), decisions("new", payoutsSince));
    rig.run(5);
    String cursor = rig.clock.await(lookUps(rig.node(4)).events(Optional.empty())).next();
    assertThat(cursor).contains(".");

    assertThat(rig.clock.await(lookUps(unaware).events(Optional.of(cursor))).events()).isEmpty();
    CompletableFuture<EventPage> invented = lookUps(unaware).events(Optional.of("0.0.1"));
    rig.run(1);
    assertThat(invented.exceptionNow()).hasMessageContaining("'after' must be");
  }

  @Test
  void aNodeThatMissedTheStepTakesAnotherNodesCursorForAList() {
    rig.gateway.bankDown = true;
    RigNode unaware = cutOffFromTheBoard();
    grow(2);
    payOut(rig.node(4), decisions("new", 20));
    var filter = new PayoutFilter(Optional.of(PaymentOutcome.NOT_SENT), false, Duration.ZERO);
    PayoutPage first = rig.clock.await(lookUps(rig.node(4)).list(filter, Optional.empty()));

    PayoutPage second = rig.clock.await(lookUps(unaware).list(filter, first.next()));

    assertThat(second.payouts()).isNotEmpty().hasSize(20 - first.payouts().size());
  }

  /** The wait ends the status call that it had under way. */
  private RigNode cutOffFromTheBoard() {
    rig.node(2).reachesBoard = false;
    rig.run(5);
    return rig.node(2);
  }

  private List<String> unsent(RigNode node) {
    var filter = new PayoutFilter(Optional.of(PaymentOutcome.NOT_SENT), false, Duration.ZERO);
    List<String> listed = new ArrayList<>();
    Optional<String> cursor = Optional.empty();
    do {
      PayoutPage page = rig.clock.await(lookUps(node).list(filter, cursor));
      page.payouts().stream().map(Payout::id).forEach(listed::add);
      cursor = page.next();
    } while (cursor.isPresent());
    return listed;
  }

  private void payOut(RigNode node, List<Decision> decisions) {
    List<PayoutResult> results = new ArrayList<>();
    node.core
        .payouts()
        .pay(
            node.loop,
            decisions,
            Priority.INSTANT.urgency(),
            Duration.ofSeconds(1),
            (_, result) -> results.add(result));
    rig.run(1.5);
    assertThat(results).hasSameSizeAs(decisions).allMatch(PayoutResult.Logged.class::isInstance);
  }

  private void grow(int lanes) {
    rig.startLanes(lanes);
    rig.board.addLanes(lanes);
    rig.run(4);
  }

  private List<Issued> issue(RigNode node, List<Decision> decisions) {
    List<DecisionResult> results = rig.clock.await(rig.send(node, decisions));
    assertThat(results).allMatch(Issued.class::isInstance);
    return results.stream().map(Issued.class::cast).toList();
  }

  private static LookUps lookUps(RigNode node) {
    return new LookUps(node.core.payouts());
  }

  private static List<Decision> decisions(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> Rig.decision(prefix + "-" + i, i % 7, 5))
        .toList();
  }

  private static List<String> ids(List<Decision> decisions) {
    return decisions.stream().map(Decision::id).toList();
  }
}
