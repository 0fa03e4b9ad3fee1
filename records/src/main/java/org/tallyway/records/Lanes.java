package org.tallyway.records;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.tallyway.client.records.Coverage;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.store.Batch;
import org.tallyway.runtime.store.KeyValue;

/** Follows every lane, and lets a question be answered only when each has got far enough for it. */
final class Lanes implements AutoCloseable {
  private static final long MOST_LAG_NANOS = Duration.ofSeconds(5).toNanos();

  /** More than a lane's time can be ahead of the board's. */
  private static final long MOST_LEAD_MS = Duration.ofSeconds(35).toMillis();

  /** For a lane to show what was logged just before a search. */
  private static final long MOMENT_NANOS = Duration.ofMillis(50).toNanos();

  /** Long enough to leave a replica that is frozen for another. */
  private static final long PATIENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long BETWEEN_ADVANCES_NANOS = Duration.ofMillis(50).toNanos();

  private static final long BETWEEN_JOINS_NANOS = Duration.ofSeconds(1).toNanos();

  private final KeyValue store;
  private final IntFunction<LaneSource> sources;
  private final ExecutorService threads;
  private final OpenItems items;
  private final ReentrantReadWriteLock contents = new ReentrantReadWriteLock();
  private final LaneFollower.Shared shared;
  private final List<LaneFollower> followers = new CopyOnWriteArrayList<>();

  /**
   * @param keptFromMs the start of the oldest day that should be kept now, or at the given time if
   *     that is earlier
   */
  Lanes(
      KeyValue store,
      IntFunction<LaneSource> sources,
      LongUnaryOperator keptFromMs,
      ThreadFactory factory) {
    this.store = store;
    this.sources = sources;
    items = new OpenItems(store);
    threads = Executors.newThreadPerTaskExecutor(factory);
    shared =
        new LaneFollower.Shared(keptFromMs, contents.writeLock(), this::follow, this::inBackground);
    LaneIndex.dropIfOfEarlierRelease(store);
    int known = 1;
    while (store.get(Table.KNOWN.key(known, 0)) != null) {
      known++;
    }
    follow(known);
    threads.execute(this::keepJoining);
  }

  /** Only within a read. */
  OpenItems items() {
    return items;
  }

  private void keepJoining() {
    while (!Thread.currentThread().isInterrupted()) {
      boolean hadWork = false;
      for (LaneIndex each : indexes()) {
        hadWork |= reading(() -> items.joinNext(each.lane()));
      }
      LockSupport.parkNanos(hadWork ? 0 : BETWEEN_JOINS_NANOS);
    }
  }

  private synchronized void follow(int lanes) {
    for (int lane = followers.size(); lane < lanes && !threads.isShutdown(); lane++) {
      store.write(new Batch().put(Table.KNOWN.key(lane, 0), new byte[0]));
      LaneSource source = sources.apply(lane);
      var follower = new LaneFollower(new LaneIndex(store, lane, source), source, shared);
      followers.add(follower);
      threads.execute(follower::run);
    }
  }

  private synchronized void inBackground(Runnable work) {
    if (!threads.isShutdown()) {
      threads.execute(work);
    }
  }

  /** Why a search would be refused now, if it would. */
  Optional<String> obstacle() {
    long oldest = System.nanoTime() - MOST_LAG_NANOS;
    // By number, since a lane that is current may just have named another.
    for (int lane = 0; lane < followers.size(); lane++) {
      if (!followers.get(lane).isCurrentAsOf(oldest)) {
        return Optional.of(followers.get(lane).whyBehind());
      }
    }
    return Optional.empty();
  }

  /** Throws the 503 at once if there is an {@link #obstacle}. */
  void requireCurrent() {
    obstacle()
        .ifPresent(
            why -> {
              throw Problem.unavailable(why);
            });
  }

