package org.tallyway.gateway.bank;

import io.netty.handler.codec.DateFormatter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.Priority;
import org.tallyway.ledgerapi.RateShare;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Response;

/**
 * Spaces one gateway's requests to one bank, and keeps them back while the bank has asked for a
 * pause. All of the process's loops share one.
 *
 * <p>A turn goes to the oldest instant request, on whichever loop, except that bulk ones get every
 * fourth. The rate may change at any time, and each turn is given by the rate at that moment.
 */
public final class RequestPacer {
  /** A request that is expected to wait longer is not made. */
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

  /** Nor is one that others have passed for this long. */
  private static final long OVERDUE_NANOS = 2 * LONGEST_WAIT_NANOS;

  /** Payments are claimed this far ahead of their turns, which covers the trip to the ledger. */
  private static final long SIGHT_NANOS = Duration.ofMillis(500).toNanos();

  /** Turns that a late timer has missed are made up for this long, which the headroom covers. */
  private static final long CATCHING_UP_NANOS = Duration.ofMillis(25).toNanos();

  /** The rate may have risen meanwhile. */
  private static final long LONGEST_SLEEP_NANOS = Duration.ofMillis(250).toNanos();

  private static final int INSTANT_TURNS_IN_A_ROW = 3;
  private static final int PATIENT_TURNS = 2;

  /** Requests bunch on the way, so they leave a little further apart than the limit asks. */
  private static final double HEADROOM = 0.95;

  private static final Duration USUAL_PAUSE = Duration.ofSeconds(1);

  private static final long LONGEST_BACK_OFF_NANOS = Duration.ofSeconds(32).toNanos();

  /** A mistaken header must not stop a bank for days. */
  private static final Duration LONGEST_PAUSE = Duration.ofHours(1);

  private record Waiting(Loop loop, long overdueAt, int pauses, Consumer<Boolean> mayLeave) {}

  private final DoubleSupplier perSecond;
  private final @Nullable RateShare share;
  private final long began;
  private final ArrayDeque<Waiting> instant = new ArrayDeque<>();
  private final ArrayDeque<Waiting> bulk = new ArrayDeque<>();
  private int instantSinceBulk;

  /** The turns that must pass before the next request leaves, as of {@link #reckonedAt}. */
  private double owed;

  private long reckonedAt;
  private OptionalLong wakesAt = OptionalLong.empty();
  private int pauses;
  private volatile long pausedUntil;
  private volatile long backOffNanos;
  private @Nullable RequestPacer half;

  /**
   * @param perSecond this gateway's share of the limit, which may be infinite
   */
  public RequestPacer(DoubleSupplier perSecond, long now) {
    this(perSecond, null, now);
  }

  public RequestPacer(RateShare share, long now) {
    this(share::perSecond, share, now);
  }

  private RequestPacer(DoubleSupplier perSecond, @Nullable RateShare share, long now) {
    this.perSecond = perSecond;
    this.share = share;
    began = now;
    reckonedAt = now;
    pausedUntil = now;
  }

  /** See {@link RateShare#want}. Routine requests make do without. */
  public void want(int requests, Loop loop, Runnable then) {
    if (share == null) {
      then.run();
    } else {
      share.want(requests, loop, then);
    }
  }

  /**
   * The pause that a {@code Retry-After} header asks for, in seconds or as a date.
   *
   * @param utcMillis stands in for the bank's own clock, if the answer has no {@code Date}
   */
  public static Duration pauseIn(Response response, long utcMillis) {
    String text = Objects.requireNonNullElse(response.header("retry-after"), "").strip();
    if (text.matches("[0-9]{1,9}")) {
      return Duration.ofSeconds(Long.parseLong(text));
    }
    Date until = DateFormatter.parseHttpDate(text);
    Date sent =
        DateFormatter.parseHttpDate(Objects.requireNonNullElse(response.header("date"), ""));
    return until == null
        ? USUAL_PAUSE
        : Duration.between(
            sent == null ? Instant.ofEpochMilli(utcMillis) : sent.toInstant(), until.toInstant());
  }

