package org.tallyway.cli.pay;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.Respelt;
import org.tallyway.client.payout.Spelling;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Slips;
import org.tallyway.runtime.http.Problem;

/** A table's rows, less those that the log or the table itself has in another spelling. */
final class ResavedRows implements Rows<Decision> {
  private static final int ROWS_AT_ONCE = 2000;

  /** The log is asked about this many pages while the rows of earlier ones are sent. */
  private static final int PAGES_AHEAD = 4;

  /**
   * No rows mark the end.
   *
   * @param own the logged ids among those that have a twin
   */
  private record Page(List<Row<Decision>> rows, Respelt respelt, Set<String> own) {}

  private final Queue<CompletableFuture<Page>> ahead = new ArrayDeque<>();
  private CompletableFuture<List<Row<Decision>>> lastRead =
      CompletableFuture.completedFuture(List.of());
  private final DecisionTable table;
  private final LoggedIds log;
  private final Conflicts conflicts;
  private final Queue<Row<Decision>> ready = new ArrayDeque<>();

  /** A later row with such an id waits too, since the earlier of two must win. */
  private final IdNumbers unchecked = new IdNumbers();

  ResavedRows(DecisionTable table, LoggedIds log, Conflicts conflicts) {
    this.table = table;
    this.log = log;
    this.conflicts = conflicts;
  }

  @Override
  public Optional<Row<Decision>> next() {
    if (ready.isEmpty()) {
      Page page = nextPage();
      for (Row<Decision> row : page.rows()) {
        ready.add(row instanceof Row.Send<Decision> send ? sifted(send, page) : row);
      }
    }
    return Optional.ofNullable(ready.poll());
  }

  private Page nextPage() {
    Executor threads = Thread.ofPlatform().daemon().name("table")::start;
    while (ahead.size() < PAGES_AHEAD) {
      lastRead = lastRead.thenApplyAsync(_ -> read(), threads);
      ahead.add(lastRead.thenApplyAsync(this::lookUp, threads));
    }
    try {
      return ahead.remove().join();
    } catch (CompletionException failed) {

      throw failed.getCause() instanceof RuntimeException cause ? cause : failed;
    }
  }

  private List<Row<Decision>> read() {
    return Stream.generate(table::next)
        .limit(ROWS_AT_ONCE)
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow)
        .toList();
  }

  private Page lookUp(List<Row<Decision>> rows) {
    List<Row.Send<Decision>> sound =
        rows.stream()
            .flatMap(
                row -> row instanceof Row.Send<Decision> send ? Stream.of(send) : Stream.empty())
            .toList();
    Respelt respelt =
        log.respeltAmong(sound.stream().map(Row.Send::item).map(Spelling::of).toList());
    // An id that has a receipt of its own keeps it, even if another run has only just logged it.
    Set<String> own =
        log.among(
            sound.stream()
                .filter(
                    row ->
                        respelt.found().contains(row.item().id())
                            || table.twins().refusalOf(row).isPresent())
                .map(row -> row.item().id()));
    return new Page(rows, respelt, own);
  }

  private Row<Decision> sifted(Row.Send<Decision> row, Page page) {
    // Once the log is silent, every later row is held back, since it might have the same id.
    Optional<Problem> silence = log.silence();
    if (silence.isPresent()) {
      return new Row.Settled<>(ResultLine.notSent(row, silence.get().detail()));
    }
    String id = row.item().id();
    if (page.respelt().unchecked().contains(id) || unchecked.get(id).isPresent()) {
      unchecked.putIfAbsent(id, row.line());
      return new Row.Settled<>(
          ResultLine.notSent(
              row,
              "The log cannot read all that may hold this id in another spelling. After an upgrade, that ends once its lanes have marked their old ids. Otherwise see `tallyway status` and `tallyway stores show`. Run the file again."));
    } else if (page.own().contains(id) || Slips.inId(id).isPresent()) {
      // The log gives neither a new slot, and names a slip better than this could.
      return row;
    } else if (page.respelt().found().contains(id)) {
      return new Row.Settled<>(conflict(row.line(), id, page.respelt().heldAs().get(id)));
    }
    return table.twins().refusalOf(row).orElse(row);
  }

  private ResultLine conflict(long line, String id, @Nullable String twin) {
    return twin == null
        ? conflicts.refusal(
            line,
            id,
            id,
            "An earlier decision for this worker or account, or a cancellation, had this id with other capitals, accents, dashes, marks or encoding, so it may be paid. Run the file as it first was, or see `tallyway search --worker`, before you pay under a new id. If this is another payment, send the row as a JSON line, with --exact-ids.")
        : conflicts.refusal(
            line,
            id,
            twin,
            "An earlier decision or cancellation has the id %s, which may be this one before the file was saved or edited. Any outcome is that decision's. Give that id to `tallyway payout --id` before you pay under a new one. If this is another payment, send the row as a JSON line, with --exact-ids."
                .formatted(twin));
  }
}
