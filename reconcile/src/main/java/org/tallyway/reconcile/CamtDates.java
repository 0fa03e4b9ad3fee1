package org.tallyway.reconcile;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Works out the time that a {@link Camt} covers. Its days are those of the bank's own zone. */
final class CamtDates {
  private static final Set<String> CLOSING = Set.of("CLBD", "ITBD");

  private Optional<Period> stated = Optional.empty();
  private Optional<Period> dated = Optional.empty();
  private Optional<Period> made = Optional.empty();

  private final CamtListing listing = new CamtListing();

  /** The bank's days of the statement in hand, over all its pages. */
  private final TreeSet<LocalDate> days = new TreeSet<>();

  private Optional<Period> hours = Optional.empty();
  private boolean namesWholeDays;
  private boolean namesPartOfADay;

  // The rest are of the page in hand.
  /** As {@link #dated}, without an opening balance's day, which may be the last statement's. */
  private Optional<Period> booked = Optional.empty();

  private String start = "";
  private boolean beginsLater;
  private @Nullable Period named;
  private ZoneOffset zone = ZoneOffset.UTC;
  private String balanceType = "";
  private @Nullable LocalDate opened;

  void takeHeader(String path, String text) {
    listing.take(path, text);
    if (path.endsWith("/GrpHdr/CreDtTm")) {
      made = Optional.of(Period.dayOf(Period.start(text)));
    }
  }

  /** Takes an element by its path below the statement. */
  void take(String path, String text) {
    listing.take(path, text);
    switch (path) {
      case "/FrToDt/FrDtTm" -> start = text;
      case "/FrToDt/ToDtTm" -> name(text);
      case "/Bal/Tp/CdOrPrtry/Cd" -> balanceType = text;
      case "/Bal/Dt/Dt", "/Bal/Dt/DtTm" -> balance(text);
      case "/Bal" -> balanceType = "";
      case "/Ntry/BookgDt/Dt", "/Ntry/BookgDt/DtTm" -> coverEntry(Period.date(text));
      case "" -> endStatement();
      default -> {}
    }
  }

  boolean isOnePageOfSeveral() {
    return listing.isOnePageOfSeveral();
  }

  /** False if the statement that has just ended names a period that begins later. */
  boolean beginsAtDaysStart() {
    return !beginsLater;
  }

  boolean lacksPages() {
    return listing.lacksPages();
  }

  Coverage coverage(Statement.Form document, List<Statement> statements) {
    return new Coverage(stated, dated, listing.listed(document, made), made, statements, false);
  }

  /** The days of the statement whose last page has just ended. A report may stop at any hour. */
  Span takeSpan(Statement.Form document) {
    boolean whole = document == Statement.Form.STATEMENT ? !namesPartOfADay : namesWholeDays;
    Span span =
        days.isEmpty() ? Span.NO_DAYS : Span.whole(days.first(), days.last()).found(whole, false);
    days.clear();
    namesWholeDays = false;
    namesPartOfADay = false;
    return span;
  }

  /** The period that it names, less its last second, with which the next may begin. */
  Optional<Period> takeHours() {
    Optional<Period> taken = hours.map(its -> new Period(its.from(), its.to().minusSeconds(1)));
    hours = Optional.empty();
    return taken;
  }

  /** Banks write the last second that is covered, or the midnight after it, or one time twice. */
  private void name(String end) {
    OffsetDateTime to = Period.moment(end);
    Instant from = Period.start(start);
    zone = to.getOffset();
    if (from.equals(to.toInstant())) {
      named = day(Period.date(end));
    } else {
      named = new Period(from, Period.end(end).plusSeconds(isMidnight(to) ? 0 : 1));
    }
  }

  private void balance(String text) {
    OffsetDateTime moment = Period.moment(text);
    LocalDate date = Period.date(text);
    if (CamtBalances.OPENING.contains(balanceType)) {
      opened = balanceType.equals("PRCD") ? date.plusDays(1) : date;
    } else if (CLOSING.contains(balanceType)) {
      // A balance at the stroke of the named period's end is that of the day before.
      if (named == null || !text.contains("T") || !moment.toInstant().equals(named.to())) {
        cover(date);
      }
      // Many banks date a day's opening balance the evening before.
      if (named == null && opened != null && opened.plusDays(1).isBefore(date)) {
        dated = with(dated, day(opened));
        booked = with(booked, day(opened.plusDays(1)));
      }
    }
  }

  /** An entry may be dated back, to a day whose other bookings are on an earlier statement. */
  private void coverEntry(LocalDate date) {
    boolean datedBack =
        named == null
            ? opened != null && date.isBefore(opened)
            : !day(date).to().isAfter(named.from());
    if (!datedBack) {
      cover(date);
    }
  }

  private void cover(LocalDate date) {
    Period day = day(date);
    if (named == null) {
      dated = with(dated, day);
      booked = with(booked, day);
    } else if (!named.overlaps(day)) {
      named = named.spanning(day);
    }
  }

  private void endStatement() {
    if (named != null) {
      stated = with(stated, named);
      hours = with(hours, named);
    }
    beginsLater =
        named != null && !isMidnight(Period.moment(start).truncatedTo(ChronoUnit.MINUTES));
    if (named != null) {
      noteDays(named);
    } else {
      booked.ifPresent(this::noteDays);
    }
    listing.endStatement(Optional.ofNullable(named), booked);
    booked = Optional.empty();
    named = null;
    opened = null;
    zone = ZoneOffset.UTC;
  }

  /** A bank's day that runs from one evening to the next goes by the later date. */
  private void noteDays(Period period) {
    // The period's start has its own offset, where the clocks change within it.
    ZoneOffset atStart = named == null ? zone : Period.moment(start).getOffset();
    LocalDate first = LocalDate.ofInstant(period.from(), atStart);
    LocalDate last = LocalDate.ofInstant(period.to().minusSeconds(1), zone);
    days.add(beginsLater && first.isBefore(last) ? first.plusDays(1) : first);
    days.add(last);
    namesPartOfADay |= beginsLater && first.equals(last);
    namesWholeDays |= named != null && !beginsLater && isMidnight(period.to().atOffset(zone));
  }

  private Period day(LocalDate date) {
    Instant midnight = date.atStartOfDay().toInstant(zone);
    return new Period(midnight, midnight.plus(Duration.ofDays(1)));
  }

  private static boolean isMidnight(OffsetDateTime moment) {
    return moment.toLocalTime().equals(LocalTime.MIDNIGHT);
  }

  private static Optional<Period> with(Optional<Period> known, Period more) {
    return Period.spanning(known, Optional.of(more));
  }
}
