package org.tallyway.gateway.bank;

import io.netty.handler.codec.DateFormatter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.Priority;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Response;

/**
 * Spaces one gateway's requests to one bank, and keeps them back while the bank has asked for a
 * pause. All of the process's loops share one.
 *
 * <p>Each request adds a turn, but does not own it. A turn goes to the oldest instant request, on
 * whichever loop, except that bulk ones get every fourth.
 */
public final class RequestPacer {
  /** A request that is expected to wait longer is not made. */
  private static final long LONGEST_WAIT_NANOS = Duration.ofSeconds(2).toNanos();

  /** Nor is one that others have passed for this long. */
  private static final long OVERDUE_NANOS = 2 * LONGEST_WAIT_NANOS;

  /** Payments are claimed this far ahead of their turns, which covers the trip to the ledger. */
  private static final long SIGHT_NANOS = Duration.ofMillis(500).toNanos();

  private static final int INSTANT_TURNS_IN_A_ROW = 3;
  private static final int PATIENT_TURNS = 2;

  /** Requests bunch on the way, so they leave a little further apart than the limit asks. */
  private static final double HEADROOM = 0.95;

  private static final Duration USUAL_PAUSE = Duration.ofSeconds(1);

  private static final long LONGEST_BACK_OFF_NANOS = Duration.ofSeconds(32).toNanos();

  /** A mistaken header must not stop a bank for days. */
  private static final Duration LONGEST_PAUSE = Duration.ofHours(1);

  private record Waiting(Loop loop, long overdueAt, Consumer<Boolean> mayLeave) {}

  private final DoubleSupplier perSecond;
  private final long began;
  private final ArrayDeque<Waiting> instant = new ArrayDeque<>();
  private final ArrayDeque<Waiting> bulk = new ArrayDeque<>();
  private int instantSinceBulk;
  private long nextAt;
  private volatile long pausedUntil;
  private volatile long backOffNanos;
  private @Nullable RequestPacer half;

  /**
   * @param perSecond this gateway's share of the limit, which may be infinite
   */
  public RequestPacer(DoubleSupplier perSecond, long now) {
    this.perSecond = perSecond;
    began = now;
    nextAt = now;
    pausedUntil = now;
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
      half = new RequestPacer(() -> perSecond.getAsDouble() / 2, began);
    }
    return half;
  }

  /**
   * Counts further requests that go with one whose turn has come, by putting off the next turns.
   */
  public void charge(int requests, long now) {
    if (requests > 0) {
      synchronized (this) {
        nextAt = now + Math.max(0, nextAt - now) + requests * gapNanos();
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
      inTime = expectedWait(priority, now) <= LONGEST_WAIT_NANOS + extraNanos;
      if (inTime) {
        long untilTurn = Math.max(0, nextAt - now);
        nextAt = now + untilTurn + gapNanos();
        if (untilTurn > 0 || !instant.isEmpty() || !bulk.isEmpty()) {
          (priority == Priority.INSTANT ? instant : bulk)
              .add(new Waiting(loop, now + OVERDUE_NANOS + extraNanos, mayLeave));
          loop.schedule(Duration.ofNanos(untilTurn), this::giveTurn);
          return;
        }
      }
    }
    mayLeave.accept(inTime);
  }

  /** Pauses for as long as the bank asks, or for longer each time while it takes no transfer. */
  public synchronized void pause(Duration asked, long now) {
    long nanos = Math.clamp(asked.toMillis(), 0, LONGEST_PAUSE.toMillis()) * 1_000_000;
    if (!isPaused(now)) {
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
    nextAt = until - nextAt > 0 ? until : nextAt;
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
    double share = 1;
    if (priority == Priority.BULK && !instant.isEmpty()) {
      share = 1.0 / (INSTANT_TURNS_IN_A_ROW + 1);
    }
    return (int) Math.ceil(share * Math.max(0, SIGHT_NANOS - expectedWait(priority, now)) / gap);
  }

  /** It is infinite if there is no limit. */
  double perSecond() {
    return perSecond.getAsDouble() * HEADROOM;
  }

  private long gapNanos() {
    return (long) (1e9 / perSecond());
  }

  /** The newest turn's wait, less the turns of those whom a new request would pass. */
  private long expectedWait(Priority priority, long now) {
    int passed =
        priority == Priority.INSTANT
            ? bulk.size() - instant.size() / INSTANT_TURNS_IN_A_ROW
            : instant.size() - bulk.size() * INSTANT_TURNS_IN_A_ROW;
    long wait = nextAt - now - Math.max(0, passed) * gapNanos();
    return Math.max(0, Math.max(wait, pausedUntil - now));
  }

  private void giveTurn() {
    Waiting next = nextInLine();
    Loop loop = next.loop();
    loop.dispatch(
        () -> {
          long now = loop.nanoTime();
          next.mayLeave().accept(!isPaused(now) && now - next.overdueAt() < 0);
        });
  }

  private synchronized Waiting nextInLine() {
    if (instant.isEmpty() || (!bulk.isEmpty() && instantSinceBulk == INSTANT_TURNS_IN_A_ROW)) {
      instantSinceBulk = 0;
      return bulk.remove();
    }
    instantSinceBulk = Math.min(instantSinceBulk + 1, INSTANT_TURNS_IN_A_ROW);
    return instant.remove();
  }
}
