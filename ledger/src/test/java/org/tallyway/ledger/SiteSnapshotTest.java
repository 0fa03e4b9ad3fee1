package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.spend.SlotState;
import org.tallyway.testkit.MemoryDirectory;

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
  void besideAnotherPartysWatchASilentBoardDelaysOnlyTheFirstGrant() {
    down.addAll(MemoryBoard.NAMES);

    assertThat(timeToGrant(1)).isLessThan(Duration.ofMillis(400));
    assertThat(timeToGrant(2)).isLessThan(Duration.ofMillis(50));
  }

  @Test
  void withOnlyItsOwnWatchesNoGrantLeavesUntilTheBoardHasIt() {
    List<String> own = List.of(MemoryShard.OWN + "a", MemoryShard.OWN + "b");
    pinned.addAll(own);
    own.forEach(watch -> startWatch(watch, new MemoryDirectory()));
    pause();
    pinned.retainAll(own);
    pause();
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
