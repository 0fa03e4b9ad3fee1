package org.tallyway.sandbox.bank;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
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
  private static final long ENTRY_NANOS = Duration.ofMillis(10).toNanos();

  private record Due(Books.HandOver transfer, long atNanos, ResultSink<Verdict> sink, int index) {}

  private final Books books;
  private final Map<Loop, Conveyor<Due>> conveyors = new ConcurrentHashMap<>();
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
    Conveyor<Due> toBooks = conveyors.computeIfAbsent(loop, this::conveyorOn);
    for (int i = 0; i < transfers.size(); i++) {
      long now = loop.nanoTime();
      long at = now + delays.of(transfers.get(i).instruction().id()).toNanos();
      var due = new Due(transfers.get(i), at, sink, i);
      held.add(due.transfer().attempt());
      long entryAt = at - ENTRY_NANOS - Math.floorMod(at, ENTRY_NANOS);
      loop.schedule(Duration.ofNanos(Math.max(0, entryAt - now)), () -> toBooks.add(due));
    }
    return true;
  }

  /** An enquiry and a transfer with no delay, for one sync. {@code done} runs on any thread. */
  boolean takeNowUnlessSeen(Books.HandOver transfer, Consumer<Verdict> done) {
    if (held.contains(transfer.attempt())) {
      done.accept(Verdict.PENDING);
      return true;
    }
    return books.handOverUnlessSeen(transfer, done);
  }

  private Conveyor<Due> conveyorOn(Loop loop) {
    return new Conveyor<>(
        loop, BATCH_LIMIT, BATCHES_IN_FLIGHT, (batch, returned) -> enter(loop, batch, returned));
  }

  private void enter(Loop loop, List<Due> batch, Runnable returned) {
    Consumer<List<Verdict>> answer =
        verdicts -> {
          returned.run();
          for (int i = 0; i < batch.size(); i++) {
            answerWhenDue(loop, batch.get(i), verdicts.get(i));
          }
        };
    if (!books.handOver(
        batch.stream().map(Due::transfer).toList(),
        verdicts -> loop.execute(() -> answer.accept(verdicts)))) {
      loop.schedule(BUSY_PAUSE, () -> enter(loop, batch, returned));
    }
  }

  private void answerWhenDue(Loop loop, Due due, Verdict verdict) {
    loop.schedule(
        Duration.ofNanos(Math.max(0, due.atNanos() - loop.nanoTime())),
        () -> {
          held.remove(due.transfer().attempt());
          due.sink().put(due.index(), verdict);
        });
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
}
