package org.tallyway.log.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.window.Tenure;
import org.tallyway.runtime.Loop;

/**
 * What this node has heard of the board: its status, and the newest tenure that it has recorded for
 * the lane. Any thread may read those. A lane at work that knows its own tenure to be recorded asks
 * nothing.
 */
final class BoardSight {
  private static final Duration PERIOD = Duration.ofMillis(100);

  /** At rest, another copy of the lane may take a tenure unseen. */
  private static final long SLOW_PERIOD_NANOS = Duration.ofSeconds(1).toNanos();

  private final Lane lane;
  private final BoardApi board;
  private final StatusFeed feed;
  private final Loop loop;
  private volatile Optional<Tenure> recorded = Optional.empty();
  private CompletableFuture<?> asking = completedFuture(null);
  private long askedAtNanos;

  /** The machine's tenure. It is asked after eagerly while it is new. */
  private Tenure awaited = Tenure.NONE;

  private long awaitedSinceNanos;

  BoardSight(Lane lane, BoardApi board, StatusFeed feed, Loop loop) {
    this.lane = lane;
    this.board = board;
    this.feed = feed;
    this.loop = loop;
    askedAtNanos = loop.nanoTime() - SLOW_PERIOD_NANOS;
  }

  void start() {
    loop.every(PERIOD, () -> lane.machine().ifPresent(this::review));
  }

  /** Empty until the board shows the lane. */
  Optional<Status> status() {
    return feed.latest()
        .map(StatusFeed.Reading::status)
        .filter(status -> lane.number() < status.lanes().size());
  }

  /** Empty while the board is below the fourth level, or has not answered. */
  Optional<Tenure> tenure() {
    return recorded;
  }

  /** Asks now, and completes on the loop. Call it there. */
  CompletableFuture<?> refresh() {
    if (asking.isDone()) {
      askedAtNanos = loop.nanoTime();
      asking =
          board.tenureOf(lane.number()).thenAcceptAsync(heard -> heard.ifPresent(this::take), loop);
    }
    return asking;
  }

  private void take(Tenure heard) {
    if (recorded.filter(known -> known.number() >= heard.number()).isEmpty()) {
      recorded = Optional.of(heard);
    }
  }

  private void review(LaneMachine machine) {
    long now = loop.nanoTime();
    if (!awaited.equals(machine.tenure())) {
      awaited = machine.tenure();
      awaitedSinceNanos = now;
    }
    boolean confirmed = recorded.filter(awaited::equals).isPresent();
    boolean atRest =
        status().filter(status -> status.lane(lane.number()).open().isEmpty()).isPresent();
    if (status().isEmpty()) {
      awaitedSinceNanos = now;
    }
    boolean eager = !confirmed && now - awaitedSinceNanos < SLOW_PERIOD_NANOS;
    if (status().isPresent()
        && (eager || ((atRest || !confirmed) && now - askedAtNanos >= SLOW_PERIOD_NANOS))) {
      var _ = refresh();
    }
  }
}
