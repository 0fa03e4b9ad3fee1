package org.tallyway.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.tallyway.client.records.LanePage;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.runtime.http.Problem;
import org.tallyway.testkit.MemoryKeyValue;

/** Its background runs each task at once, so that the order of the steps shows. */
class LaneFollowerTest {
  private static final int PAYOUTS = 256 * MadeUpLane.MIXED;

  private final MadeUpLane lane = new MadeUpLane(0, 1, PAYOUTS, 0, 1);

  /** For each read: where it began, and how far the index had got. */
  private final List<List<Long>> reads = new CopyOnWriteArrayList<>();

  private int failingRead = -1;

  private final LaneSource source =
      new LaneSource() {
        @Override
        public LanePage page(LanePage.Place from, boolean advance) {
          reads.add(List.of(from.events(), index.progress().place().events()));
          if (reads.size() == failingRead) {
            throw Problem.unavailable("It is down.");
          }
          return lane.page(from, advance);
        }

        @Override
        public List<LoggedDecision> decisions(long slot) {
          return List.of();
        }
      };
  private final LaneIndex index = new LaneIndex(new MemoryKeyValue(), 0, source);

  @Test
  void whileItIsBehindItAsksForTheNextPageBeforeItWritesThisOne() throws InterruptedException {
    catchUp();

    assertThat(reads.subList(0, 3))
        .containsExactly(List.of(0L, 0L), List.of(5504L, 0L), List.of(11_008L, 5504L));
  }

  @Test
  void aPageThatFailsAheadOfItsTurnIsAskedForAgain() throws InterruptedException {
    failingRead = 2;
    catchUp();

    assertThat(reads.stream().limit(4).map(List::getFirst))
        .containsExactly(0L, 5504L, 5504L, 11_008L);
  }

  private void catchUp() throws InterruptedException {
    var follower =
        new LaneFollower(
            index,
            source,
            new LaneFollower.Shared(_ -> 0, new ReentrantLock(), _ -> {}, Runnable::run));
    long began = System.nanoTime();
    Thread thread = Thread.ofPlatform().start(follower::run);
    try {
      assertThat(follower.awaitAdvance(began, began + Duration.ofMinutes(1).toNanos())).isTrue();
    } finally {
      thread.interrupt();
      thread.join();
    }
    assertThat(index.progress().place().events()).isEqualTo(PAYOUTS);
  }
}
