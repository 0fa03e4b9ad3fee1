package org.tallyway.reconcile;

import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/**
 * What a statement shows of the time that it covers.
 *
 * @param stated the period that it names
 * @param dated the days of its entries and balances
 * @param listed the time for which it surely lists every booking
 * @param made the day on which it was written
 * @param statements those in the file. A table has one for each of its own accounts.
 */
public record Coverage(
    Optional<Period> stated,
    Optional<Period> dated,
    Optional<Period> listed,
    Optional<Period> made,
    List<Statement> statements,
    boolean isTable) {
  /** A weekend and two holidays. */
  static final int MOST_QUIET_DAYS = 4;

  static Coverage ofTable(List<Statement> statements, ZoneId zone) {
    return new Coverage(
        Optional.empty(),
        statements.stream()
            .map(Statement::span)
            .filter(Span::isDated)
            .findFirst()
            .map(days -> days.in(zone)),
        Optional.empty(),
        Optional.empty(),
        statements,
        true);
  }

  /** The days and balances that its statements answer for. */
  List<Span> spans() {
    return statements.stream()
        .filter(its -> its.form() != Statement.Form.NOTIFICATION)
        .map(Statement::span)
        .filter(span -> span.isDated() || !isTable)
        .toList();
  }

  /** The time whose payments it should hold, given the days on which its own were sealed. */
  Optional<Period> expected(Optional<Period> sealed) {
    return stated.or(() -> Period.spanning(dated, sealed)).or(() -> made);
  }

  /**
   * A table cannot show days without rows, so its reader may name them. A period that was only
   * meant to be wide enough must not cover weeks for which no statement was read.
   */
  List<Span> spansGiven(Period named) {
    LocalDate first = LocalDate.ofInstant(named.from().minusNanos(1), ZoneOffset.UTC).plusDays(1);
    LocalDate last = LocalDate.ofInstant(named.to(), ZoneOffset.UTC).minusDays(1);
    List<Span> spans = spans();
    if (!isTable || last.isBefore(first)) {
      return spans;
    }
    if (spans.isEmpty()) {
      return List.of(Span.whole(first, last));
    }
    return spans.stream()
        .map(
            own ->
                own.over(
                    own.first().minusDays(quietDays(first, own.first())),
                    own.last().plusDays(quietDays(own.last(), last))))
        .toList();
  }

  private static long quietDays(LocalDate from, LocalDate to) {
    long days = ChronoUnit.DAYS.between(from, to);
    return days < 0 || days > MOST_QUIET_DAYS ? 0 : days;
  }
}
