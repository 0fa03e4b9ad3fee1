package org.tallyway.log.intake;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.tallyway.log.book.Origin;
import org.tallyway.log.link.BulkAllowance;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.runtime.flow.Stage;
import org.tallyway.runtime.flow.Urgency;

/**
 * Bounds the decisions in hand, and so every queue behind it. Bulk work waits here, where it is in
 * no cash-out's way. A long request leaves its event loop, in pieces that the workers share.
 */
public final class Intake {
  /** Two of the longest lists. More would outlive collections, and copying them slows the lane. */
  private static final int MAX_INSTANT_IN_HAND = 20_000;

  private static final int MAX_BULK_WAITING = 19_000;

  /** A longer list would keep its loop from answering, for the sake of one wake-up. */
  private static final int MAX_ON_LOOP = 64;

  /** One signed batch. */
  public static final int PIECE = BatchHeader.MAX_COUNT;

  /** A client waits three times as long, so it hears the refusal. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  /** A request, whose decisions from {@code from} up to {@code to} are started or refused. */
  public interface Pieces {
    /** Runs on {@code thread}. The piece holds its room until it has run {@code release}, once. */
    void start(int from, int to, Executor thread, Runnable release);

    /** Runs on any thread. */
    void refuse(int from, int to);
  }

  private final Executor workers;
  private final LongSupplier nanoTime;
  private final BulkAllowance allowance;
  private final Stage stage;

  public Intake(Executor workers, LongSupplier nanoTime, BulkAllowance allowance) {
    this(workers, nanoTime, allowance, 0, MAX_BULK_WAITING);
  }

  /**
   * For requests that push their callers back while they wait, so that this many of each priority
   * wait in place of being refused.
   */
  public static Intake patient(
      Executor workers, LongSupplier nanoTime, BulkAllowance allowance, int waiting) {
    return new Intake(workers, nanoTime, allowance, waiting, Math.max(waiting, MAX_BULK_WAITING));
  }

  private Intake(
      Executor workers,
      LongSupplier nanoTime,
      BulkAllowance allowance,
      int instantWaiting,
      int bulkWaiting) {
    this.workers = workers;
    this.nanoTime = nanoTime;
    this.allowance = allowance;
    stage =
        new Stage(
            nanoTime,
            PATIENCE,
            new Stage.Limits(MAX_INSTANT_IN_HAND, instantWaiting),
            new Stage.Limits(allowance::room, bulkWaiting));
  }

  /** For what other nodes forward, or two nodes' bulk work could each wait for the other's room. */
  public Intake forPeers() {
    return new Intake(workers, nanoTime, allowance);
  }

  /** Call it on {@code front}, with at least one decision. */
  public void admit(int count, Urgency urgency, Executor front, Pieces request) {
    if (urgency.instant()) {
      allowance.noteInstant();
      if (count <= MAX_ON_LOOP && stage.tryStart(urgency, count)) {
        request.start(0, count, front, () -> stage.finished(urgency, count));
        return;
      }
    }
    var jobs = new ArrayList<Stage.Job>();
    for (int next = 0; next < count; next += PIECE) {
      int from = next;
      int to = Math.min(count, from + PIECE);
      Runnable start =
          () -> request.start(from, to, workers, () -> stage.finished(urgency, to - from));
      jobs.add(
          new Stage.Job(to - from, () -> workers.execute(start), () -> request.refuse(from, to)));
    }
    stage.offer(urgency, jobs);
  }

  public Decisions before(Decisions next, Urgency urgency) {
    return (decisions, origin, front, done) ->
        admit(
            decisions.size(),
            urgency,
            front,
            new Deciding(next, decisions, origin, new Answers(decisions.size(), done)));
  }

  private record Deciding(Decisions next, List<Decision> decisions, Origin origin, Answers answers)
      implements Pieces {
    @Override
    public void start(int from, int to, Executor thread, Runnable release) {
      next.decide(
          decisions.subList(from, to),
          origin,
          thread,
          results -> {
            release.run();
            answers.setAll(i -> from + i, results);
          });
    }

    @Override
    public void refuse(int from, int to) {
      answers.setAll(
          i -> from + i,
          NoReceiptResults.forAll(decisions.subList(from, to), NoReceiptResults::overloaded));
    }
  }
}