  /**
   * Reads an index that is at most 5 s behind, or throws the 503. It has all from before the
   * instant, which is the lanes' own word: a decision is dated before it is committed, so no clock
   * here can say what is still to come.
   */
  <T> T readCurrent(BiFunction<List<LaneIndex>, Instant, T> read) {
    long now = System.nanoTime();
    long recentMs = System.currentTimeMillis() - Duration.ofNanos(MOST_LAG_NANOS).toMillis();
    followers.forEach(each -> each.hurry(now));
    for (int lane = 0; lane < followers.size(); lane++) {
      LaneFollower each = followers.get(lane);
      boolean isRecent = obstacle().isEmpty() && closedBefore(each) >= recentMs;
      var _ = each.awaitAdvance(now, now + (isRecent ? MOMENT_NANOS : PATIENCE_NANOS));
    }
    return reading(
        () -> {
          requireCurrent();
          long untilMs = Long.MAX_VALUE;
          for (int lane = 0; lane < followers.size(); lane++) {
            untilMs = Math.min(untilMs, closedBefore(followers.get(lane)));
          }
          return read.apply(indexes(), Instant.ofEpochMilli(untilMs));
        });
  }

  /** Reads once no lane can add a row before a time, or before the present if that is earlier. */
  <T> T readClosed(long toMs, BiFunction<List<LaneIndex>, Coverage, T> read) {
    boolean hasEnded = toMs <= System.currentTimeMillis();
    long deadline = System.nanoTime() + PATIENCE_NANOS;
    long reached = advance(toMs, deadline);
    // A lane's clock may be a little behind this one.
    while (hasEnded && reached < toMs) {
      LockSupport.parkNanos(BETWEEN_ADVANCES_NANOS);
      reached = advance(toMs, deadline);
    }
    long untilMs = reached;
    return reading(
        () -> {
          for (LaneFollower each : followers) {
            if (closedBefore(each) < untilMs) {
              throw Problem.unavailable(each.whyBehind());
            }
            refuseIfAhead(each.index(), untilMs);
          }
          return read.apply(
              indexes(), new Coverage(Instant.ofEpochMilli(untilMs), untilMs == toMs));
        });
  }

  /**
   * A lane whose time has run ahead dates all that it logs at that time. So if its next row is in
   * the future, that may have been logged at any moment since the row before.
   */
  private static void refuseIfAhead(LaneIndex lane, long untilMs) {
    long nextMs = lane.firstRowFrom(untilMs).orElse(0);
    if (nextMs > System.currentTimeMillis() + MOST_LEAD_MS) {
      throw Problem.unavailable(
          "Lane %d has rows that are dated %s, which has not come by the index's clock, and they may belong in this answer. Set the clocks. Then ask about an earlier time, use the search, or wait until then."
              .formatted(lane.lane(), Instant.ofEpochMilli(nextMs)));
    }
  }

  /**
   * Has the lanes that are short of a time move theirs on, and says how much of it all have
   * reached.
   */
  private long advance(long toMs, long deadlineNanos) {
    long now = System.nanoTime();
    followers.stream().filter(each -> closedBefore(each) < toMs).forEach(each -> each.hurry(now));
    long reached = toMs;
    for (int lane = 0; lane < followers.size(); lane++) {
      LaneFollower each = followers.get(lane);
      // A lane that has no time is being indexed again, or has yet to compare its clocks.
      if (closedBefore(each) < toMs
          && !(each.awaitAdvance(now, deadlineNanos) && closedBefore(each) > 0)) {
        throw Problem.unavailable(each.whyBehind());
      }
      reached = Math.min(reached, closedBefore(each));
    }
    return reached;
  }

  private static long closedBefore(LaneFollower follower) {
    return follower.index().progress().closedBeforeMs();
  }

  private List<LaneIndex> indexes() {
    return followers.stream().map(LaneFollower::index).toList();
  }

  private <T> T reading(Supplier<T> read) {
    contents.readLock().lock();
    try {
      return read.get();
    } finally {
      contents.readLock().unlock();
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      threads.shutdownNow();
    }
    threads.close();
  }
}
