package org.tallyway.records;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.IntConsumer;
import java.util.function.LongUnaryOperator;
import org.tallyway.client.records.LanePage;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.http.Problem;

/** Keeps one lane's index up with the lane, on a thread of its own. Any thread may wait for it. */
final class LaneFollower {
  /** However many are waiting, since each read costs the leader a command. */
  private static final Duration LEAST_PAUSE = Duration.ofMillis(10);

  private static final Duration BUSY_PAUSE = Duration.ofMillis(100);
  private static final Duration IDLE_PAUSE = Duration.ofSeconds(2);
  private static final System.Logger LOG = System.getLogger(LaneFollower.class.getName());

  /**
   * What all lanes share.
   *
   * @param keptFromMs the start of the oldest day that should be kept now, or at the given time if
   *     that is earlier
   * @param alone held while anything is taken out of the index
   * @param lanes told how many there are, before any page counts as read
   * @param background gives a thread for each piece of work
   */
  record Shared(LongUnaryOperator keptFromMs, Lock alone, IntConsumer lanes, Executor background) {}

  /** A read that is under way or done, and when it began. */
  private record Read(
      LanePage.Place from, long beganNanos, boolean advances, CompletableFuture<Fetched> result) {}

  /** A page, with the work on it that needs no index. */
  private record Fetched(LanePage page, List<byte[]> termKeys) {}

  private final LaneIndex index;
  private final LaneSource source;
  private final Shared shared;
  private final FirstPlace firstPlace;
  private long checkedFromMs;

  /** While the index is behind, the next page is read as this one is written. */
  private Optional<Read> next = Optional.empty();

  /**
   * When the last read began that reached the lane's end, and the last that also moved its time.
   */
  private OptionalLong currentAtNanos = OptionalLong.empty();

  private OptionalLong advancedAtNanos = OptionalLong.empty();

  /** When the read under way began, if it moves the time. */
  private OptionalLong advancingAtNanos = OptionalLong.empty();

  private boolean wanted;
  private volatile String obstacle = "";

  LaneFollower(LaneIndex index, LaneSource source, Shared shared) {
    this.index = index;
    this.source = source;
    this.shared = shared;
    firstPlace = new FirstPlace(source);
  }

  LaneIndex index() {
    return index;
  }

