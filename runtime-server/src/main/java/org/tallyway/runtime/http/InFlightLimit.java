package org.tallyway.runtime.http;

import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * How many bytes of one priority's requests a server takes in before it has {@linkplain
 * Exchange#passedOn passed them on}. No fixed number suits both a cold node and a warm one, so it
 * follows how long they stay. Any thread may use it. See journal/pushing-back.md and
 * journal/one-door.md.
 */
final class InFlightLimit implements InstantWindow {
  /** A lasting queue would hide that the node has warmed, or that its disks are quick again. */
  private static final long SOONEST_RELEARNING_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long LATEST_RELEARNING_NANOS = Duration.ofSeconds(20).toNanos();

  /** A new leader's first requests are repeats, whose short stays say nothing of the path. */
  private static final long INHERITED_PATH_NANOS = Duration.ofSeconds(3).toNanos();

  /** A first stay that is longer than this many queues is a start's, and not the path's. */
  private static final int LONGEST_FIRST_PATH_IN_QUEUES = 3;

  /** A few requests that stay very long must not outweigh the rest. */
  private static final int LONGEST_STAY_IN_TARGETS = 4;

  private static final double MOST_SHRINKING = 0.5;
  private static final double MOST_GROWTH = 2;

  /** How long instant requests may wait for each other, in one site. */
  static final Duration NEAR_QUEUE = Duration.ofMillis(100);

  /**
   * Across sites they may stay far longer than a payout's way to its claim, so a new leader has
   * nothing to learn, and its backlog makes large, cheap rounds.
   */
  private static final int ROUND_TRIPS_IN_QUEUE = 10;

  private static final Duration BULK_QUEUE = Duration.ofMillis(400);

  /** However many connections there are, each can send something. */
  private static final int LEAST_SHARE_BYTES = 4 << 10;

  private static final int SPARE_BYTES = 512 << 10;

  private final long leastBytes;
  private final long mostBytes;
  private final AtomicInteger connections = new AtomicInteger();
  private final LongAdder heldBytes = new LongAdder();
  private final LongAdder passedBytes = new LongAdder();
  private final LongAdder passedByteMicros = new LongAdder();

  /** Requests that entered under the least limit, and so met no queue of its making. */
  private final LongAdder unqueued = new LongAdder();

  private final LongAdder unqueuedNanos = new LongAdder();
  private volatile long changedAt;
  private volatile long limitBytes;
  private volatile long queueNanos;
  private volatile long targetNanos;
  private volatile long reviewedAt;
  private volatile boolean late;
  private volatile @Nullable Shrinking shrinking;

  /** The part of a stay that no limit can shorten, such as slow disks or a distant quorum. */
  private long unavoidableNanos;

  private long pathStandsUntil;
  private boolean reviewed;

  /** Whether any request has left. The first has waited for no other. */
  private volatile boolean anyLeft;

  /** When requests last seemed not to wait for each other. */
  private long unqueuedAt;

  /** It doubles while the same is learned, since each time costs some throughput. */
  private long relearnAfterNanos = SOONEST_RELEARNING_NANOS;

  private InFlightLimit(
      long leastBytes, long firstBytes, long mostBytes, Duration queue, long now) {
    this.leastBytes = leastBytes;
    this.mostBytes = mostBytes;
    limitBytes = firstBytes;
    queueNanos = queue.toNanos();
    targetNanos = queueNanos;
    reviewedAt = now;
    unqueuedAt = now;
    pathStandsUntil = now;
  }

  /** The most is about 20,000 payouts, which is what a lane's door holds. */
  static InFlightLimit forInstant(long now) {
    return new InFlightLimit(32 << 10, 128 << 10, 4 << 20, NEAR_QUEUE, now);
  }

  static InFlightLimit forBulk(long now) {
    return new InFlightLimit(1 << 20, 4 << 20, 8 << 20, BULK_QUEUE, now);
  }

  @Override
  public void noteDistance(Duration roundTrip) {
    long nanos = NEAR_QUEUE.toNanos() + ROUND_TRIPS_IN_QUEUE * roundTrip.toNanos();
    if (nanos != queueNanos) {
      aimAt(nanos);
    }
  }

  @Override
  public synchronized Size size() {
    return new Size(limitBytes, Duration.ofNanos(unavoidableNanos));
  }

  @Override
  public synchronized void inherit(Size size, long now) {
    limitBytes = Math.clamp(size.bytes(), limitBytes, mostBytes);
    changedAt = now;
    reviewedAt = now;
    unavoidableNanos = size.path().toNanos();
    pathStandsUntil = now + INHERITED_PATH_NANOS;
    aimAt(queueNanos);
  }

  private synchronized void aimAt(long nanos) {
    queueNanos = nanos;
    targetNanos = unavoidableNanos + Math.max(nanos, unavoidableNanos);
  }

  void countConnections(int more) {
    connections.addAndGet(more);
  }

  /** What one of the connections that are counted may have in flight. */
  long shareBytes() {
    return Math.max(LEAST_SHARE_BYTES, limitBytes / Math.max(1, connections.get()));
  }

  /**
   * Whether to refuse a request. Flow control keeps a caller with a window near the limit, unless
   * it has very many connections, or was given its window before the limit fell.
   */
  boolean isExceeded(boolean callerHasWindow) {
    return late && heldBytes.sum() >= (callerHasWindow ? 4 * limitBytes + SPARE_BYTES : limitBytes);
  }

