package org.tallyway.log.issue;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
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
  private static final int BULK_IN_HAND_ALONE = 8192;

  /** A cash-out may have to wait for this many. */
  private static final int BULK_IN_HAND_BESIDE_INSTANT = 1024;

  /** Those on their way to a distant quorum delay nobody. This is 40,000 a second more. */
  private static final int BULK_IN_MILLISECOND_OF_DISTANCE = 40;

  static final long INSTANT_MEMORY_NANOS = Duration.ofSeconds(2).toNanos();

  /** Half a millisecond of an event loop, and two wake-ups fewer. */
  private static final int MAX_ON_LOOP = Priority.LONGEST_INSTANT_LIST;

  private static final int PIECE = 256;

  /** A client waits three times as long, so it hears the refusal. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Executor workers;
  private final LongSupplier nanoTime;
  private final Supplier<Duration> quorumDistance;
  private final Stage stage;
  private volatile long lastInstantAt;

  public Intake(Executor workers, LongSupplier nanoTime, Supplier<Duration> quorumDistance) {
    this.quorumDistance = quorumDistance;
    this.workers = workers;
    this.nanoTime = nanoTime;
    lastInstantAt = nanoTime.getAsLong() - INSTANT_MEMORY_NANOS;
    stage =
        new Stage(
            nanoTime,
            PATIENCE,
            new Stage.Limits(MAX_INSTANT_IN_HAND, 0),
            new Stage.Limits(this::roomForBulk, MAX_BULK_WAITING));
  }

  public Decisions before(Decisions next, Urgency urgency) {
    return (decisions, front, done) -> {
      int count = decisions.size();
      if (urgency.instant()) {
        lastInstantAt = nanoTime.getAsLong();
      }
      if (urgency.instant() && count <= MAX_ON_LOOP && stage.tryStart(urgency, count)) {
        next.decide(decisions, front, finishing(urgency, count, done));
      } else {
        stage.offer(urgency, pieces(next, decisions, urgency, done));
      }
    };
  }

  private int roomForBulk() {
    if (nanoTime.getAsLong() - lastInstantAt >= INSTANT_MEMORY_NANOS) {
      return BULK_IN_HAND_ALONE;
    }
    long onTheWay = BULK_IN_MILLISECOND_OF_DISTANCE * quorumDistance.get().toMillis();
    return (int) Math.min(BULK_IN_HAND_BESIDE_INSTANT + onTheWay, BULK_IN_HAND_ALONE);
  }

  private Consumer<List<DecisionResult>> finishing(
      Urgency urgency, int count, Consumer<List<DecisionResult>> done) {
    return results -> {
      stage.finished(urgency, count);
      done.accept(results);
    };
  }

  private List<Stage.Job> pieces(
      Decisions next,
      List<Decision> decisions,
      Urgency urgency,
      Consumer<List<DecisionResult>> done) {
    var answers = new Answers(decisions.size(), done);
    var jobs = new ArrayList<Stage.Job>();
    for (int from = 0; from < decisions.size(); from += PIECE) {
      int first = from;
      List<Decision> piece = decisions.subList(first, Math.min(decisions.size(), first + PIECE));
      Consumer<List<DecisionResult>> answer = results -> answers.setAll(i -> first + i, results);
      jobs.add(
          new Stage.Job(
              piece.size(),
              () ->
                  workers.execute(
                      () -> next.decide(piece, workers, finishing(urgency, piece.size(), answer))),
              () -> answer.accept(NoReceiptResults.forAll(piece, NoReceiptResults::overloaded))));
    }
    return jobs;
  }
}