  /** Returns once its thread is interrupted. */
  void run() {
    try {
      for (Duration pause = BUSY_PAUSE; !Thread.interrupted(); ) {
        Optional<LanePage> page = tryStep().filter(read -> !read.isEmpty());
        pause =
            page.isPresent()
                ? BUSY_PAUSE
                : Collections.min(List.of(pause.multipliedBy(2), IDLE_PAUSE));
        if (page.isEmpty() || page.get().closedBeforeMs().isPresent()) {
          Thread.sleep(LEAST_PAUSE);
          rest(pause);
        }
      }
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
  }

  /** Whether it has all that the lane had at that moment. */
  synchronized boolean isCurrentAsOf(long nanos) {
    return isSince(currentAtNanos, nanos);
  }

  /** Waits until the deadline for the lane to move its time on after that moment, and be read. */
  synchronized boolean awaitAdvance(long asOfNanos, long deadlineNanos) {
    try {
      while (!isSince(advancedAtNanos, asOfNanos) && deadlineNanos - System.nanoTime() > 0) {
        hurry(asOfNanos);
        TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
      }
    } catch (InterruptedException closing) {
      Thread.currentThread().interrupt();
    }
    return isSince(advancedAtNanos, asOfNanos);
  }

  /** Ends its pause, and has the lane move its time on, unless a read since that moment does. */
  synchronized void hurry(long asOfNanos) {
    if (!wanted && !isSince(advancingAtNanos, asOfNanos)) {
      wanted = true;
      notifyAll();
    }
  }

  /** A sentence for a person, on why it is not current. */
  String whyBehind() {
    String why = obstacle;
    return why.isEmpty()
        ? "The index is catching up with lane "
            + index.lane()
            + ", and has reached window "
            + Windows.windowOf(index.progress().place().slot())
            + "."
        : "The index cannot read lane " + index.lane() + ". " + why;
  }

  private Optional<LanePage> tryStep() throws InterruptedException {
    try {
      LanePage page = step();
      obstacle = "";
      return Optional.of(page);
    } catch (Problem unreadable) {
      obstacle = unreadable.detail();
      // Those who wait would otherwise have it ask without a break.
      Thread.sleep(BUSY_PAUSE);
      return Optional.empty();
    } finally {
      synchronized (this) {
        if (next.isEmpty()) {
          advancingAtNanos = OptionalLong.empty();
        }
        notifyAll();
      }
    }
  }

  private LanePage step() throws InterruptedException {
    Optional<Read> begun = next;
    next = Optional.empty();
    dropOld(keptFromMs(index.progress().closedBeforeMs()));
    LanePage.Place place = index.progress().place();
    Read read =
        begun.filter(its -> its.from().equals(place)).orElseGet(() -> read(place, Runnable::run));
    Fetched fetched = await(read);
    LanePage page = fetched.page();
    shared.lanes().accept(page.lanes());
    if (!index.isContinuedBy(page) || hasDroppedTheFuture(page)) {
      LOG.log(
          System.Logger.Level.WARNING,
          "Lane {0} or the date has gone back, so the lane is indexed again",
          index.lane());
      alone(this::beginAgain);
      return page;
    }
    if (page.closedBeforeMs().isEmpty() && !page.isEmpty()) {
      next = Optional.of(read(page.end(), shared.background()));
    }
    index.take(page, fetched.termKeys());
    if (page.closedBeforeMs().isPresent()) {
      reached(read.beganNanos(), read.advances());
    }
    return page;
  }

  private Read read(LanePage.Place from, Executor reader) {
    // Either clock may be wrong, so a day is dropped only once it is old by both.
    long laneMs = index.progress().closedBeforeMs();
    boolean awaitsLane = laneMs > 0 && keptFromMs(laneMs) < keptFromMs(Long.MAX_VALUE);
    boolean advance;
    long began;
    synchronized (this) {
      advance = wanted || awaitsLane;
      wanted = false;
      began = System.nanoTime();
      advancingAtNanos = advance ? OptionalLong.of(began) : OptionalLong.empty();
    }
    return new Read(
        from,
        began,
        advance,
        CompletableFuture.supplyAsync(
            () -> {
              LanePage page = source.page(from, advance);
              return new Fetched(page, index.termKeysOf(page));
            },
            reader));
  }

  private static Fetched await(Read read) throws InterruptedException {
    try {
      return read.result().get();
    } catch (ExecutionException failed) {
      throw failed.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(failed);
    }
  }

  private long keptFromMs(long atMostMs) {
    return Math.max(0, shared.keptFromMs().applyAsLong(atMostMs));
  }

  /** As release 0.3.0 did under a wrong date. */
  private boolean hasDroppedTheFuture(LanePage page) {
    long keptFromMs = index.progress().keptFromMs();
    return keptFromMs > page.unopened().loggedBeforeMs()
        && keptFromMs > keptFromMs(Long.MAX_VALUE)
        && page.closedBeforeMs().filter(laneMs -> keptFromMs > laneMs).isPresent();
  }

  private void dropOld(long keptFromMs) {
    if (index.progress().equals(LaneIndex.Progress.NEW)) {
      index.beginAt(firstPlace.find(this::keptFromMs));
    } else if (keptFromMs != checkedFromMs) {
      if (index.hasRowsBefore(keptFromMs)) {
        alone(() -> index.dropBefore(keptFromMs));
      }
      // Also at each start, since a stop may have cut the last purge short.
      if (index.progress().keptFromMs() > 0) {
        shared.background().execute(index::purge);
      }
      checkedFromMs = keptFromMs;
    }
  }

  private synchronized void beginAgain() {
    currentAtNanos = OptionalLong.empty();
    advancedAtNanos = OptionalLong.empty();
    index.clear();
  }

  private synchronized void reached(long nanos, boolean advanced) {
    currentAtNanos = OptionalLong.of(nanos);
    advancedAtNanos = advanced ? currentAtNanos : advancedAtNanos;
  }

  private void alone(Runnable change) {
    shared.alone().lock();
    try {
      change.run();
    } finally {
      shared.alone().unlock();
    }
  }

  private synchronized void rest(Duration pause) throws InterruptedException {
    long end = System.nanoTime() + pause.toNanos();
    while (!wanted && end - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
    }
  }

  private static boolean isSince(OptionalLong moment, long nanos) {
    return moment.isPresent() && moment.getAsLong() - nanos >= 0;
  }
}
