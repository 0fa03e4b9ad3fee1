package org.tallyway.cli.pay;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.tallyway.client.payout.Spelling;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.http.Problem;

/**
 * A table's rows, less those that may be in the log under one of their {@link IdTwins} or in a
 * spelling that it has kept, or have a twin in the table.
 */
final class ResavedRows implements Rows<Decision> {
  private static final int ROWS_AT_ONCE = 2000;

  /** The log answers for these in time even if their entries are in an object store. */
  private static final int ACCOUNTS_AT_ONCE = 256;

  /** The log is asked about this many pages while the rows of earlier ones are sent. */
  private static final int PAGES_AHEAD = 4;

  /**
   * No rows mark the end.
   *
   * @param respelt the ids that the log has in another spelling
   * @param own the logged ids among those that have a twin
   */
  private record Page(
      List<Row<Decision>> rows, Set<String> twins, Set<String> respelt, Set<String> own) {}

  private final Queue<CompletableFuture<Page>> ahead = new ArrayDeque<>();
  private CompletableFuture<List<Row<Decision>>> lastRead =
      CompletableFuture.completedFuture(List.of());
  private final DecisionTable table;
  private final LoggedIds log;
  private final Function<List<Spelling>, Set<String>> respeltAmong;
  private final Conflicts conflicts;
  private final Queue<Row<Decision>> ready = new ArrayDeque<>();

  ResavedRows(
      DecisionTable table,
      LoggedIds log,
      Function<List<Spelling>, Set<String>> respeltAmong,
      Conflicts conflicts) {
    this.respeltAmong = respeltAmong;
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
    Set<String> twins = log.among(sound.stream().flatMap(row -> IdTwins.of(row.item().id())));
    Predicate<Row.Send<Decision>> hasTwin =
        row ->
            table.twins().refusalOf(row).isPresent()
                || (!twins.isEmpty() && IdTwins.of(row.item().id()).anyMatch(twins::contains));
    Set<String> respelt =
        respelt(sound.stream().filter(hasTwin.negate()).map(Row.Send::item).toList());
    // An id that has a receipt of its own keeps it.
    Set<String> own =
        log.among(
            sound.stream()
                .filter(hasTwin.or(row -> respelt.contains(row.item().id())))
                .map(row -> row.item().id()));
    return new Page(rows, twins, respelt, own);
  }

  private Set<String> respelt(List<Decision> rows) {
    Predicate<String> mayBeRandom =
        LetterCases.mayHaveBeenRandom(rows.stream().map(Decision::id).toList());
    List<Spelling> all =
        rows.stream()
            .map(
                its ->
                    new Spelling(
                        its.id(),
                        its.worker(),
                        !IdTwins.isAlwaysGuessed(its.id()),
                        Optional.of(new Spelling.Payee(its.bank(), its.account()))
                            .filter(_ -> mayBeRandom.test(its.id()))))
            .toList();
    boolean readsAccounts = all.stream().anyMatch(its -> its.payee().isPresent());
    return all.stream()
        .gather(Gatherers.windowFixed(readsAccounts ? ACCOUNTS_AT_ONCE : ROWS_AT_ONCE))
        .flatMap(some -> log.ask(() -> respeltAmong.apply(some)).stream())
        .collect(Collectors.toSet());
  }

  private Row<Decision> sifted(Row.Send<Decision> row, Page page) {
    // Once a row is held back, so is every later one, which might have the same id.
    Optional<Problem> silence = log.silence();
    if (silence.isPresent()) {
      return new Row.Settled<>(ResultLine.notSent(row, silence.get().detail()));
    }
    String id = row.item().id();
    if (page.own().contains(id)) {
      return row;
    }
    if (page.respelt().contains(id)) {
      return new Row.Settled<>(
          conflicts.refusal(
              row.line(),
              id,
              id,
              "An earlier table or decision had this worker's id with other capitals, dashes, marks or encoding, so it may be paid. Run the file as it first was, or see `tallyway search --worker`, before you pay under a new id. If this is another payment, send the row as a JSON line."));
    }
    Set<String> twins = page.twins();
    return (twins.isEmpty() ? Stream.<String>empty() : IdTwins.of(id))
        .filter(twins::contains)
        .findFirst()
        .<Row<Decision>>map(
            twin ->
                new Row.Settled<>(
                    conflicts.refusal(
                        row.line(),
                        id,
                        twin,
                        "An earlier decision or cancellation has the id %s, which may be this one before the file was saved or edited. Any outcome is that decision's. Give that id to `tallyway payout --id` before you pay under a new one. If this is another payment, send the row as a JSON line."
                            .formatted(twin))))
        .or(() -> table.twins().refusalOf(row))
        .orElse(row);
  }
}
