package org.tallyway.log.dispatch;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.log.book.Group;
import org.tallyway.log.book.QueuePlaces;
import org.tallyway.log.link.Errand;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Lane;

/**
 * When each payout in one queue should leave, by its place and by the pace of the last minute. Used
 * on the world's loop.
 */
final class Forecast implements Errand {
  private static final long PACE_OVER_MS = Duration.ofMinutes(1).toMillis();

  /** A gateway takes a second's work at once, so a shorter time shows no pace. */
  private static final long LEAST_MS = Duration.ofSeconds(3).toMillis();

  private record Count(long utcMs, long taken) {}

  private record Reading(QueuePlaces places, long utcMs, double msForEach) {}

  private final PayoutWorld world;
  private final Lane lane;
  private final Group group;
  private final BacklogReader reader;
  private final Deque<Count> counts = new ArrayDeque<>();
  private Optional<Reading> reading = Optional.empty();

  Forecast(PayoutWorld world, Lane lane, Group group, BacklogReader reader) {
    this.world = world;
    this.lane = lane;
    this.group = group;
    this.reader = reader;
  }

  /** Empty unless the bank has lately taken some, and would take this one. */
  Optional<Long> leavesAtUtcMs(long slot) {
    return reading
        .filter(_ -> !isBankDown(slot))
        .map(last -> last.utcMs() + Math.round(last.places().before(slot) * last.msForEach()))
        .map(at -> Math.max(at, world.rules().clock().millis()));
  }

  boolean isBankDown(long slot) {
    return reader.isBankDown(slot);
  }

  @Override
  public CompletableFuture<Step> step() {
    var now = new Count(world.rules().clock().millis(), reader.taken());
    counts.removeIf(old -> Math.abs(now.utcMs() - old.utcMs()) > PACE_OVER_MS);
    counts.add(now);
    long ms = now.utcMs() - counts.getFirst().utcMs();
    long taken = now.taken() - counts.getFirst().taken();
    if (taken == 0 || ms < LEAST_MS) {
      reading = Optional.empty();
      return NOTHING;
    }
    return lane.readBook(book -> book.places(group), (_, places) -> places, world.readers())
        .thenComposeAsync(
            found -> {
              reading = found.map(places -> new Reading(places, now.utcMs(), (double) ms / taken));
              return NOTHING;
            },
            world.loop());
  }
}