  /** Tells the loop when a request may leave, or that it may not. It may do so inside the call. */
  public void take(Loop loop, Priority priority, Consumer<Boolean> mayLeave) {
    take(loop, priority, 0, mayLeave);
  }

  /**
   * The same for a request with no deadline, which also waits out a few turns however long they
   * are.
   */
  public void takePatiently(Loop loop, Priority priority, Consumer<Boolean> mayLeave) {
    take(loop, priority, PATIENT_TURNS * gapNanos(), mayLeave);
  }

  /**
   * Spaces a kind of request that is to have half of the turns at most. Each needs a turn here too.
   */
  synchronized RequestPacer half() {
    if (half == null) {
      half = halfUpTo(Double.POSITIVE_INFINITY);
    }
    return half;
  }

  /** Makes another such pacer, with a limit of its own too. */
  public RequestPacer halfUpTo(double mostPerSecond) {
    return new RequestPacer(() -> Math.min(perSecond.getAsDouble() / 2, mostPerSecond), began);
  }

  /**
   * Counts further requests that go with one whose turn has come, by putting off the next turns.
   */
  public void charge(int requests, long now) {
    if (requests > 0) {
      synchronized (this) {
        reckon(now);
        spend(requests);
      }
    }
  }

  /** The time between turns. */
  public Duration gap() {
    return Duration.ofNanos(gapNanos());
  }

  private void take(Loop loop, Priority priority, long extraNanos, Consumer<Boolean> mayLeave) {
    long now = loop.nanoTime();
    if (gapNanos() == 0 && !isPaused(now)) {
      // There is no order to keep, and every loop would want the lock for every transfer.
      mayLeave.accept(true);
      return;
    }
    boolean inTime;
    synchronized (this) {
      reckon(now);
      long wait = expectedWait(priority, now);
      inTime = wait <= LONGEST_WAIT_NANOS + extraNanos;
      if (inTime && (wait > 0 || !isIdle())) {
        (priority == Priority.INSTANT ? instant : bulk)
            .add(new Waiting(loop, now + OVERDUE_NANOS + extraNanos, pauses, mayLeave));
        wakeForTurn(loop, now);
        return;
      } else if (inTime) {
        spend(1);
      }
    }
    mayLeave.accept(inTime);
  }

  /** Pauses for as long as the bank asks, or for longer each time while it takes no transfer. */
  public synchronized void pause(Duration asked, long now) {
    long nanos = Math.clamp(asked.toMillis(), 0, LONGEST_PAUSE.toMillis()) * 1_000_000;
    if (!isPaused(now)) {
      pauses++;
      boolean again = backOffNanos > 0 && now - pausedUntil < LONGEST_BACK_OFF_NANOS;
      backOffNanos =
          again ? Math.min(2 * backOffNanos, LONGEST_BACK_OFF_NANOS) : USUAL_PAUSE.toNanos();
      if (again) {
        // No two gateways' clocks read alike, which spreads the moments at which they come back.
        nanos =
            Math.max(nanos, backOffNanos + new SplittableRandom(now).nextLong(backOffNanos / 4));
      }
    }
    long until = now + nanos;
    pausedUntil = until - pausedUntil > 0 ? until : pausedUntil;
  }

  /** The bank has taken a transfer. One that was under way when a pause began shows nothing. */
  public void accepted(long now) {
    if (backOffNanos != 0) {
      endBackOff(now);
    }
  }

  private synchronized void endBackOff(long now) {
    if (!isPaused(now)) {
      backOffNanos = 0;
    }
  }

  public boolean isPaused(long now) {
    return pausedUntil - now > 0;
  }

  /** How many more requests of this priority would soon have turns. */
  int turnsInSight(Priority priority, Loop loop) {
    long gap = gapNanos();
    return gap == 0 ? Integer.MAX_VALUE : turnsInSight(priority, loop.nanoTime(), gap);
  }

