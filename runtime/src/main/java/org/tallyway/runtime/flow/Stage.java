package org.tallyway.runtime.flow;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * The queue before one scarce thing. Instant and bulk work each have a line, with room for so much
 * under way and so much waiting. What finds the line full is refused at once. What has waited too
 * long, or whose caller has gone, is refused in place of being started. Any thread may use it.
 */
public final class Stage {
  /**
   * One line's bounds, in units of weight.
   *
   * @param room a job starts while less than this is under way, so a heavy one cannot starve
   * @param waiting only an offer that is heavier than each one waiting may take a line that is not
   *     full over this, so that light ones cannot keep it out
   */
  public record Limits(IntSupplier room, int waiting) {
    public Limits(int room, int waiting) {
      this(() -> room, waiting);
    }
  }

  /**
   * Exactly one of its steps runs. Neither may block, for it runs on whichever thread made the
   * room. Whatever {@code start} begins must end in {@link #finished}.
   */
  public record Job(int weight, Runnable start, Runnable refuse) {}

  private record Waiting(Job job, long offerWeight, Urgency urgency, long since) {}

  private static final class Line {
    final Limits limits;
    final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    long waitingWeight;
    long underWay;

    Line(Limits limits) {
      this.limits = limits;
    }

    boolean hasRoom() {
      return underWay < limits.room().getAsInt();
    }
  }

  private final LongSupplier nanoTime;
  private final long patienceNanos;
  private final Line instant;
  private final Line bulk;

  /** {@code patience} is the longest that a job waits for room. */
  public Stage(LongSupplier nanoTime, Duration patience, Limits instant, Limits bulk) {
    this.nanoTime = nanoTime;
    patienceNanos = patience.toNanos();
    this.instant = new Line(instant);
    this.bulk = new Line(bulk);
  }

  /** Counts this much as under way if it need not wait, and otherwise changes nothing. */
  public synchronized boolean tryStart(Urgency urgency, int weight) {
    Line line = lineOf(urgency);
    boolean room = line.waiting.isEmpty() && line.hasRoom();
    line.underWay += room ? weight : 0;
    return room;
  }

  public void offer(Urgency urgency, Job job) {
    offer(urgency, List.of(job));
  }

  /** Queues all of the jobs, or refuses them all if too much would then be waiting. */
  public void offer(Urgency urgency, List<Job> jobs) {
    Line line = lineOf(urgency);
    release(line, 0);
    if (queue(line, urgency, jobs)) {
      release(line, 0);
    } else {
      jobs.forEach(job -> job.refuse().run());
    }
  }

  /** This much of the work that was started has ended. */
  public void finished(Urgency urgency, int weight) {
    release(lineOf(urgency), weight);
  }

  /** Refuses what is overdue. Only a stage whose work can stall for long needs it called. */
  public void review() {
    release(instant, 0);
    release(bulk, 0);
  }

  private Line lineOf(Urgency urgency) {
    return urgency.instant() ? instant : bulk;
  }

  private synchronized boolean queue(Line line, Urgency urgency, List<Job> jobs) {
    long weight = jobs.stream().mapToLong(Job::weight).sum();
    long free = Math.max(0, line.limits.room().getAsInt() - line.underWay);
    long spare = line.limits.waiting() + free - line.waitingWeight;
    if (spare <= 0
        || (weight > spare
            && line.waiting.stream().anyMatch(ahead -> ahead.offerWeight() >= weight))) {
      return false;
    }
    long now = nanoTime.getAsLong();
    jobs.forEach(job -> line.waiting.add(new Waiting(job, weight, urgency, now)));
    line.waitingWeight += weight;
    return true;
  }

  private void release(Line line, int weight) {
    due(line, weight).forEach(Runnable::run);
  }

  private synchronized List<Runnable> due(Line line, int endedWeight) {
    line.underWay -= endedWeight;
    if (line.waiting.isEmpty()) {
      return List.of();
    }
    List<Runnable> steps = new ArrayList<>();
    long now = nanoTime.getAsLong();
    while (!line.waiting.isEmpty()) {
      Waiting next = line.waiting.element();
      if (now - next.since() > patienceNanos || next.urgency().isAbandoned()) {
        steps.add(next.job().refuse());
      } else if (line.hasRoom()) {
        line.underWay += next.job().weight();
        steps.add(next.job().start());
      } else {
        break;
      }
      line.waitingWeight -= line.waiting.remove().job().weight();
    }
    return steps;
  }
}
