package org.tallyway.ledger;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;

/**
 * Holds calls back for a round that would be made anyway. The log paces its instant batches, so
 * their claims start rounds at once. Any other call starts one only if rounds have lately been
 * rare, since a round costs every replica a sync however little it carries. On one loop.
 *
 * @param <T> a call
 */
final class Riders<T> {
  /** Longer than the log's beat, so that its next claim usually comes first. */
  static final Duration GAP = Duration.ofMillis(8);

  /** With several lanes, each leaves up to 20 ms between its claims. */
  private static final long STREAM_GAP_NANOS = Duration.ofMillis(25).toNanos();

  /** Rounds that a quiet shard has in hand, so that a lone payment never waits. */
  private static final int SAVED_ROUNDS = 3;

  /** About 1,400 claims. More would hold up the instant ones that they ride with. */
  static final int FULL_BYTES = 128 << 10;

  private final Loop loop;
  private final Consumer<T> submit;
  private List<T> waiting = new ArrayList<>();
  private int waitingBytes;
  private long dueAt;
  private long urgentAt;
  private long streamSince;
  private Loop.@Nullable Timer timer;
  private boolean roundIsForming;

  /**
   * @param submit makes one round of all the calls that it is given in a turn of the loop
   */
  Riders(Loop loop, Consumer<T> submit) {
    this.loop = loop;
    this.submit = submit;
    urgentAt = loop.nanoTime() - STREAM_GAP_NANOS;
    dueAt = loop.nanoTime() - SAVED_ROUNDS * GAP.toNanos();
  }

  void add(T call, int bytes, boolean urgent) {
    waiting.add(call);
    waitingBytes += bytes;
    long early = dueAt - loop.nanoTime();
    if (urgent || roundIsForming || early <= 0 || waitingBytes >= FULL_BYTES) {
      release();
      if (urgent) {
        noteUrgentRound();
      }
    } else if (timer == null) {
      timer = loop.schedule(Duration.ofNanos(early), this::release);
    }
  }

  /** Once urgent calls have kept coming for a while, the next is counted on. */
  private void noteUrgentRound() {
    long now = loop.nanoTime();
    streamSince = now - urgentAt < STREAM_GAP_NANOS ? streamSince : now;
    urgentAt = now;
    if (now - streamSince >= 2 * STREAM_GAP_NANOS) {
      dueAt = now + STREAM_GAP_NANOS;
    }
  }

  private void release() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (!roundIsForming) {
      roundIsForming = true;
      loop.execute(() -> roundIsForming = false);
      long now = loop.nanoTime();
      dueAt = now + GAP.toNanos() + Math.clamp(dueAt - now, -SAVED_ROUNDS * GAP.toNanos(), 0);
    }
    List<T> leaving = waiting;
    waiting = new ArrayList<>();
    waitingBytes = 0;
    leaving.forEach(submit);
  }
}