  /** A request that is overtaken by one this much younger is not in the lane's queue. */
  long overtakingNanos() {
    return targetNanos * 3 / 2;
  }

  void entered(int bytes) {
    heldBytes.add(bytes);
  }

  void left(int bytes, long enteredAt, long now) {
    heldBytes.add(-bytes);
    passedBytes.add(bytes);
    passedByteMicros.add(
        bytes * (Math.min(now - enteredAt, LONGEST_STAY_IN_TARGETS * targetNanos) / 1000));
    if ((limitBytes == leastBytes && enteredAt - changedAt > 0) || showsPath(now - enteredAt)) {
      unqueued.increment();
      unqueuedNanos.add(now - enteredAt);
    }
    Shrinking spell = shrinking;
    if (spell != null) {
      spell.left(enteredAt, now);
    }
    if (isReviewDue(now)) {
      review(now);
    }
  }

  private boolean showsPath(long stayNanos) {
    if (anyLeft) {
      return false;
    }
    anyLeft = true;
    return stayNanos > queueNanos && stayNanos <= LONGEST_FIRST_PATH_IN_QUEUES * queueNanos;
  }

  /** A change shows only in requests that entered after it. */
  private boolean isReviewDue(long now) {
    return now - reviewedAt >= targetNanos / 2;
  }

  private synchronized void review(long now) {
    if (!isReviewDue(now)) {
      return;
    }
    long spanNanos = now - reviewedAt;
    long byteMicros = passedByteMicros.sumThenReset();
    long passed = passedBytes.sumThenReset();
    long stayNanos = 1000 * (1 + byteMicros / Math.max(1, passed));
    // The first to leave a queue that is building have hardly stayed. Over a long path, what is on
    // its way would look the same.
    boolean longPath = unavoidableNanos > queueNanos;
    boolean queueBuilds = !longPath && heldBytes.sum() > (double) passed * targetNanos / spanNanos;
    long meanBytes = byteMicros / (spanNanos / 1000);
    reviewedAt = now;

    // One stay is reason enough to widen the window, but not to stop refusing those who have none.
    boolean firstIsLate = !reviewed && stayNanos > targetNanos;
    reviewed = true;
    learnUnavoidable(stayNanos, now);
    aimAt(queueNanos);
    long regainedBytes = judgeShrinking(stayNanos, passed, spanNanos, now);
    late = firstIsLate || stayNanos > targetNanos;

    double ratio = (double) targetNanos / stayNanos;
    double wanted = limitBytes * Math.clamp(Math.sqrt(ratio), MOST_SHRINKING, MOST_GROWTH);
    if (stayNanos <= targetNanos) {
      // This much has just been shown to pass within the target.
      wanted =
          Math.max(
              queueBuilds ? limitBytes : limitBytes * Math.min(ratio, MOST_GROWTH),
              meanBytes * ratio);
    }
    // A window that was given cannot be taken back, so the limit does not grow far beyond its use.
    // Only a long path needs quick growth, since each step takes that long to show.
    double beyondUse = longPath ? MOST_GROWTH : 1.25;
    double useful = Math.max((double) limitBytes, beyondUse * meanBytes * ratio);
    long next =
        Math.clamp(Math.max((long) Math.min(wanted, useful), regainedBytes), leastBytes, mostBytes);
    if (next != limitBytes) {
      changedAt = now;
      limitBytes = next;
    }
  }

  /** Gives the limit to go back to, if lowering it has proved to be no use, and otherwise 0. */
  private long judgeShrinking(long stayNanos, long passed, long spanNanos, long now) {
    // In one site the least limit comes within a second, and shows the path with fewer mistakes.
    if (stayNanos <= targetNanos || queueNanos < 2 * NEAR_QUEUE.toNanos()) {
      shrinking = null;
      return 0;
    }
    Shrinking spell = Objects.requireNonNullElseGet(shrinking, Shrinking::new);
    OptionalLong path = spell.reviewed(heldBytes.sum(), passed, spanNanos, now);
    shrinking = path.isPresent() ? null : spell;
    if (path.isEmpty()) {
      return 0;
    }
    unavoidableNanos = path.getAsLong();
    unqueuedAt = now;
    aimAt(queueNanos);
    return (long) (MOST_GROWTH * spell.mostHeldBytes());
  }

  private void learnUnavoidable(long stayNanos, long now) {
    long unqueuedStay = unqueuedNanos.sumThenReset() / Math.max(1, unqueued.sumThenReset());
    if (now - pathStandsUntil < 0) {
      unqueuedAt = now;
      return;
    }
    unavoidableNanos = unqueuedStay > 0 ? unqueuedStay : Math.min(unavoidableNanos, stayNanos);
    if (stayNanos < queueNanos) {
      relearnAfterNanos = SOONEST_RELEARNING_NANOS;
    }
    if (unavoidableNanos <= queueNanos / 4 || stayNanos < unavoidableNanos * 3 / 2) {
      unqueuedAt = now;
    } else if (now - unqueuedAt > Math.max(relearnAfterNanos, 2 * targetNanos)) {
      unavoidableNanos = 0;
      relearnAfterNanos = Math.min(2 * relearnAfterNanos, LATEST_RELEARNING_NANOS);
    }
  }

  long heldBytes() {
    return heldBytes.sum();
  }

  long limitBytes() {
    return limitBytes;
  }
}
