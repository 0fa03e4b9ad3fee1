package org.tallyway.sandbox.bank;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.KeyValue;

/**
 * The sandbox banks' records. Nothing is answered before it is synced, and whatever arrives during
 * one sync shares the next. Any thread may call; callbacks run on the clerk's.
 */
public final class Books {
  private static final int WAITING_LIMIT = 1 << 16;

  /** A transfer as it is handed over. */
  public record HandOver(AttemptId attempt, Instruction instruction) {}

  /** Decides on a request, and adds to the list what must be recorded. */
  private record Job(Function<List<Line>, List<Verdict>> decide, Consumer<List<Verdict>> done) {}

  private final AppendFile journal;
  private final JournalIndex index;
  private final Executor clerk;
  private final ArrayDeque<Job> waiting = new ArrayDeque<>();
  private boolean clerkBusy;
  private volatile JournalIndex.Mark synced;

  /**
   * @param clerk runs one task at a time, and may block
   */
  public Books(AppendFile journal, KeyValue indexStore, Executor clerk) {
    this.journal = journal;
    this.clerk = clerk;
    index = new JournalIndex(indexStore);
    // A torn tail was never answered.
    journal.truncate(journal.soundSize(index.end().position()));
    journal.sync();
    while (index.end().position() < journal.size()) {
      byte[] record = journal.read(index.end().position());
      index.add(Line.parseRecord(record), record.length);
      index.synced();
    }
    synced = index.end();
  }

  /**
   * Executes every transfer that is not fenced or to a closed account, repeats included. Returns
   * false, having done nothing, if too many requests are waiting.
   */
  public boolean handOver(List<HandOver> transfers, Consumer<List<Verdict>> done) {
    return offer(
        new Job(lines -> transfers.stream().map(transfer -> take(transfer, lines)).toList(), done));
  }

  /** As {@link #handOver}, but an attempt that has a verdict gets that again. */
  boolean handOverUnlessSeen(HandOver transfer, Consumer<Verdict> done) {
    return offer(
        new Job(
            lines -> {
              Verdict earlier = index.verdict(transfer.attempt());
              return List.of(earlier == Verdict.NOT_SEEN ? take(transfer, lines) : earlier);
            },
            verdicts -> done.accept(verdicts.getFirst())));
  }

  /** Says what became of attempts, and with {@code fence} bars for ever those not yet seen. */
  public boolean enquire(List<AttemptId> attempts, boolean fence, Consumer<List<Verdict>> done) {
    return offer(
        new Job(
            lines -> attempts.stream().map(attempt -> find(attempt, fence, lines)).toList(), done));
  }

  /** Up to {@code limit} executions, from the one with this number on. It reads the disk. */
  public List<Line> executions(long from, int limit) {
    JournalIndex.Mark end = synced;
    var found = new ArrayList<Line>();
    JournalIndex.Mark start = from < end.executions() ? index.markBefore(from) : end;
    long number = start.executions();
    for (long position = start.position(); position < end.position() && found.size() < limit; ) {
      byte[] record = journal.read(position);
      position += record.length + AppendFile.OVERHEAD;
      for (Line line : Line.parseRecord(record)) {
        if (line.verdict() == Verdict.EXECUTED && number++ >= from && found.size() < limit) {
          found.add(line);
        }
      }
    }
    return found;
  }

  public long executionCount() {
    return synced.executions();
  }

  private Verdict take(HandOver transfer, List<Line> lines) {
    if (index.isFenced(transfer.attempt())) {
      return Verdict.FENCED;
    }
    boolean closed = transfer.instruction().account().startsWith(Instruction.CLOSED_ACCOUNT);
    lines.add(
        closed
            ? new Line(transfer.attempt(), Verdict.REJECTED, Optional.empty())
            : new Line(transfer.attempt(), Verdict.EXECUTED, Optional.of(transfer.instruction())));
    return lines.getLast().verdict();
  }

  private Verdict find(AttemptId attempt, boolean fence, List<Line> lines) {
    Verdict verdict = index.verdict(attempt);
    if (verdict != Verdict.NOT_SEEN || !fence) {
      return verdict;
    }
    lines.add(new Line(attempt, Verdict.FENCED, Optional.empty()));
    return Verdict.FENCED;
  }

  private synchronized boolean offer(Job job) {
    if (waiting.size() >= WAITING_LIMIT) {
      return false;
    }
    waiting.add(job);
    if (!clerkBusy) {
      clerkBusy = true;
      clerk.execute(this::work);
    }
    return true;
  }

  private synchronized List<Job> takeWaiting() {
    List<Job> jobs = List.copyOf(waiting);
    waiting.clear();
    clerkBusy = !jobs.isEmpty();
    return jobs;
  }

  private void work() {
    for (List<Job> jobs = takeWaiting(); !jobs.isEmpty(); jobs = takeWaiting()) {
      var records = new ArrayList<byte[]>();
      var answers = new ArrayList<Runnable>(jobs.size());
      for (Job job : jobs) {
        var lines = new ArrayList<Line>();
        List<Verdict> verdicts = job.decide().apply(lines);
        answers.add(() -> job.done().accept(verdicts));
        if (!lines.isEmpty()) {
          records.add(Line.record(lines));
          index.add(lines, records.getLast().length);
        }
      }
      if (!records.isEmpty()) {
        journal.appendAll(records);
        journal.sync();
        synced = index.end();
      }
      answers.forEach(Runnable::run);
      index.synced();
    }
  }
}
