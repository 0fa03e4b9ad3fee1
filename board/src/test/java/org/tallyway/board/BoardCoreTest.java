package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.board.audit.Replay;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.BoardUnreachableException;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.PartySignature;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.testkit.MemoryKeyValue;

class BoardCoreTest {
  private final BoardRig rig = new BoardRig(10, Timing.DEFAULT);
  private final Cast cast = rig.cast;

  @Test
  void aDemandSentToAFollowerIsQueuedThenOpenThenAnswered() {
    rig.elect(4);
    assertThat(
            rig.clock.runUntil(
                () -> rig.nodes.getFirst().core().replica().leader().equals(Optional.of("board-4")),
                Duration.ofMillis(100)))
        .as("the follower hears of the leader")
        .isTrue();
    Cast.Filled window = cast.fill(rig.reserve(0), 9);
    rig.seal(window.seal());
    List<Filing> filings = List.of(window.demand(3));
    assertThat(rig.await(rig.client.demand(filings)).value())
        .containsExactly(new Progress.Queued());
    rig.clock.runFor(Duration.ofMillis(100));
    assertThat(rig.await(rig.client.demand(filings)).value())
        .singleElement()
        .isInstanceOf(Progress.Open.class);
    assertThat(rig.nodes.get(2).metrics().scrape())
        .contains("tallyway_board_demand_deadline_seconds 600\n");

    OpenDemand open = rig.await(rig.client.openDemands(0, 10)).value().demands().getFirst();
    rig.await(rig.client.answer(List.of(window.answer(open.demand()))));
    rig.clock.runFor(Duration.ofMillis(100));
    assertThat(rig.await(rig.client.demand(filings)).value())
        .singleElement()
        .isInstanceOf(Progress.Answered.class);
  }

  @Test
  void aFeedHearsTheBoardWithinASecondHoweverLongItWasCutOff() {
    var feed = new StatusFeed(rig.client, rig.loop, StatusFeed.Pace.EVERY_BLOCK);
    for (int cutMillis = 1000; cutMillis <= 10_000; cutMillis += 500) {
      rig.cutOffClient();
      rig.clock.runFor(Duration.ofMillis(cutMillis));
      var before = feed.latest();
      rig.silence();
      assertThat(rig.clock.runUntil(() -> !feed.latest().equals(before), Duration.ofSeconds(1)))
          .as("after %d ms", cutMillis)
          .isTrue();
    }
  }

  @Test
  void noSecondHoldsOverTwentyBlocksAndBoardTimeNeverRunsAheadThroughLeaderChanges() {
    Cast.Filled window = cast.fill(rig.reserve(0), 2_000);
    Deque<Long> heights = new ArrayDeque<>();
    long busiest = 0;
    for (int ms = 0; ms < 15_000; ms += 10) {
      rig.client.demand(List.of(window.demand(ms / 10)));
      if (ms > 3_000 && cast.random.nextInt(40) == 0) {
        rig.nodes.forEach(RigNode::handOver);
        rig.nodes.forEach(
            node ->
                node.loop().skewUtc(Duration.ofHours(cast.random.nextInt(-1_000_000, 1_000_000))));
      }
      rig.clock.runFor(Duration.ofMillis(10));
      Status status = rig.committed(3).status();
      assertThat(status.timeMs()).isLessThanOrEqualTo(rig.clock.nanoTime() / 1_000_000);
      heights.add(status.height());
      if (heights.size() > 100) {
        busiest = Math.max(busiest, status.height() - heights.remove());
      }
    }
    assertThat(busiest).isEqualTo(20);
  }

  @Test
  void withoutCertificatesBoardTimeStopsSoNoDeadlinePassesUnseen() {
    rig.reserve(0);
    long certifiedMs = rig.status().timeMs();
    rig.silence(3, 4, 5, 6);
    rig.clock.runFor(Duration.ofMinutes(1));
    assertThat(rig.committed(0).status().timeMs()).isLessThanOrEqualTo(certifiedMs + 2_000);
    assertThat(rig.nodes.getFirst().core().health().ready()).isFalse();
    assertThatThrownBy(rig::status).hasCauseInstanceOf(BoardUnreachableException.class);

    rig.silence();
    rig.clock.runFor(Duration.ofSeconds(1));
    rig.seal(cast.emptySeal(0, 0));
    assertThat(
            rig.await(rig.client.report(List.of(new Report(new Evidence.MissedSeal(0, 0), null))))
                .value())
        .singleElement()
        .isInstanceOf(Progress.Refused.class);
  }

