package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.log.RefRig.decision;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.book.Origin;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.genesis.IdLanes;
import org.tallyway.runtime.flow.Urgency;

/** Callers who repeat payouts with a {@code ref}, as they are told to, at slow or silent lanes. */
class RefCrowdTest {
  private static final Origin BATCH = new Origin("engine", "b");
  private static final Duration READ_TIME = Duration.ofMillis(5);
  private static final Duration PAUSE = Duration.ofMillis(250);
  private static final int HOLDS = 200;
  private static final int RELEASES_OF_EACH = 5;

  private final Set<String> acknowledged = new HashSet<>();
  private RefRig log = new RefRig(1, 2).withUsualAgeLimit();

  @ParameterizedTest
  @ValueSource(strings = {"paid", "cancelled"})
  void aRepeatOfAPayoutThatHasEndedNeedsOnlyItsOwnLane(String outcome) {
    String wage = idsInLane("wage", 1, 1).getFirst();
    Decision back = decision(idsInLane("back", 0, 1).getFirst(), Kind.CLAWBACK, 100, wage);
    log.pay(wage, Kind.PAY, 100, null);
    if (outcome.equals("cancelled")) {
      log.turnedAway.add(back.id());
      log.pay(back);
      new Caller(log.rig).cancel(log.rig.node(2), back.id());
    }
    assertThat(log.pay(back)).isEqualTo(outcome);
    silenceLaneOne();

    assertThat(new Caller(log.rig).payOut(log.rig.node(2), back))
        .isInstanceOfSatisfying(
            PayoutResult.Logged.class,
            told -> assertThat(told.outcome().code()).isEqualTo(outcome));
  }

  @Test
  void aRepeatOfAnUnsentOneIsNotAcknowledgedOnItsOwnLanesWord() {
    String wage = idsInLane("wage", 1, 1).getFirst();
    Decision back = decision(idsInLane("back", 0, 1).getFirst(), Kind.CLAWBACK, 100, wage);
    log.pay(wage, Kind.PAY, 100, null);
    silenceLaneOne();

    repeat(log.rig.node(2), Origin.OPERATOR, back);
    log.rig.run(40);

    assertThat(log.outcome(back.id())).isEqualTo("not_sent");
    assertThat(acknowledged).isEmpty();
  }

  @Test
  void aCrowdDrainsAndLeavesRoomForACancellation() {
    long readsInTurn = -logHolds();
    for (Decision release : releases()) {
      repeat(log.rig.node(2), BATCH, release);
      log.rig.clock.runUntil(() -> acknowledged.contains(release.id()), Duration.ofSeconds(10));
    }
    readsInTurn += log.rig.node(0).reads;
    Duration work = READ_TIME.multipliedBy(readsInTurn);
    acknowledged.clear();

    logHolds();
    log.rig.node(0).readTime = READ_TIME;
    List<Decision> releases = releases();
    for (int i = 0; i < releases.size(); i++) {
      repeat(log.rig.node(i % Rig.REPLICAS), BATCH, releases.get(i));
    }
    log.rig.clock.runUntil(() -> acknowledged.size() > releases.size() / 2, work.multipliedBy(2));
    assertThat(acknowledged).as("within twice the work's time").hasSizeGreaterThan(500);
    var cancelled = new Caller(log.rig).startCancel(log.rig.node(2), List.of("spare"));
    log.rig.run(5);
    assertThat(cancelled).isCompleted();
    log.rig.clock.runUntil(() -> acknowledged.size() == releases.size(), work);
    assertThat(acknowledged).hasSameSizeAs(releases);

    log.rig.node(0).readTime = Duration.ZERO;
    assertThat(log.outcome("spare")).isEqualTo("cancelled");
    assertThat(IntStream.range(0, HOLDS))
        .as("each that was acknowledged has its part")
        .allMatch(i -> log.pay("late-" + i, Kind.RELEASE, 1, "hold-" + i).equals("over_ref"));
  }

  @Test
  void aCrowdAtASilentLaneKeepsNoOtherLanesPayoutWaiting() {
    String near = idsInLane("wage", 0, 1).getFirst();
    String far = idsInLane("wage", 1, 1).getFirst();
    log.pay(near, Kind.PAY, 100, null);
    silenceLaneOne();
    for (String id : idsInLane("stuck", 0, 200)) {
      repeat(log.rig.node(2), BATCH, decision(id, Kind.CLAWBACK, 1, far));
    }
    log.rig.run(20);

    List<String> others = idsInLane("back", 0, 20);
    others.forEach(id -> repeat(log.rig.node(2), BATCH, decision(id, Kind.CLAWBACK, 1, near)));
    log.rig.run(0.5);

    assertThat(acknowledged).containsExactlyInAnyOrderElementsOf(others);
  }

  /** In a batch that nobody approves, in a new rig. It gives the leader's reads so far. */
  private long logHolds() {
    log = new RefRig(1, 1).withUsualAgeLimit();
    log.engine().send(BATCH, List.of(decision("spare", Kind.PAY, 100, null)));
    log.engine()
        .send(
            BATCH,
            IntStream.range(0, HOLDS)
                .mapToObj(i -> decision("hold-" + i, Kind.HOLD, 100, null))
                .toList());
    return log.rig.node(0).reads;
  }

  private static List<Decision> releases() {
    return IntStream.range(0, HOLDS * RELEASES_OF_EACH)
        .mapToObj(
            i -> decision("freed-" + i, Kind.RELEASE, 100 / RELEASES_OF_EACH, "hold-" + i % HOLDS))
        .toList();
  }

  private void repeat(RigNode at, Origin origin, Decision payout) {
    at.core
        .payouts()
        .pay(
            at.loop,
            origin,
            List.of(payout),
            Urgency.INSTANT,
            Duration.ofSeconds(1),
            (_, result) -> {
              if (result instanceof PayoutResult.Logged) {
                acknowledged.add(payout.id());
              } else {
                at.loop.schedule(PAUSE, () -> repeat(at, origin, payout));
              }
            });
  }

  private void silenceLaneOne() {
    log.rig.network.setReachable(
        (from, to) -> Rig.names(1).contains(from) == Rig.names(1).contains(to));
  }

  private List<String> idsInLane(String prefix, int lane, int count) {
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> prefix + "-" + number)
        .filter(id -> IdLanes.laneOf(log.rig.board.genesis, Decision.hashOfId(id), 2) == lane)
        .limit(count)
        .toList();
  }
}
