package org.tallyway.sandbox.bank;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.runtime.http.ResultSink;

/**
 * Holds each transfer for a delay of its own. Meanwhile the bank has it, and says that it is
 * pending. The books take it shortly before the end, with others: a sync for each would slow the
 * nodes that share the disk. Any loop may use it.
 */
final class Clearing {
  private static final int BATCH_LIMIT = 1000;
  private static final int BATCHES_IN_FLIGHT = 8;
  private static final Duration BUSY_PAUSE = Duration.ofMillis(1);

  /** The books take transfers this far apart, and between once and twice this long early. */
  private static final Duration ENTRY_TICK = Duration.ofMillis(10);

  /** An answer is up to this late, and never early. See journal/a-cheaper-sandbox-bank.md. */
  private static final Duration ANSWER_TICK = Duration.ofMillis(1);

  private record Due(Books.HandOver transfer, long atNanos, Consumer<Verdict> done) {}

  private record Entered(Due due, Verdict verdict) {}

  private record Question(AttemptId attempt, Consumer<Verdict> done) {}

  private final Books books;
  private final Map<Loop, Till> tills = new ConcurrentHashMap<>();
  private final Set<AttemptId> held = ConcurrentHashMap.newKeySet();

  Clearing(Books books) {
    this.books = books;
  }

  /**
   * Gives each verdict, on the loop, once the books have its transfer. Returns false, having done
   * nothing, if they are too busy.
   */
  boolean take(Loop loop, List<Books.HandOver> transfers, Delays delays, ResultSink<Verdict> sink) {
    if (delays.equals(Delays.NONE)) {
      return books.handOver(
          transfers,
          verdicts ->
              loop.execute(
                  () -> {
                    for (int i = 0; i < verdicts.size(); i++) {
                      sink.put(i, verdicts.get(i));
                    }
                  }));
    }
    for (int i = 0; i < transfers.size(); i++) {
      int index = i;
      hold(loop, transfers.get(i), delays, verdict -> sink.put(index, verdict));
    }
    return true;
  }

  /** The same for one transfer that has a delay. Call it on the loop. */
  void hold(Loop loop, Books.HandOver transfer, Delays delays, Consumer<Verdict> done) {
    long at = loop.nanoTime() + delays.of(transfer.instruction().id()).toNanos();
    held.add(transfer.attempt());
    tillOf(loop).entries.add(new Due(transfer, at, done), at - 2 * ENTRY_TICK.toNanos());
  }

  /** An enquiry that shares its way to the books with the loop's others. Both are on the loop. */
  void ask(Loop loop, AttemptId attempt, Consumer<Verdict> done) {
    tillOf(loop).questions.add(new Question(attempt, done));
  }

  private Till tillOf(Loop loop) {
    Till till = tills.get(loop);
    return till == null ? tills.computeIfAbsent(loop, Till::new) : till;
  }

  /** An enquiry and a transfer with no delay, for one sync. {@code done} runs on any thread. */
  boolean takeNowUnlessSeen(Books.HandOver transfer, Consumer<Verdict> done) {
    if (held.contains(transfer.attempt())) {
      done.accept(Verdict.PENDING);
      return true;
    }
    return books.handOverUnlessSeen(transfer, done);
  }

  /** As {@link Books#enquire}, except that what is held is pending, and cannot be fenced. */
  boolean enquire(List<AttemptId> attempts, boolean fence, Consumer<List<Verdict>> done) {
    Set<AttemptId> pending = attempts.stream().filter(held::contains).collect(Collectors.toSet());
    return books.enquire(
        attempts.stream().filter(attempt -> !pending.contains(attempt)).toList(),
        fence,
        others -> {
          Iterator<Verdict> next = others.iterator();
          done.accept(
              attempts.stream()
                  .map(attempt -> pending.contains(attempt) ? Verdict.PENDING : next.next())
                  .toList());
        });
  }

  /** What one loop has in hand. */
  private final class Till {
    final Calendar<Due> entries;
    final Conveyor<Question> questions;
    private final Calendar<Entered> answers;
    private final Loop loop;

    Till(Loop loop) {
      this.loop = loop;
      questions = new Conveyor<>(loop, BATCH_LIMIT, BATCHES_IN_FLIGHT, this::ask);
      var toBooks = new Conveyor<>(loop, BATCH_LIMIT, BATCHES_IN_FLIGHT, this::enter);
      entries = new Calendar<>(loop, ENTRY_TICK, toBooks::add);
      answers = new Calendar<>(loop, ANSWER_TICK, this::answer);
    }

    private void ask(List<Question> batch, Runnable returned) {
      List<AttemptId> attempts = batch.stream().map(Question::attempt).toList();
      offer(
          done -> enquire(attempts, false, done),
          returned,
          (verdict, index) -> batch.get(index).done().accept(verdict));
    }

    private void enter(List<Due> batch, Runnable returned) {
      List<Books.HandOver> transfers = batch.stream().map(Due::transfer).toList();
      offer(
          done -> books.handOver(transfers, done),
          returned,
          (verdict, index) ->
              answers.add(new Entered(batch.get(index), verdict), batch.get(index).atNanos()));
    }

    /** Tries until the books take the job, and then gives each verdict on the loop. */
    private void offer(
        Predicate<Consumer<List<Verdict>>> job, Runnable returned, ObjIntConsumer<Verdict> each) {
      Consumer<List<Verdict>> give =
          verdicts -> {
            returned.run();
            for (int i = 0; i < verdicts.size(); i++) {
              each.accept(verdicts.get(i), i);
            }
          };
      if (!job.test(verdicts -> loop.execute(() -> give.accept(verdicts)))) {
        loop.schedule(BUSY_PAUSE, () -> offer(job, returned, each));
      }
    }

    private void answer(Entered entered) {
      held.remove(entered.due().transfer().attempt());
      entered.due().done().accept(entered.verdict());
    }
  }
}
