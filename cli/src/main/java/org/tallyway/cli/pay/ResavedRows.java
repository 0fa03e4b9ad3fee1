package org.tallyway.cli.pay;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;

/** A table's rows, less those that may be in the log under one of their {@link IdTwins}. */
final class ResavedRows implements Rows<Decision> {
  private static final int ROWS_AT_ONCE = 2000;
  private static final Duration PAUSE = Duration.ofMillis(200);

  private final DecisionTable table;
  private final Function<List<String>, Set<String>> loggedAmong;
  private final Conflicts conflicts;
  private final Duration patience;
  private final Queue<Row<Decision>> ready = new ArrayDeque<>();

  /** The long ids in hand that count up from row to row. Rounding leaves no such pair. */
  private final Set<String> counted = new HashSet<>();

  private String lastId = "";

  /** Once a row is held back, so is every later one, which might have the same id. */
  private @Nullable Problem silence;

  /** {@code loggedAmong} blocks, and throws a {@link Problem} if it gets no answer. */
  ResavedRows(
      DecisionTable table,
      Function<List<String>, Set<String>> loggedAmong,
      Conflicts conflicts,
      Duration patience) {
    this.table = table;
    this.loggedAmong = loggedAmong;
    this.conflicts = conflicts;
    this.patience = patience;
  }

  @Override
  public Optional<Row<Decision>> next() throws IOException {
    if (ready.isEmpty()) {
      List<Row<Decision>> rows = new ArrayList<>();
      while (rows.size() < ROWS_AT_ONCE) {
        Optional<Row<Decision>> row = table.next();
        if (row.isEmpty()) {
          break;
        }
        rows.add(row.get());
      }
      sift(rows);
    }
    return Optional.ofNullable(ready.poll());
  }

  private void sift(List<Row<Decision>> rows) {
    List<String> ids =
        rows.stream()
            .flatMap(
                row ->
                    row instanceof Row.Send<Decision> send
                        ? Stream.of(send.item().id())
                        : Stream.empty())
            .toList();
    findCounted(ids);
    // An id that has a receipt of its own keeps it.
    Set<String> own =
        new HashSet<>(
            ask(
                ids.stream()
                    .filter(id -> LongNumbers.isRound(id) || table.damageTo(id).isPresent())));
    List<String> open =
        ids.stream().filter(id -> !own.contains(id) && table.damageTo(id).isEmpty()).toList();
    Set<String> twins = ask(open.stream().flatMap(this::twinsOf));
    own.addAll(ask(open.stream().filter(id -> twinsOf(id).anyMatch(twins::contains))));
    for (Row<Decision> row : rows) {
      ready.add(row instanceof Row.Send<Decision> send ? sifted(send, twins, own) : row);
    }
  }

  private Row<Decision> sifted(Row.Send<Decision> row, Set<String> twins, Set<String> own) {
    if (silence != null) {
      return new Row.Settled<>(ResultLine.notSent(row, silence.detail()));
    }
    String id = row.item().id();
    if (own.contains(id)) {
      return row;
    }
    Optional<String> damage = table.damageTo(id);
    if (damage.isPresent()) {
      String detail =
          "id %s looks like %s, so the row may be paid already; run the original file, or send the row as a JSON line if the id is right"
              .formatted(id, damage.get());
      return new Row.Settled<>(
          ResultLine.of(
              row.line(), new DecisionResult.Refused(id, DecisionResult.Refusal.INVALID, detail)));
    }
    return loggedTwin(row.item(), twins)
        .<Row<Decision>>map(
            twin ->
                new Row.Settled<>(
                    conflicts.refusal(
                        row.line(),
                        id,
                        twin,
                        "An earlier decision has the id %s, which may be this one before the file was saved or edited. The outcome is that decision's. Give that id to `tallyway payout --id` before you pay under a new one. If this is another payment, send the row as a JSON line."
                            .formatted(twin))))
        .orElse(row);
  }

  private Stream<String> twinsOf(String id) {
    return Stream.concat(IdTwins.all(id), table.beforeDouble(id));
  }

  /**
   * A twin counts only if the amounts agree too where it has a row of its own in the table, or
   * where the row shows no sign of having been in a spreadsheet, in which it might be edited.
   */
  private Optional<String> loggedTwin(Decision row, Set<String> logged) {
    String id = row.id();
    return Stream.of(
            IdTwins.wrapped(id).filter(logged::contains),
            Stream.concat(
                    IdTwins.similar(id), counted.contains(id) ? Stream.empty() : IdTwins.nearby(id))
                .filter(logged::contains)
                .filter(twin -> conflicts.mayBe(row, twin, !table.has(twin))),
            Stream.concat(IdTwins.rounded(id), table.beforeDouble(id))
                .filter(twin -> logged.contains(twin) && !counted.contains(id))
                .filter(twin -> conflicts.mayBe(row, twin, false)))
        .flatMap(twins -> twins)
        .findFirst();
  }

  private void findCounted(List<String> ids) {
    counted.clear();
    for (String id : ids) {
      if (LongNumbers.countUp(lastId, id)) {
        counted.add(lastId);
        counted.add(id);
      }
      lastId = id;
    }
  }

  private Set<String> ask(Stream<String> ids) {
    return ids.gather(Gatherers.windowFixed(ListRequest.MAX_ITEMS))
        .flatMap(some -> askOnce(some).stream())
        .collect(Collectors.toSet());
  }

  private Set<String> askOnce(List<String> ids) {
    long deadline = System.nanoTime() + patience.toNanos();
    while (silence == null) {
      try {
        return loggedAmong.apply(ids);
      } catch (Problem problem) {
        if (problem.status() == 404) {
          // A log of 0.2.0 cannot be asked.
          break;
        } else if (problem.status() < 500 && problem.status() != 429) {
          throw problem;
        } else if (System.nanoTime() - deadline >= 0) {
          silence = problem;
        } else {
          LockSupport.parkNanos(PAUSE.toNanos());
        }
      }
    }
    return Set.of();
  }
}
