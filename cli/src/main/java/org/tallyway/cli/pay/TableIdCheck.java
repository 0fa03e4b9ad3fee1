package org.tallyway.cli.pay;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Respelt;
import org.tallyway.client.payout.Spelling;
import org.tallyway.csv.Cells;
import org.tallyway.csv.UnusableFileException;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.text.Terminal;

/** Refuses a whole table that would bring one of the {@link FragileIds} into the log. */
final class TableIdCheck {
  private static final int ROWS_AT_ONCE = 2000;
  private static final int IDS_NAMED = 10;
  private static final int RANGES_NAMED = 100;

  private record Lines(long first, long last) {
    @Override
    public String toString() {
      return first == last ? "" + first : first + " to " + last;
    }
  }

  private final DecisionTable table;
  private final LoggedIds log;

  TableIdCheck(DecisionTable table, LoggedIds log) {
    this.table = table;
    this.log = log;
  }

  /**
   * For a dry run, which cannot ask the log: each row with such an id, or with a twin in the table,
   * is an error of its own.
   */
  static Rows<Decision> rowByRow(DecisionTable table, boolean exactIds) {
    return () ->
        table
            .next()
            .map(
                row ->
                    row instanceof Row.Send<Decision> send
                        ? table
                            .twins()
                            .refusalOf(send)
                            .orElseGet(() -> exactIds ? send : checked(send))
                        : row);
  }

  private static Row<Decision> checked(Row.Send<Decision> row) {
    String id = row.item().id();
    return FragileIds.causeFor(id)
        .map(
            cause ->
                "a spreadsheet may change this id (%s), so unless it is logged already, the table issues nothing; use ids such as pay-10042, or give --exact-ids if a program wrote the table"
                    .formatted(cause))
        .map(detail -> new DecisionResult.Refused(id, DecisionResult.Refusal.INVALID, detail))
        .<Row<Decision>>map(refusal -> new Row.Settled<>(ResultLine.of(row.line(), refusal)))
        .orElse(row);
  }

  /** It also returns if the log is silent, and then no row will be sent. */
  void require() throws IOException {
    List<DecisionTable.Id> refused = firstNew(id -> FragileIds.causeFor(id).isPresent());
    if (refused.isEmpty()) {
      return;
    }
    throw new UnusableFileException(
        "nothing was issued, since a spreadsheet may change these new ids, and a changed id is paid again: "
            + refused.stream()
                .limit(IDS_NAMED)
                .map(TableIdCheck::explained)
                .collect(Collectors.joining("; "))
            + (refused.size() > IDS_NAMED ? "; and more" : ""),
        "If a spreadsheet has saved this table since it was first run, run the original, and rename nothing. "
            + "If a program wrote it and no spreadsheet has saved it, give --exact-ids. "
            + "Otherwise give the new rows ids such as pay-10042. "
            + loggedRows());
  }

  /** For a table that is declared exact. The declaration may stand in a script, and be false. */
  void requireUnrounded() throws IOException {
    List<DecisionTable.Id> refused = firstNew(table::mayBeRounded);
    if (!refused.isEmpty()) {
      throw new UnusableFileException(
          "nothing was issued, since a spreadsheet may have rounded the ids: line %s has %s, and no id has more than 15 digits before its last zeros"
              .formatted(refused.getFirst().line(), refused.getFirst().text()),
          "Run the file as the program wrote it. If this is that file, send its rows as JSON lines, with --exact-ids.");
    }
  }

  /** A row may come before the decision that it names, so this only tells a person. */
  Optional<String> absentRefs() throws IOException {
    try (Stream<DecisionTable.Id> named = table.idsNamedElsewhere()) {
      Iterator<DecisionTable.Id> absent = notLogged(named).iterator();
      if (!absent.hasNext()) {
        return Optional.empty();
      }
      DecisionTable.Id first = absent.next();
      long count = 1;
      for (; absent.hasNext(); count++) {
        absent.next();
      }
      return Optional.of(
              "Rows that name a decision which is neither in the file nor logged: %s, first line %s with %s. None of them is paid before that decision."
                  .formatted(count, first.line(), Terminal.printable(first.text())))
          .filter(_ -> log.silence().isEmpty());
    }
  }

