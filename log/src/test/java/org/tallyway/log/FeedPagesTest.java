package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.payout.EventPage;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.log.query.Feed;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.http.Problem;

/** How a reader chooses its part of the feed. */
class FeedPagesTest {
  private static final OptionalInt ALL = OptionalInt.empty();

  private final Rig rig = new Rig(1, 2);
  private final RigEngine engine = new RigEngine(rig, rig.node(2));

  @Test
  void aReaderThatStartsNowGetsJustTheLaterEventsOfEveryLane() {
    pay("before", 40);
    EventPage end = page(Optional.of(EventPage.NOW), ALL, 100);
    List<String> later = pay("after", 40);

    assertThat(end.events()).isEmpty();
    assertThat(end.lanes()).isEqualTo(2);
    assertThat(read(Optional.of(end.next()), ALL, 100))
        .extracting(PayoutEvent::id)
        .containsExactlyInAnyOrderElementsOf(later);
  }

  @Test
  void readersOfSingleLanesThatStartFromOneCursorShareTheEventsOut() {
    pay("before", 40);
    Optional<String> cursor = Optional.of(page(Optional.empty(), ALL, 10).next());
    pay("after", 40);
    List<PayoutEvent> all = read(cursor, ALL, 100);

    for (int lane : List.of(0, 1)) {
      assertThat(read(cursor, OptionalInt.of(lane), 7))
          .isNotEmpty()
          .isEqualTo(all.stream().filter(event -> event.lane() == lane).toList());
    }
    String afterLaneOne = page(cursor, OptionalInt.of(1), 100).next();
    assertThat(read(Optional.of(afterLaneOne), ALL, 100))
        .isEqualTo(all.stream().filter(event -> event.lane() == 0).toList());
  }

  @Test
  void aLaneThatTheLogLacksIsRefused() {
    CompletableFuture<EventPage> page =
        engine.lookUps().events(Optional.empty(), OptionalInt.of(2), 1);
    rig.run(1);

    assertThat(page.exceptionNow())
        .isInstanceOfSatisfying(
            Problem.class, problem -> assertThat(problem.status()).isEqualTo(400));
  }

  @Test
  void theEndIsNotGivenWhileALaneCannotSayItsOwn() {
    pay("before", 40);
    rig.nodes.subList(Rig.REPLICAS, 2 * Rig.REPLICAS).forEach(RigNode::crash);
    CompletableFuture<EventPage> end = engine.lookUps().events(Optional.of(EventPage.NOW));
    rig.run(20);

    assertThat(end.exceptionNow())
        .isInstanceOfSatisfying(
            Problem.class, problem -> assertThat(problem.status()).isEqualTo(503));
  }

  @Test
  void eventsOutOfTheOrderOfTheirSlotsKeepTheirOrderAndTheirDecisionsInPagesOfAnySize() {
    rig.gateway.bankDown = true;
    List<String> ids = new ArrayList<>(pay("late", 700));
    Collections.shuffle(ids, new Random(1));
    for (int from = 0; from < 100; from += 10) {
      rig.clock.await(engine.lookUps().cancel(rig.node(2).loop, ids.subList(from, from + 10)));
      rig.run(1);
    }

    List<PayoutEvent> singly = read(Optional.empty(), OptionalInt.of(0), 1);
    List<PayoutEvent> together = read(Optional.empty(), OptionalInt.of(0), Feed.MOST_EVENTS);

    assertThat(together).isEqualTo(singly);
    List<Long> slots = together.stream().map(PayoutEvent::slot).toList();
    assertThat(slots).isNotEqualTo(slots.stream().sorted().toList());
    assertThat(read(Optional.empty(), ALL, Feed.MOST_EVENTS))
        .filteredOn(event -> event.outcome() == PaymentOutcome.CANCELLED)
        .extracting(event -> event.particulars().decision().orElseThrow())
        .containsExactlyInAnyOrderElementsOf(ids.stream().limit(100).map(Rig::decision).toList());
  }

  @Test
  void theNextPageIsReadAheadForAReaderThatIsBehindAndNothingIsSkipped() {
    pay("early", 1500);
    OptionalInt lane = OptionalInt.of(0);
    List<PayoutEvent> early = read(Optional.empty(), lane, 100);
    EventPage first = page(Optional.empty(), lane, 600);
    rig.run(0.5);
    pay("late", 100);

    EventPage second = page(Optional.of(first.next()), lane, 600);
    List<PayoutEvent> rest = read(Optional.of(second.next()), lane, 600);

    assertThat(second.events()).isNotEmpty().isEqualTo(early.subList(600, early.size()));
    assertThat(rest).isNotEmpty().allMatch(event -> event.id().startsWith("late"));
    assertThat(read(Optional.of(first.next()), lane, 600))
        .isEqualTo(Stream.concat(second.events().stream(), rest.stream()).toList());
  }

  @Test
  void aReaderThatGivesUpBeforeALongPageIsMadeGetsItWhenItAsksAgain() {
    List<String> ids = pay("early", 3000);
    rig.nodes.forEach(node -> node.queryTime = Duration.ofMillis(1200));
    List<PayoutEvent> all = new ArrayList<>();
    Optional<String> cursor = Optional.empty();

    for (int tries = 0; tries < 12 && all.size() < ids.size(); tries++) {
      CompletableFuture<EventPage> page = engine.lookUps().events(cursor, ALL, 2000);
      if (rig.clock.runUntil(page::isDone, Duration.ofSeconds(3))) {
        all.addAll(page.join().events());
        cursor = Optional.of(page.join().next());
      }
    }

    assertThat(all).extracting(PayoutEvent::id).containsExactlyInAnyOrderElementsOf(ids);
  }

  private List<String> pay(String prefix, int count) {
    List<Decision> decisions =
        IntStream.range(0, count).mapToObj(i -> Rig.decision(prefix + "-" + i)).toList();
    var _ = engine.send(decisions);
    rig.run(2);
    return decisions.stream().map(Decision::id).toList();
  }

  private List<PayoutEvent> read(Optional<String> from, OptionalInt lane, int limit) {
    List<PayoutEvent> all = new ArrayList<>();
    for (EventPage page = page(from, lane, limit);
        !page.events().isEmpty();
        page = page(Optional.of(page.next()), lane, limit)) {
      assertThat(page.events()).hasSizeLessThanOrEqualTo(limit);
      all.addAll(page.events());
    }
    return all;
  }

  private EventPage page(Optional<String> after, OptionalInt lane, int limit) {
    return rig.clock.await(engine.lookUps().events(after, lane, limit));
  }
}
