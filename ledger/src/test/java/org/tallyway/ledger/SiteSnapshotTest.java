package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.spend.SlotState;

/** A shard and all of its watches go back together, to just before a grant that no block shows. */
class SiteSnapshotTest extends WitnessedShard {
  SiteSnapshotTest() {
    super(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void itIsFoundOutWhicheverBoardNodesAreDownThenAndLater(int nodesDown) {
    down.addAll(MemoryBoard.NAMES.subList(0, nodesDown));
    Runnable putBack = snapshotOfTheSite();
    board.behindUntil = Long.MAX_VALUE;
    assertThat(claim(1)).isEqualTo(GRANTED);

    down.clear();
    down.addAll(MemoryBoard.NAMES.reversed().subList(0, nodesDown));
    board.behindUntil = Long.MIN_VALUE;
    putBack.run();

    assertRolledBack();
  }

  @Test
  void soItIsAfterANewLeadersFirstGrant() {
    network.setLinkDelay(
        (_, to) -> MemoryBoard.NAMES.contains(to) ? Duration.ofMillis(40) : Duration.ZERO);
    board.behindUntil = Long.MAX_VALUE;
    group.elect(REPLICAS.getFirst());
    clock.runFor(Duration.ofMillis(5));
    Runnable putBack = snapshotOfTheSite();
    assertThat(claim(1)).isEqualTo(GRANTED);

    board.behindUntil = Long.MIN_VALUE;
    putBack.run();

    assertRolledBack();
  }

  @Test
  void aPowerCutAtTheSameMomentNeedsNoPerson() {
    board.behindUntil = Long.MAX_VALUE;
    assertThat(claim(1)).isEqualTo(GRANTED);

    board.behindUntil = Long.MIN_VALUE;
    snapshotOfTheSite().run();
    pause();

    assertThat(claim(1).orElseThrow()).isInstanceOf(SlotState.Held.class);
    assertThat(claim(2)).isEqualTo(GRANTED);
  }

  @Test
  void howeverLateTheNotesAreNothingIsGrantedTwice() {
    Runnable putBack = snapshotOfTheSite();
    board.unanswered.addAll(REPLICAS);
    board.slow.addAll(MemoryBoard.NAMES);
    List<Optional<SlotState>> before = List.of(claim(1), claim(2));

    putBack.run();
    board.slow.clear();
    board.unanswered.clear();
    pause();

    assertThat(before).doesNotContain(GRANTED);
    assertThat(claim(1)).isEqualTo(GRANTED);
  }

  @Test
  void aNewLeaderThatHasYetToReachTheBoardGrantsNothing() {
    down.addAll(MemoryBoard.NAMES);
    group.elect(REPLICAS.get(1));

    assertThat(claim(1)).isEmpty();
  }

  /** A read of the block's mark waits for the board's own election, and a note does not. */
  @Test
  void aNewLeaderWaitsForNotesAndNotForTheBoardsLeader() {
    clock.runFor(Duration.ofSeconds(2));
    assertThat(claim(0)).isEqualTo(GRANTED);
    board.unanswered.addAll(REPLICAS);
    group.elect(REPLICAS.get(1));
    Runnable putBack = snapshotOfTheSite();
    assertThat(timeToGrant(1)).isLessThan(Duration.ofMillis(100));

    board.unanswered.clear();
    putBack.run();

    assertRolledBack();
  }

  @Test
  void aPowerCutBesideASlowBoardNeedsNoPerson() {
    board.behindUntil = Long.MAX_VALUE;
    network.setLinkDelay(
        (_, to) -> MemoryBoard.NAMES.contains(to) ? Duration.ofMillis(600) : Duration.ZERO);
    assertThat(timeToGrant(1)).isBetween(Duration.ofMillis(600), Duration.ofMillis(700));

    board.behindUntil = Long.MIN_VALUE;
    snapshotOfTheSite().run();
    pause();
    pause();

    assertThat(claim(2)).isEqualTo(GRANTED);
  }

  @Test
  void noGrantLeavesUntilTheBoardHasIt() {
    assertThat(timeToGrant(1)).isLessThan(Duration.ofMillis(50));

    down.addAll(MemoryBoard.NAMES.subList(0, 4));
    assertThat(claim(2)).isEmpty();

    down.clear();
    pause();
    assertThat(claim(3)).isEqualTo(GRANTED);
  }

  private Duration timeToGrant(long slot) {
    long began = clock.nanoTime();
    assertThat(claim(slot)).isEqualTo(GRANTED);
    return Duration.ofNanos(clock.nanoTime() - began);
  }
}
