package org.tallyway.runtime.flow;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares the time of a few threads among callers, by weighted fair queueing. Each caller's jobs run
 * in order, and whoever has had least time goes next. So a newcomer waits for the jobs that are
 * running, and not for those that a crowd has queued. Any thread may use it.
 */
public final class Turns {
  private static final int MAX_REMEMBERED_CALLERS = 1 << 14;

  private final Executor threads;
  private final int atOnce;
  private final Set<Thread> starters = ConcurrentHashMap.newKeySet();
  private final Map<String, Line> lines = new HashMap<>();
  private final NavigableSet<Line> due =
      new TreeSet<>(
          Comparator.<Line>comparingLong(line -> line.had + line.jobs.getFirst().expectedNanos)
              .thenComparingLong(line -> line.jobs.getFirst().number));

  /** The time had by callers with nothing queued, or one request at a time would cost nothing. */
  private final SequencedMap<String, Long> hadBefore = new LinkedHashMap<>();

  /** The time that a caller who was always waiting has had. A newcomer starts from here. */
  private long fairTime;

  private long queued;
  private int running;

  private static final class Line {
    final SequencedSet<Job> jobs = new LinkedHashSet<>();
    long had;
  }

  /** Work that is waiting, or has started. */
  public final class Job {
    private final String caller;
    private final long number = queued++;
    private final long expectedNanos;
    private final LongSupplier nanoTime;
    private final Consumer<Runnable> work;

    private Job(String caller, long expectedNanos, LongSupplier nanoTime, Consumer<Runnable> work) {
      this.caller = caller;
      this.expectedNanos = expectedNanos;
      this.nanoTime = nanoTime;
      this.work = work;
    }

    /** Takes it out of the queue, unless it has started. */
    public void withdraw() {
      synchronized (Turns.this) {
        change(caller, line -> line.jobs.remove(this));
      }
    }

    private void run() {
      long began = nanoTime.getAsLong();
      work.accept(() -> finished(this, nanoTime.getAsLong() - began));
    }
  }

  /** At most {@code atOnce} jobs are under way. */
  public Turns(Executor threads, int atOnce) {
    this.threads = threads;
    this.atOnce = atOnce;
  }

  /**
   * Queues work, which is handed what it must call once it is done.
   *
   * @param expectedNanos the least that the caller is charged. Cheap work goes first among equals.
   */
  public Job queue(
      String caller, long expectedNanos, LongSupplier nanoTime, Consumer<Runnable> work) {
    Job job;
    synchronized (this) {
      job = new Job(caller, expectedNanos, nanoTime, work);
      change(caller, line -> line.jobs.add(job));
    }
    startDue();
    return job;
  }

  private void finished(Job job, long nanos) {
    synchronized (this) {
      change(job.caller, line -> line.had += Math.max(0, nanos - job.expectedNanos));
      if (--running == 0 && due.isEmpty()) {
        hadBefore.clear();
        fairTime = 0;
      }
    }
    startDue();
  }

  /** A job may end inside the call that starts it. The next then starts here, and no deeper. */
  private void startDue() {
    if (starters.add(Thread.currentThread())) {
      try {
        for (Job job = takeDue(); job != null; job = takeDue()) {
          threads.execute(job::run);
        }
      } finally {
        starters.remove(Thread.currentThread());
      }
    }
  }

  private synchronized @Nullable Job takeDue() {
    if (running >= atOnce || due.isEmpty()) {
      return null;
    }
    running++;
    Job job = due.getFirst().jobs.getFirst();
    fairTime = Math.max(fairTime, due.getFirst().had);
    change(job.caller, line -> line.had += line.jobs.removeFirst().expectedNanos);
    return job;
  }

  /** The only place where anything that the lines are ordered by changes. */
  private void change(String caller, Consumer<Line> edit) {
    Line line = lines.remove(caller);
    if (line == null) {
      line = new Line();
      Long before = hadBefore.remove(caller);
      line.had = before == null ? fairTime : Math.max(fairTime, before);
    } else {
      due.remove(line);
    }
    edit.accept(line);
    if (line.jobs.isEmpty()) {
      hadBefore.put(caller, line.had);
      if (hadBefore.size() > MAX_REMEMBERED_CALLERS) {
        hadBefore.pollFirstEntry();
      }
    } else {
      lines.put(caller, line);
      due.add(line);
    }
  }
}