  @Test
  void anyFourNodesServeWhatWasConfirmedEvenAfterLosingUnflushedState() {
    ReservedWindow window = rig.reserve(0);
    Cast.Filled sealed = cast.fill(window, 1);
    rig.seal(sealed.seal());
    Evidence evidence =
        new Evidence.DoubleReceipt(sealed.receipt(0), cast.fill(window, 1).receipt(0));
    assertThat(rig.await(rig.client.report(List.of(new Report(evidence, "union")))).value())
        .singleElement()
        .isInstanceOf(Progress.Convicted.class);

    IntStream.range(0, 3).forEach(node -> rig.nodes.get(node).kill());
    IntStream.range(3, 7).forEach(rig::crash);
    rig.clock.runFor(Duration.ofSeconds(1));
    IntStream.range(3, 7).forEach(node -> rig.nodes.get(node).recoverByForce());
    rig.elect(5);
    BoardClient stranger = rig.newClient();
    assertThat(rig.await(stranger.convictions(0, 10)).value())
        .extracting(proven -> proven.item().evidence())
        .containsExactly(evidence);
    assertThat(rig.await(stranger.windows(0, 0, 10)).value())
        .extracting(proven -> proven.item().root())
        .containsExactly(sealed.seal().message().root());
    assertThat(rig.await(stranger.funds()).value().balances().get(1)).isEqualTo(Cast.BOND / 100);
  }

  @Test
  void aFeedLeavesSilentNodesQuicklyAndAgesOnlyWhileTheHeightStands() {
    StatusFeed feed = new StatusFeed(rig.client, rig.loop, StatusFeed.Pace.LIGHT);
    assertThat(feed.age()).isEqualTo(StatusFeed.UNKNOWN_AGE);
    rig.elect(6);
    rig.clock.runFor(Duration.ofSeconds(1));
    rig.silence(0, 1, 2);
    for (int i = 0; i < 50; i++) {
      rig.clock.runFor(Duration.ofMillis(100));
      assertThat(feed.age()).isLessThan(Duration.ofMillis(2_500));
    }
    assertThat(rig.clock.await(feed.refresh())).isTrue();

    rig.silence(0, 1, 2, 6);
    rig.clock.runFor(Duration.ofSeconds(20));
    assertThat(feed.age()).isGreaterThan(Duration.ofSeconds(19));
    assertThat(rig.clock.await(feed.refresh())).isFalse();
  }

  @Test
  void anAuditRecomputesTheCertifiedStatusAndCatchesAnyOther() {
    rig.seal(cast.fill(rig.reserve(0), 5).seal());
    Certificate certificate = rig.await(rig.client.funds()).certificate();
    Status status = certificate.status();
    Replay replay = new Replay(new MemoryKeyValue(), 1, cast.genesis);
    rig.nodes
        .get(2)
        .store()
        .blocks(
            1,
            status.height(),
            raw -> {
              replay.accept(raw);
              return true;
            });
    assertThat(replay.finish(certificate).replayed()).isTrue();

    Status lie =
        new Status(
            status.height(),
            status.blockHash(),
            status.timeMs(),
            status.utcMs(),
            Standing.SUSPENDED,
            1,
            0,
            status.balancesHash(),
            status.keys(),
            status.lanes(),
            status.convictions(),
            status.notices(),
            0);
    List<PartySignature> liars =
        IntStream.range(0, 4)
            .mapToObj(
                i -> new PartySignature(i, cast.parties.get(i).sign(lie.signedBytes(cast.genesis))))
            .toList();
    assertThatThrownBy(() -> replay.finish(new Certificate(lie, liars)))
        .hasMessageContaining("not what the blocks give");
  }
}
