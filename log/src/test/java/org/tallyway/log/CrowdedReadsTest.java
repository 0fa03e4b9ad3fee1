package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.EventPage;
import org.tallyway.client.payout.PayoutFilter;
import org.tallyway.client.payout.Resumed;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;

/** A leader refuses only what it has no room for, says so, and works for nobody who has left. */
class CrowdedReadsTest {
  private final Rig rig = new Rig(1, 1);
  private final RigEngine engine = new RigEngine(rig, rig.node(1));

  @Test
  void anIdleLaneResumesAndCancelsTheLongestListOfTheLongestIds() {
    List<String> ids =
        IntStream.range(0, ListRequest.MAX_ITEMS)
            .mapToObj(i -> "x".repeat(Decision.MAX_ID_BYTES - 5) + (10_000 + i))
            .toList();

    assertThat(rig.clock.await(engine.lookUps().resume(ids)).results())
        .hasSameSizeAs(ids)
        .allMatch(result -> result.status() == Resumed.Status.NO_SUCH_ID);
    assertThat(rig.clock.await(engine.lookUps().cancel(rig.node(1).loop, ids)))
        .hasSameSizeAs(ids)
        .allMatch(PaymentResult.Barred.class::isInstance);
  }

  @Test
  void aSearchThroughABacklogEndsWhenItsCallerLeaves() {
    rig.gateway.bankDown = true;
    engine.send(RigEngine.decisions(Rig.BANK, 3000));
    var noneMatch = new PayoutFilter(Optional.of(PaymentOutcome.AT_BANK), false, Duration.ZERO);

    assertThat(rig.clock.await(engine.lookUps().firstPage(noneMatch, () -> false)).next())
        .as("where the search stopped for a caller who waited")
        .isEmpty();
    assertThat(rig.clock.await(engine.lookUps().firstPage(noneMatch, () -> true)).next())
        .as("where it stopped for one who left")
        .isPresent();
  }

  @Test
  void aCrowdedFeedSaysThatItIsOverloadedAndNotThatItHasNoLeader() {
    List<CompletableFuture<EventPage>> pages =
        Stream.generate(() -> engine.lookUps().events(Optional.empty())).limit(500).toList();
    rig.run(5);

    assertThat(pages.stream().map(CrowdedReadsTest::status).distinct())
        .containsExactlyInAnyOrder(200, 429);
  }

  @Test
  void ofACrowdOfLongCancellationsSomeSucceedAndTheRestAreRefusedAndOtherWorkGoesOn() {
    engine.pay(Rig.decision("paid"));
    List<String> ids = IntStream.range(0, 1000).mapToObj(i -> "absent " + i).toList();
    rig.node(0).group.stall();
    List<CompletableFuture<List<PaymentResult>>> crowd =
        Stream.generate(() -> engine.lookUps().cancel(rig.node(1).loop, ids)).limit(100).toList();
    rig.run(0.2);
    rig.node(0).group.flow();

    assertThat(engine.lookUp("paid").outcome()).isEqualTo(PaymentOutcome.PAID);
    assertThat(engine.pay(Rig.decision("meanwhile")).isExecuted()).isTrue();
    rig.run(5);

    assertThat(crowd).allMatch(CompletableFuture::isDone);
    assertThat(crowd.stream().map(CrowdedReadsTest::status).distinct())
        .containsExactlyInAnyOrder(200, 429);
  }

  @Test
  void aLongPollOfTheFeedEndsWhenItsCallerLeaves() {
    var left = new AtomicBoolean();
    CompletableFuture<EventPage> poll = engine.lookUps().poll(Duration.ofSeconds(60), left::get);
    rig.run(5);
    assertThat(poll).isNotDone();

    left.set(true);
    rig.run(0.5);

    assertThat(poll).isDone();
  }

  private static int status(CompletableFuture<?> answer) {
    return answer.isCompletedExceptionally() ? ((Problem) answer.exceptionNow()).status() : 200;
  }
}