  private synchronized int turnsInSight(Priority priority, long now, long gap) {
    reckon(now);
    double part = 1;
    if (priority == Priority.BULK && !instant.isEmpty()) {
      part = 1.0 / (INSTANT_TURNS_IN_A_ROW + 1);
    }
    return (int) Math.ceil(part * Math.max(0, SIGHT_NANOS - expectedWait(priority, now)) / gap);
  }

  /** It is infinite if there is no limit. */
  double perSecond() {
    return perSecond.getAsDouble() * HEADROOM;
  }

  private long gapNanos() {
    return (long) (1e9 / perSecond());
  }

  private boolean isIdle() {
    return instant.isEmpty() && bulk.isEmpty();
  }

  private void reckon(long now) {
    long gap = gapNanos();
    // Another loop may have read its clock later, and taken the lock first.
    long passed = Math.max(0, now - reckonedAt);
    double least = isIdle() || isPaused(now) ? 0 : -(double) CATCHING_UP_NANOS / gap;
    owed = gap == 0 ? 0 : Math.max(least, owed - (double) passed / gap);
    reckonedAt += passed;
  }

  private void spend(int turns) {
    owed += gapNanos() == 0 ? 0 : turns;
    if (share != null) {
      share.used(turns);
    }
  }

  private long untilTurn(long now) {
    return Math.max(0, Math.max(Math.round(owed * gapNanos()), pausedUntil - now));
  }

  /** Until the next turn, and then one for each whom a new request would not pass. */
  private long expectedWait(Priority priority, long now) {
    long ahead =
        priority == Priority.INSTANT
            ? instant.size() + Math.min(bulk.size(), instant.size() / INSTANT_TURNS_IN_A_ROW)
            : bulk.size() + Math.min(instant.size(), bulk.size() * INSTANT_TURNS_IN_A_ROW);
    return untilTurn(now) + ahead * gapNanos();
  }

  private void wakeForTurn(Loop loop, long now) {
    long at = now + Math.min(untilTurn(now), LONGEST_SLEEP_NANOS);
    if (wakesAt.isEmpty() || wakesAt.getAsLong() - at > CATCHING_UP_NANOS) {
      wakesAt = OptionalLong.of(at);
      loop.schedule(Duration.ofNanos(at - now), () -> wake(loop, at));
    }
  }

  private void wake(Loop loop, long due) {
    List<Waiting> refused = new ArrayList<>(0);
    List<Waiting> leaving = new ArrayList<>(1);
    synchronized (this) {
      if (!wakesAt.equals(OptionalLong.of(due))) {
        return;
      }
      wakesAt = OptionalLong.empty();
      long now = loop.nanoTime();
      reckon(now);
      takeLapsed(instant, now, refused);
      takeLapsed(bulk, now, refused);
      while (!isIdle() && untilTurn(now) == 0) {
        spend(1);
        leaving.add(nextInLine());
      }
      if (!isIdle()) {
        wakeForTurn((instant.isEmpty() ? bulk : instant).element().loop(), now);
      }
    }
    refused.forEach(waiting -> waiting.loop().dispatch(() -> waiting.mayLeave().accept(false)));
    leaving.forEach(this::letLeave);
  }

  /** Takes out those that are overdue, or that were waiting when a pause began. */
  private void takeLapsed(ArrayDeque<Waiting> line, long now, List<Waiting> lapsed) {
    while (!line.isEmpty()
        && (line.element().pauses() != pauses || now - line.element().overdueAt() >= 0)) {
      lapsed.add(line.remove());
    }
  }

  private void letLeave(Waiting waiting) {
    Loop loop = waiting.loop();
    loop.dispatch(
        () -> {
          long now = loop.nanoTime();
          waiting.mayLeave().accept(!isPaused(now) && now - waiting.overdueAt() < 0);
        });
  }

  private Waiting nextInLine() {
    if (instant.isEmpty() || (!bulk.isEmpty() && instantSinceBulk == INSTANT_TURNS_IN_A_ROW)) {
      instantSinceBulk = 0;
      return bulk.remove();
    }
    instantSinceBulk = Math.min(instantSinceBulk + 1, INSTANT_TURNS_IN_A_ROW);
    return instant.remove();
  }
}
