package org.tallyway.reconcile;

import java.time.LocalDate;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** All of a bank's statements that were ever read, with those in hand. */
final class Statements {
  private final Map<Long, Statement> byId = new HashMap<>();
  private final Set<Long> inHand = new HashSet<>();
  private final Map<LocalDate, List<Statement>> wholeByDay = new HashMap<>();
  private final List<Span> bareSpans;

  /**
   * @param listAll whether every transfer of the file in hand is known
   * @param bareSpans of the statements that only release 0.3.0 has read
   */
  Statements(
      List<Statement> earlier, List<Statement> current, boolean listAll, List<Span> bareSpans) {
    this.bareSpans = bareSpans;
    long reading = earlier.stream().mapToLong(Statement::reading).max().orElse(0) + 1;
    earlier.forEach(its -> byId.put(its.id(), its));
    for (Statement statement : current) {
      byId.put(statement.id(), statement.found(listAll, reading));
      inHand.add(statement.id());
    }
  }

  Statement of(Booking line) {
    return byId.getOrDefault(line.origin().statement(), Statement.UNKNOWN);
  }

  /**
   * Whether release 0.3.0 may have kept a line from an advice, of which it left no other trace. Not
   * if it read that day as a table, whose span names no account.
   */
  boolean mayBeBareAdvice(Booking line) {
    return of(line).form() == Statement.Form.UNKNOWN
        && bareSpans.stream()
            .filter(span -> span.whole() && span.own().name().isEmpty())
            .noneMatch(span -> line.day().filter(span::contains).isPresent());
  }

  boolean isInHand(Statement statement) {
    return inHand.contains(statement.id());
  }

  Stream<Statement> all() {
    return byId.values().stream();
  }

  /** Whether a statement lists a line's day again, and has the later word on it. */
  boolean supersedes(Statement later, Booking line) {
    Statement own = of(line);
    int order = later.span().last().compareTo(own.span().last());
    return (order > 0 || (order == 0 && later.reading() > own.reading()))
        && relists(later, line)
        && !(own.form() == Statement.Form.TABLE && later.mayBePartOf(own));
  }

  boolean relists(Statement other, Booking line) {
    return line.day().filter(day -> other.relists(of(line), day)).isPresent();
  }

  /** Whether a listing, or one that opens where it closes, has the bookings that follow a day. */
  boolean runOnPast(Statement listing, LocalDate day) {
    Span span = listing.span();
    return span.last().isAfter(day)
        || day.plusDays(1)
            .datesUntil(day.plusDays(1L + Coverage.MOST_QUIET_DAYS))
            .flatMap(later -> covering(later).stream())
            .anyMatch(next -> next.span().own().is(span.own()) && span.leadsTo(next.span()));
  }

  /** Whether a listing opens where one of an earlier day closes. */
  boolean joinTheEveOf(Statement listing) {
    return joinAcross(listing.span().first(), listing);
  }

  /** Whether a listing opens where one closes that ends before a day, so that none is between. */
  boolean joinAcross(LocalDate day, Statement listing) {
    Span span = listing.span();
    return span.first()
        .minusDays(Coverage.MOST_QUIET_DAYS)
        .datesUntil(span.first())
        .flatMap(earlier -> covering(earlier).stream())
        .map(Statement::span)
        .anyMatch(
            eve ->
                eve.last().isBefore(day)
                    && !day.isAfter(span.first())
                    && eve.own().is(span.own())
                    && eve.leadsTo(span));
  }

  /** Those that list a day's bookings one by one. */
  List<Statement> covering(LocalDate day) {
    return wholeByDay.computeIfAbsent(
        day, _ -> all().filter(its -> its.span().whole() && its.span().contains(day)).toList());
  }
}
