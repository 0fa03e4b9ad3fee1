package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.book.Origin;
import org.tallyway.log.store.Bookkeeper;
import org.tallyway.protocol.archive.RawEntry;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Urgency;

/**
 * Some replicas write 1,000 rows a second, and the lane is offered 3,000. The stand-in board fails
 * a test as soon as a window passes its deadline unsealed.
 */
class SlowWritersTest {
  private static final int ROWS_IN_TENTH = 300;

  private final Rig rig = PlainPathTest.roomyRig(1);
  private final List<DecisionResult> results = new ArrayList<>();
  private Duration forARow = Duration.ofMillis(1);
  private int offered;

  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "1, true"})
  void payoutsWaitAndEverySealIsWithinHalfOfItsTime(int firstSlow, boolean instant) {
    IntStream.range(firstSlow, 3).forEach(this::slowDown);

    offerFor(25, instant ? Urgency.INSTANT : Urgency.BULK);
    rig.run(20);

    assertThat(rig.board.lanes.getFirst().records)
        .map(each -> each.sealedAtMs() - each.reserved().reservedAtMs())
        .allMatch(millis -> millis < 15_000);
    assertThat(results).hasSize(offered);
    assertThat(results)
        .filteredOn(DecisionResult.Issued.class::isInstance)
        .hasSizeGreaterThan(20_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void oneSlowReplicaKeepsNobodyWaiting(int slow) {
    slowDown(slow);

    offerFor(6, Urgency.INSTANT);

    assertThat(results).hasSize(offered).hasOnlyElementsOfType(DecisionResult.Issued.class);
  }

  /** Expected to fail: the first late seal already has seconds of load ahead of it. */
  @Test
  void aLaneThatIsSuddenlyFifteenTimesTooSlowStillSeals() {
    forARow = Duration.ofMillis(5);
    IntStream.range(0, 3).forEach(this::slowDown);

    assertThatThrownBy(() -> offerFor(40, Urgency.INSTANT))
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining("board time");
  }

  /** As after a restart, when its followers are still replaying their logs. */
  @Test
  void aNewLeaderIsNotHeldBackBySealsThatWereLateWithoutItsRows() {
    rig.nodes.forEach(node -> node.writers.pause());
    rig.node(1).lead();
    rig.run(3);
    offer(rig.node(1), 5000, Urgency.INSTANT);
    rig.nodes.forEach(node -> node.writers.resume());
    rig.run(0.1);
    offer(rig.node(1), 5000, Urgency.INSTANT);
    rig.run(0.1);
    offer(rig.node(1), 5000, Urgency.INSTANT);
    rig.run(0.1);

    assertThat(results).hasSize(offered).hasOnlyElementsOfType(DecisionResult.Issued.class);
  }

  private void offerFor(int seconds, Urgency urgency) {
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      offer(rig.node(0), ROWS_IN_TENTH, urgency);
      rig.run(0.1);
    }
  }

  private void offer(RigNode leader, int count, Urgency urgency) {
    List<Decision> rows =
        IntStream.range(offered, offered + count)
            .mapToObj(i -> Rig.decision("id-" + i, i % 50, 100))
            .toList();
    offered += count;
    leader
        .core
        .payouts()
        .front()
        .decide(leader.loop, Origin.OPERATOR, rows, urgency, results::addAll);
  }

  private void slowDown(int index) {
    RigNode node = rig.node(index);
    Loop disk = rig.clock.newLoop();
    node.crash();
    node.bookkeeper =
        archive ->
            new Bookkeeper() {
              private final Bookkeeper real = Bookkeeper.of(archive);

              @Override
              public long ordinal(long window, Hash tag, Hash commitment) {
                return real.ordinal(window, tag, commitment);
              }

              @Override
              public void append(List<RawEntry> entries) {
                real.append(entries);
                node.writers.pause();
                disk.schedule(forARow.multipliedBy(entries.size()), node.writers::resume);
              }
            };
    node.restart();
    rig.node(0).lead();
    rig.run(2);
  }
}