  /** The first fragile ids of a kind that are not logged. There are none if the log is silent. */
  private List<DecisionTable.Id> firstNew(Predicate<String> kind) throws IOException {
    if (!table.hasFragileIds()) {
      return List.of();
    }
    try (Stream<DecisionTable.Id> ids = table.ids()) {
      List<DecisionTable.Id> found =
          notLogged(ids.filter(id -> kind.test(id.text()))).limit(IDS_NAMED + 1).toList();
      return log.silence().isPresent() ? List.of() : found;
    }
  }

  private static String explained(DecisionTable.Id id) {
    return "line %s, %s (%s)"
        .formatted(
            id.line(), Terminal.printable(id.text()), FragileIds.causeFor(id.text()).orElseThrow());
  }

  /** A person who mends the column would rename these too, and so pay them again. */
  private String loggedRows() throws IOException {
    List<Lines> ranges = new ArrayList<>();
    long count = 0;
    try (Stream<DecisionTable.Id> ids = table.ids()) {
      for (var each = logged(ids).iterator(); each.hasNext(); count++) {
        long line = each.next().line();
        if (!ranges.isEmpty() && ranges.getLast().last() == line - 1) {
          ranges.add(new Lines(ranges.removeLast().first(), line));
        } else if (ranges.size() <= RANGES_NAMED) {
          ranges.add(new Lines(line, line));
        }
      }
    }
    if (log.silence().isPresent()) {
      return "The log did not say which rows it has already, so rename none until it does.";
    } else if (count == 0) {
      return "No row of it is logged under the id that it has now.";
    }
    return "Do not rename the %s rows that are logged already, perhaps in another spelling, or they are paid again: lines %s%s."
        .formatted(
            count,
            ranges.stream()
                .limit(RANGES_NAMED)
                .map(Lines::toString)
                .collect(Collectors.joining(", ")),
            ranges.size() > RANGES_NAMED ? ", and more" : "");
  }

  private Stream<DecisionTable.Id> logged(Stream<DecisionTable.Id> ids) {
    return ids.gather(Gatherers.windowFixed(ROWS_AT_ONCE))
        .flatMap(
            some -> {
              Set<String> found = log.among(some.stream().map(DecisionTable.Id::text));
              Respelt respelt =
                  log.respeltAmong(some.stream().flatMap(TableIdCheck::spelling).toList());
              return some.stream()
                  .filter(id -> found.contains(id.text()) || !respelt.clears(id.text()));
            });
  }

  /** Empty if no decision could have the id or the worker. */
  private static Stream<Spelling> spelling(DecisionTable.Id id) {
    try {
      return Stream.of(
          new Spelling(Decision.checkId(id.text()), Decision.checkId(id.worker()), payee(id)));
    } catch (InvalidException malformed) {
      return Stream.empty();
    }
  }

  private static Optional<Spelling.Payee> payee(DecisionTable.Id id) {
    try {
      return Optional.of(
          Spelling.Payee.of(
              Cells.word(id.bank()).toLowerCase(Locale.ROOT), Cells.account(id.account())));
    } catch (InvalidException malformed) {
      return Optional.empty();
    }
  }

  private Stream<DecisionTable.Id> notLogged(Stream<DecisionTable.Id> ids) {
    return ids.gather(Gatherers.windowFixed(ROWS_AT_ONCE))
        .flatMap(
            some -> {
              Set<String> found = log.among(some.stream().map(DecisionTable.Id::text));
              return some.stream().filter(id -> !found.contains(id.text()));
            });
  }
}
