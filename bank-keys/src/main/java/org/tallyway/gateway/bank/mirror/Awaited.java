package org.tallyway.gateway.bank.mirror;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.tallyway.protocol.decision.Decision;

/**
 * The payouts for which one gateway awaits the old system's outcome. A claim names only a
 * reference, and the old system knows only ids, so it reads from the log what it has not sent
 * itself. Any thread may call.
 */
public final class Awaited {
  /** About 30 MB. Beyond that the oldest is forgotten, and read again in its turn. */
  static final int MOST_KEPT = 100_000;

  private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long LONGEST_PAUSE_NANOS = Duration.ofMinutes(1).toNanos();

  /** What the old system is asked, and its answer must match. */
  record Question(String reference, String id, long amountMinor, String currency, String account) {
    Question(String reference, Decision it) {
      this(reference, it.id(), it.amountMinor(), it.currency(), it.account());
    }
  }

  private record Odd(String why, long atNanos) {}

  private record Waiting(Question question, long pauseNanos, long dueNanos) {}

  private final Function<String, CompletableFuture<Optional<Decision>>> log;
  private final Map<String, Waiting> byReference = new LinkedHashMap<>();

  /** By reference, the last answers that could not be read, each with when it came. */
  private final LinkedHashMap<String, Odd> odd = new LinkedHashMap<>();

  /**
   * @param log gives the sealed decision of a reference, or nothing if it cannot be had now
   */
  public Awaited(Function<String, CompletableFuture<Optional<Decision>>> log) {
    this.log = log;
  }

  /** Gives nothing while it is too soon to ask again, or the decision cannot be read. */
  CompletableFuture<Optional<Question>> ifDue(String reference, long nowNanos) {
    synchronized (this) {
      Waiting known = byReference.get(reference);
      if (known != null) {
        return CompletableFuture.completedFuture(
            Optional.of(known.question()).filter(_ -> nowNanos - known.dueNanos() >= 0));
      }
    }
    return log.apply(reference).thenApply(read -> read.map(it -> new Question(reference, it)));
  }

  synchronized void askLater(Question question, long nowNanos) {
    Waiting last = byReference.get(question.reference());
    long pause = last == null ? SECOND_NANOS : Math.min(2 * last.pauseNanos(), LONGEST_PAUSE_NANOS);
    byReference.put(question.reference(), new Waiting(question, pause, nowNanos + pause));
    if (byReference.size() > MOST_KEPT) {
      byReference.remove(byReference.keySet().iterator().next());
    }
  }

  synchronized void forget(Question question) {
    byReference.remove(question.reference());
  }

  /** {@code fault} is why the answer to a question could not be read, if it could not. */
  synchronized void noteAnswer(Question question, Optional<String> fault, long nowNanos) {
    odd.remove(question.reference());
    fault.ifPresent(why -> odd.put(question.reference(), new Odd(why, nowNanos)));
    if (odd.size() > MOST_KEPT) {
      odd.pollFirstEntry();
    }
  }

  /** One that is no longer asked about has been ended, by a person or another gateway. */
  synchronized Optional<String> oddAnswers(long nowNanos) {
    while (!odd.isEmpty()
        && nowNanos - odd.firstEntry().getValue().atNanos() > 2 * LONGEST_PAUSE_NANOS) {
      odd.pollFirstEntry();
    }
    return odd.entrySet().stream()
        .min(Map.Entry.comparingByKey())
        .map(
            first ->
                "%d of its payouts, such as %s: %s"
                    .formatted(odd.size(), first.getKey(), first.getValue().why()));
  }
}
