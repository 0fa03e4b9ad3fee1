package org.tallyway.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.Test;
import org.tallyway.client.records.LanePage;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.http.Problem;
import org.tallyway.testkit.MemoryKeyValue;

/** An empty index finds where to begin, in a lane that fails to answer now and then. */
class FirstPlaceTest {
  private static final long KEPT_MS = Duration.ofDays(30).toMillis();
  private static final int FAILS_ONE_IN = 20;

  private final long nowMs = System.currentTimeMillis();
  private final StandInLane lane = new StandInLane(1, () -> 1);
  private final AtomicInteger probes = new AtomicInteger();
  private final LaneSource source =
      new LaneSource() {
        @Override
        public LanePage page(LanePage.Place from, boolean advance) {
          return lane.page(from, advance);
        }

        @Override
        public List<LoggedDecision> decisions(long slot) {
          if (probes.incrementAndGet() % FAILS_ONE_IN == 0) {
            throw Problem.unavailable("It is busy.");
          }
          return lane.decisions(slot);
        }
      };
  private final LaneIndex index = new LaneIndex(new MemoryKeyValue(), 0, source);

  @Test
  void aLaneWithNothingTooOldIsAskedOnce() throws InterruptedException {
    log("new", nowMs);

    catchUp();

    assertThat(probes).hasValue(1);
    assertThat(index.progress().keptFromSlot()).isZero();
  }

  @Test
  void theSearchInAnOlderLaneGoesOnFromWhereItFailed() throws InterruptedException {
    long old = log("old", nowMs - 3 * KEPT_MS);
    log("new", nowMs);

    catchUp();

    assertThat(probes).hasValueGreaterThan(FAILS_ONE_IN);
    assertThat(index.progress().keptFromSlot()).isEqualTo(old + 1);
  }

  private long log(String id, long atMs) {
    var decision = new Decision(id, "w", Kind.PAY, 1, "EUR", "bank", "A1", null, null, null);
    return lane.log(decision, "", atMs).slot();
  }

  private void catchUp() throws InterruptedException {
    var follower =
        new LaneFollower(
            index,
            source,
            new LaneFollower.Shared(
                atMostMs -> Math.min(atMostMs, nowMs) - KEPT_MS,
                new ReentrantLock(),
                _ -> {},
                Runnable::run));
    long began = System.nanoTime();
    Thread thread = Thread.ofPlatform().start(follower::run);
    try {
      assertThat(follower.awaitAdvance(began, began + Duration.ofSeconds(20).toNanos())).isTrue();
    } finally {
      thread.interrupt();
      thread.join();
    }
  }
}
