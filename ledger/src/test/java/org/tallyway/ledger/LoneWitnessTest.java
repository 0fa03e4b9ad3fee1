package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.spend.SlotState;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.replication.MemoryGroup;

/** A cold shard may pass over one watch, so no grant may rest on one. */
class LoneWitnessTest extends WitnessedShard {
  LoneWitnessTest() {
    super(true);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gone", "emptied", "unpinned"})
  void aRollbackAtOnceAfterAGrantIsFoundOutThoughItsOnlyWatchIsLost(String fate) {
    down.add("west");
    int writes = board.writes;
    clock.runUntil(() -> board.writes > writes, Duration.ofSeconds(2));
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);

    start(old);
    down.clear();
    loseEast(fate);
    clock.runFor(Duration.ofSeconds(6));
    assertRolledBack();
  }

  @Test
  void noGrantLeavesOnOneWatchWhileTheBoardIsOutOfReach() {
    down.add("west");
    down.addAll(MemoryBoard.NAMES);
    assertThat(claim(1)).isNotEqualTo(GRANTED);
    pause();
    assertThat(claim(2)).isEmpty();
    assertThat(look(2)).as("no claim is made in vain").contains(new SlotState.Open());

    // A block renews the lease, and then only four nodes stay.
    down.removeAll(MemoryBoard.NAMES);
    pause();
    board.unanswered.addAll(REPLICAS);
    down.addAll(MemoryBoard.NAMES.subList(0, 3));
    assertThat(claim(3)).as("four notes and one watch").isNotEqualTo(GRANTED);

    down.remove("west");
    clock.runFor(Duration.ofSeconds(1));
    assertThat(claim(2)).isEqualTo(GRANTED);
  }

  @Test
  void twoProcessesOfOneWatchAreNotTwoWatches() {
    pinned.add("east-part-1");
    startWatch("east-part-1", new MemoryDirectory());
    pause();
    down.add("west");
    down.addAll(MemoryBoard.NAMES);

    assertThat(claim(1)).isNotEqualTo(GRANTED);
  }

  /** This board takes 100 ms for a mark, and a wait for the watch would add as much again. */
  @Test
  void onlyTheFirstGrantWaitsForAWatchThatHasJustStopped() {
    assertThat(claim(0)).isEqualTo(GRANTED);
    down.add("west");
    assertThat(claim(1)).isEqualTo(GRANTED);

    for (int slot = 2; slot < 6; slot++) {
      long before = clock.nanoTime();
      assertThat(claim(slot)).isEqualTo(GRANTED);
      assertThat(Duration.ofNanos(clock.nanoTime() - before)).isLessThan(Duration.ofMillis(150));
    }
  }

  @Test
  void theBoardIsLeftAloneOnceTheWatchIsBack() {
    down.add("west");
    assertThat(claim(0)).isEqualTo(GRANTED);
    down.clear();
    pause();

    int writes = board.writes;
    for (int slot = 1; slot < 10; slot++) {
      assertThat(claim(slot)).isEqualTo(GRANTED);
      clock.runFor(Duration.ofMillis(50));
    }
    assertThat(board.writes - writes).isLessThanOrEqualTo(1);
  }

  @Test
  void failoversAndRestartsBesideALostWatchCostLittleTime() {
    down.add("east");
    for (int turn = 0; turn < 6; turn++) {
      long before = clock.nanoTime();
      group.elect(REPLICAS.get((turn + 1) % 3));
      assertThat(claim(turn)).isEqualTo(GRANTED);
      assertThat(Duration.ofNanos(clock.nanoTime() - before)).isLessThan(Duration.ofMillis(400));

      restart(REPLICAS.get(turn % 3));
      clock.runFor(Duration.ofMillis(5));
      assertThat(ledgers.values()).allMatch(ledger -> ledger.health().ready());
    }
  }
}
