package org.tallyway.log.intake;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Stage;
import org.tallyway.runtime.flow.Urgency;

/**
 * Lets only as many rows be checked at once as their lanes answer for in time. A {@link RefCheck}
 * takes a slow lane for a silent one, and its caller then repeats. So the others wait here, before
 * their time begins to run. Any thread may use it. See journal/bugs/repeats-with-a-ref-jam.md.
 */
final class CheckRoom {
  private static final int MOST_INSTANT_ROWS = 20_000;
  private static final int MOST_BULK_ROWS = 2048;
  private static final int MOST_WAITING_ROWS = 20_000;
  private static final int LEAST_ROWS = 8;

  /** A check that starts after this still ends before its caller gives up. */
  private static final Duration INSTANT_PATIENCE = Duration.ofSeconds(3);

  private static final Duration REVIEW_PERIOD = Duration.ofMillis(250);

  /** Where every check is slow, the room grows by this share of itself in each check's time. */
  private static final double SLOW_GROWTH = 1.0 / 16;

  /** Exactly one of its steps runs, as for a {@link Stage.Job}. */
  record Check(int rows, Consumer<Stay> start, Runnable refuse) {}

  private final Loop loop;
  private final int most;
  private final Stage stage;
  private final AtomicInteger waiting = new AtomicInteger();
  private final AtomicBoolean reviewing = new AtomicBoolean();
  private volatile double room;
  private int inside;

  CheckRoom(Loop loop, boolean instant) {
    this.loop = loop;
    most = instant ? MOST_INSTANT_ROWS : MOST_BULK_ROWS;
    room = most;
    var limits = new Stage.Limits(() -> (int) room, MOST_WAITING_ROWS);
    stage =
        new Stage(loop::nanoTime, instant ? INSTANT_PATIENCE : Admission.PATIENCE, limits, limits);
  }

  void offer(Urgency urgency, List<Check> checks) {
    waiting.addAndGet(checks.size());
    stage.offer(urgency, checks.stream().map(check -> jobOf(urgency, check)).toList());
    reviewSoon();
  }

  private Stage.Job jobOf(Urgency urgency, Check check) {
    return new Stage.Job(
        check.rows(),
        () -> {
          waiting.decrementAndGet();
          check.start().accept(new Stay(urgency, check.rows()));
        },
        () -> {
          waiting.decrementAndGet();
          check.refuse().run();
        });
  }

  /** Those that wait are refused on time, even if no check ends meanwhile. */
  private void reviewSoon() {
    if (waiting.get() > 0 && !reviewing.getAndSet(true)) {
      loop.schedule(
          REVIEW_PERIOD,
          () -> {
            reviewing.set(false);
            stage.review();
            reviewSoon();
          });
    }
  }

  private synchronized void noteInside(int rows) {
    inside += rows;
  }

  private synchronized void resize(int rows, boolean slow, boolean inVain) {
    if (slow && inVain) {
      room = Math.max(LEAST_ROWS, Math.min(room, inside) / 2);
    } else {
      room = Math.min(most, room + rows * (slow ? SLOW_GROWTH : 1));
    }
  }

  /** One check's room, which it keeps until it is answered and its last question has ended. */
  final class Stay {
    private final Urgency urgency;
    private final int rows;
    private final long began = loop.nanoTime();

    /** Its questions, and its answer. */
    private final AtomicInteger open = new AtomicInteger(1);

    private final AtomicBoolean left = new AtomicBoolean();

    private Stay(Urgency urgency, int rows) {
      this.urgency = urgency;
      this.rows = rows;
      noteInside(rows);
    }

    void count(int questions) {
      if (open.addAndGet(questions) == 0 && !left.getAndSet(true)) {
        noteInside(-rows);
        stage.finished(urgency, rows);
      }
    }

    /** {@code inVain} says that some row must come again, for want of a word on its ref. */
    void answered(boolean inVain) {
      resize(rows, loop.nanoTime() - began >= RefCheck.PATIENCE.toNanos(), inVain);
      count(-1);
    }
  }
}
