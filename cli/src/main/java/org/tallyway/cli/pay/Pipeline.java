package org.tallyway.cli.pay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.log.Families;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.http.Problem;

/**
 * Sends a file in overlapping chunks, and prints one result for each row, in the file's order. One
 * thread reads and another prints, with a bounded queue between them.
 */
final class Pipeline<T, R> {
  private static final int CHUNK_ROWS = 500;

  /** Chunks with nothing answered yet: enough to keep every node busy, too few to swamp one. */
  private static final int MAX_UNANSWERED_CHUNKS = 24;

  /**
   * Chunks not printed yet. A hold waits two seconds for its audit, and all behind it wait too. The
   * client must have room for these, and for one in each thread's hands.
   */
  private static final int MAX_UNPRINTED_CHUNKS =
      TallywayClient.MAX_UNFINISHED_ITEMS / CHUNK_ROWS - 2;

  /** Most chunks have their results by then, and so need not be asked about. */
  private static final Duration BEFORE_ASKING = Duration.ofMillis(100);

  private static final Duration LONGEST_ASKING = Duration.ofSeconds(8);

  /** What a command does with its rows. */
  interface Job<T, R> {
    CompletableFuture<List<Outcome<R>>> send(List<T> items, Duration patience, Runnable underWay);

    ResultLine line(Row.Send<T> row, R result);

    /** The line of a row that {@link #send} has itself refused. */
    default Optional<ResultLine> refusalOf(Row.Send<T> row) {
      return Optional.empty();
    }

    /** What is printed of a line, whether it was sent or only passed through. */
    default String printed(String line) {
      return line;
    }

    /** Whether rows that trickle in must also take effect in order. Full chunks always overlap. */
    default boolean keepsOrder() {
      return false;
    }

    /** Whether a result waits for a bank, long after the log has the row. */
    default boolean waitsForBanks() {
      return false;
    }

    /** The decision that an item would log, which must not overtake its id's or its ref's row. */
    default @Nullable Decision decisionIn(T item) {
      return null;
    }
  }

  private final Job<T, R> job;
  private final Duration patience;
  private final Semaphore unanswered = new Semaphore(MAX_UNANSWERED_CHUNKS);

  /** An empty list marks the end. */
  private final BlockingQueue<CompletableFuture<List<ResultLine>>> unprinted =
      new ArrayBlockingQueue<>(MAX_UNPRINTED_CHUNKS);

  /** The chunk that each id is out with. A repeat waits for it, so that the earlier line wins. */
  private final ConcurrentHashMap<String, Chunk> idsOut = new ConcurrentHashMap<>();

  /**
   * The last chunk that is out with each of the {@linkplain Families#tiesOf ties} of a follower.
   */
  private final ConcurrentHashMap<String, Chunk> tiesOut = new ConcurrentHashMap<>();

  private final UnsettledLines unsettled = new UnsettledLines();

  private Chunk filling = new Chunk();

  /** A whole chunk timed out, so later ones get one try each, rather than wait out hours. */
  private volatile boolean stalled;

  Pipeline(Job<T, R> job, Duration patience) {
    this.job = job;
    this.patience = patience;
  }

  Exit run(InputStream in, Function<InputStream, Rows<T>> format, PrintWriter out, PrintWriter err)
      throws InterruptedException {
    Thread.ofPlatform().daemon().name("reader").start(() -> read(in, format));
    var tally = new Tally(err);
    for (List<ResultLine> lines = take(); !lines.isEmpty(); lines = take()) {
      for (ResultLine line : lines) {
        out.append(job.printed(line.json())).append('\n');
        tally.count(line.ending());
      }
      // This also flushes. With nobody to see the results, nothing more should be done.
      if (out.checkError()) {
        return Exit.UNKNOWN;
      }
      tally.showProgress();
    }
    return tally.finish();
  }

  private List<ResultLine> take() throws InterruptedException {
    try {
      return unprinted.take().join();
    } catch (CompletionException failed) {
      if (failed.getCause() instanceof Problem problem) {
        throw new Failure(
            Exit.USAGE,
            "a request was refused with HTTP " + problem.status() + " (" + problem.detail() + ")",
            "Check the address and the token, then run the same file again.");
      }
      throw failed;
    }
  }

  private void read(InputStream in, Function<InputStream, Rows<T>> format) {
    CompletableFuture<List<ResultLine>> last = CompletableFuture.completedFuture(List.of());
    try {
      Rows<T> source = format.apply(new SendingBeforeItWaits(in));
      for (Optional<Row<T>> row = source.next(); row.isPresent(); row = source.next()) {
        add(row.get());
      }
    } catch (IOException | RuntimeException | Error failure) {
      last = CompletableFuture.failedFuture(failure);
    }
    sendChunk();
    queue(last);
  }

  private void add(Row<T> row) {
    Row<T> placed = row instanceof Row.Send<T> send ? place(send) : row;
    filling.rows.add(placed);
    if (filling.rows.size() == CHUNK_ROWS) {
      sendChunk();
    }
  }

