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
 * @param spans one for each statement in the file
 */
public record Coverage(
    Optional<Period> stated,
    Optional<Period> dated,
    Optional<Period> listed,
    Optional<Period> made,
    List<Span> spans,
    boolean isTable) {
  /** A weekend and two holidays. */
  static final int MOST_QUIET_DAYS = 4;

  static Coverage ofTable(Optional<Span> span, ZoneId zone) {
    return new Coverage(
        Optional.empty(),
        span.map(days -> days.in(zone)),
        Optional.empty(),
        Optional.empty(),
        span.stream().toList(),
        true);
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
    if (!isTable || last.isBefore(first)) {
      return spans;
    }
    if (spans.isEmpty()) {
      return List.of(Span.whole(first, last));
    }
    Span own = spans.getFirst();
    return List.of(
        own.over(
            own.first().minusDays(quietDays(first, own.first())),
            own.last().plusDays(quietDays(own.last(), last))));
  }

  private static long quietDays(LocalDate from, LocalDate to) {
    long days = ChronoUnit.DAYS.between(from, to);
    return days < 0 || days > MOST_QUIET_DAYS ? 0 : days;
  }
}