  /** Waits for the rows that this one must follow. Gives its result if it cannot be sent. */
  private Row<T> place(Row.Send<T> send) {
    Decision decision = job.decisionIn(send.item());
    if (decision != null && filling.hasRivalOf(decision)) {
      // The items of one chunk may be retried apart, and then arrive in any order.
      sendChunk();
    }
    awaitUnlessFilling(send.id());
    if (decision != null) {
      List<String> ties = decision.follows() ? Families.tiesOf(decision) : List.of();
      // A reissue is judged by how its predecessor ended.
      awaitUnlessFilling(decision.details().replaces());
      awaitLogging(decision.ref() == null ? null : idsOut.get(decision.ref()));
      ties.forEach(tie -> awaitLogging(tiesOut.get(tie)));
      Optional<String> why = unsettled.holdBack(decision);
      if (why.isPresent()) {
        return new Row.Settled<>(ResultLine.heldBack(send, why.get()));
      }
      filling.decisions.put(decision.id(), decision);
      ties.forEach(tie -> tiesOut.put(tie, filling));
    }
    if (send.id() != null) {
      idsOut.put(send.id(), filling);
    }
    filling.items.add(send.item());
    return send;
  }

  private void awaitUnlessFilling(@Nullable String id) {
    Chunk earlier = id == null ? null : idsOut.get(id);
    if (earlier != null && !earlier.equals(filling)) {
      earlier.results.join();
    }
  }

  private void awaitLogging(@Nullable Chunk earlier) {
    if (earlier != null && !earlier.equals(filling)) {
      earlier.awaitLogging();
    }
  }

  private void sendChunk() {
    if (!filling.rows.isEmpty()) {
      Chunk sent = filling;
      filling = new Chunk();
      sent.send();
      if (job.keepsOrder() && sent.rows.size() < CHUNK_ROWS) {
        // A failure is the printing thread's to report.
        sent.results.exceptionally(_ -> List.of()).join();
      }
    }
  }

  /** Rows that travel together. */
  private final class Chunk {
    private final List<Row<T>> rows = new ArrayList<>();
    private final List<T> items = new ArrayList<>();
    private final CompletableFuture<List<ResultLine>> results = new CompletableFuture<>();
    private final Map<String, Decision> decisions = new HashMap<>();

    private boolean isLogged;

    /**
     * Returns once the log has answered for every row, or time is up. A repeat that does not wait
     * for the banks gets that answer sooner, and pays nothing twice.
     */
    void awaitLogging() {
      for (Duration wait = Duration.ZERO; job.waitsForBanks() && !isLogged; ) {
        if (results
            .thenApply(_ -> true)
            .completeOnTimeout(false, BEFORE_ASKING.toMillis(), MILLISECONDS)
            .join()) {
          return;
        }
        var repeat = job.send(items, wait, () -> {}).thenApply(this::areAllSettled);
        isLogged = results.thenApply(_ -> false).applyToEither(repeat, all -> all).join();
        wait = Collections.min(List.of(wait.multipliedBy(2).plusSeconds(2), LONGEST_ASKING));
      }
      if (!isLogged) {
        results.join();
      }
    }

    private boolean areAllSettled(List<Outcome<R>> outcomes) {
      Iterator<Outcome<R>> each = outcomes.iterator();
      for (Row<T> row : rows) {
        if (row instanceof Row.Send<T> send
            && lineOf(send, each.next()).ending() == Ending.UNSETTLED) {
          return false;
        }
      }
      return true;
    }

    private ResultLine lineOf(Row.Send<T> send, Outcome<R> outcome) {
      return job.refusalOf(send)
          .orElseGet(() -> ResultLine.of(send, outcome, result -> job.line(send, result)));
    }

    boolean hasRivalOf(Decision decision) {
      return !decisions.getOrDefault(decision.id(), decision).equals(decision);
    }

    void send() {
      if (!items.isEmpty()) {
        unanswered.acquireUninterruptibly();
      }
      job.send(items, stalled ? Duration.ZERO : patience, unanswered::release)
          .thenAccept(outcomes -> results.complete(merge(outcomes.iterator())))
          .exceptionally(
              failure -> {
                results.completeExceptionally(failure);
                return null;
              });
      queue(results);
    }

    private List<ResultLine> merge(Iterator<Outcome<R>> outcomes) {
      var lines = new ArrayList<ResultLine>(rows.size());
      for (Row<T> row : rows) {
        switch (row) {
          case Row.Settled<T>(ResultLine line) -> lines.add(line);
          case Row.Send<T> send -> {
            lines.add(lineOf(send, outcomes.next()));
            Decision decision = job.decisionIn(send.item());
            if (decision != null && lines.getLast().ending() == Ending.UNSETTLED) {
              unsettled.add(decision);
            }
            if (decision != null && decision.follows()) {
              Families.tiesOf(decision).forEach(tie -> tiesOut.remove(tie, this));
            }
            if (send.id() != null) {
              idsOut.remove(send.id(), this);
            }
          }
        }
      }
      stalled =
          (stalled || rows.size() == CHUNK_ROWS)
              && lines.stream().allMatch(line -> line.ending() == Ending.UNSETTLED);
      return lines;
    }
  }

  private void queue(CompletableFuture<List<ResultLine>> lines) {
    try {
      unprinted.put(lines);
    } catch (InterruptedException nobodyDoes) {
      throw new IllegalStateException(nobodyDoes);
    }
  }

  /** Keeps a slow writer at the other end of a pipe from holding back the rows it has sent. */
  private final class SendingBeforeItWaits extends FilterInputStream {
    SendingBeforeItWaits(InputStream in) {
      super(in);
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      if (in.available() == 0) {
        sendChunk();
      }
      return in.read(into, offset, length);
    }
  }
}
