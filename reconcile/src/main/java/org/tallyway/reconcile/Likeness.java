package org.tallyway.reconcile;

import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;

/** Whether two lines of one payment show the same booking. The surest comes first. */
enum Likeness {
  SAME_NAME,
  SAME_DAY,
  /** An advice, and a later line that it can belong to. */
  BOOKED_LATER,
  UNSURE,
  DIFFERENT;

  static Likeness of(Booking one, Booking other, Statements statements) {
    Statement its = statements.of(one);
    Statement others = statements.of(other);
    if (one.origin().statement() == other.origin().statement() || !one.movesSameMoneyAs(other)) {
      return DIFFERENT;
    }
    if (its.isApartFrom(others)) {
      // An advice may repeat a booking from before the hours that it names.
      boolean mayBeRepeated =
          its.isAdvice()
              && its.span().own().is(others.span().own())
              && (one.origin().hasNameOf(other.origin())
                  || (one.isCredit() && others.isAdvice() && one.day().equals(other.day())));
      return mayBeRepeated ? UNSURE : DIFFERENT;
    }
    if (one.day().isEmpty() || other.day().isEmpty()) {
      return one.day().equals(other.day()) ? DIFFERENT : SAME_DAY;
    }
    var first = new Line(one.origin(), one.day().get(), its);
    var second = new Line(other.origin(), other.day().get(), others);
    if (its.form() == Statement.Form.UNKNOWN || others.form() == Statement.Form.UNKNOWN) {
      boolean mayBeBookedLater =
          its.form() != others.form()
              && statements.mayBeBareAdvice(first.day.isBefore(second.day) ? one : other);
      boolean mayHaveMoved =
          (its.isAdvice() || others.isAdvice() || mayBeBookedLater) && first.isNear(second);
      return mayHaveMoved || first.day.equals(second.day) || first.sharesDays(second)
          ? UNSURE
          : DIFFERENT;
    }
    if (its.isAdvice() && others.isAdvice()) {
      return ofAdvices(first, second, one.isCredit());
    }
    if (its.isAdvice() || others.isAdvice()) {
      return its.isAdvice()
          ? ofAdvice(first, second, statements)
          : ofAdvice(second, first, statements);
    }
    return ofListed(first, second);
  }

  private record Line(Origin origin, LocalDate day, Statement statement) {
    boolean hasNameOf(Line other) {
      return origin.hasNameOf(other.origin);
    }

    /** A bank may name a booking anew in each kind of document. */
    boolean isNamedOtherwiseThan(Line other) {
      return statement.form() == other.statement.form()
          && !origin.name().isEmpty()
          && !other.origin.name().isEmpty()
          && !hasNameOf(other);
    }

    boolean isTimedOtherwiseThan(Line other) {
      return statement.form() == other.statement.form()
          && origin.time().isPresent()
          && other.origin.time().isPresent()
          && !origin.time().equals(other.origin.time());
    }

    /** For two lines of one day. A statement cannot show what was booked outside its hours. */
    Likeness byHours(Line other) {
      boolean sameTime = origin.time().isPresent() && origin.time().equals(other.origin.time());
      return !sameTime && (isOutside(other.statement) || other.isOutside(statement))
          ? UNSURE
          : SAME_DAY;
    }

    private boolean isOutside(Statement listing) {
      Period hours = listing.hours().orElse(null);
      if (hours == null || !statement.isAdvice() || listing.form() == Statement.Form.NOTIFICATION) {
        return false;
      }
      return origin
          .time()
          .map(time -> time.isBefore(hours.from()) || time.isAfter(hours.to().plusSeconds(1)))
          .orElseGet(
              () ->
                  statement.form() == Statement.Form.REPORT
                      && statement.hours().filter(own -> !own.overlaps(hours)).isPresent());
    }

    boolean isNear(Line other) {
      return Math.abs(ChronoUnit.DAYS.between(day, other.day)) <= Coverage.MOST_QUIET_DAYS;
    }

    boolean sharesDays(Line other) {
      return statement.span().contains(other.day) || other.statement.span().contains(day);
    }
  }

  /** Each is on a camt.053 or in a table. */
  private static Likeness ofListed(Line one, Line other) {
    if (one.hasNameOf(other) && one.day.equals(other.day)) {
      return SAME_NAME;
    }
    if (!one.day.equals(other.day)) {
      boolean mayBeDatedOtherwise =
          one.sharesDays(other)
              || (one.statement.isDatedByValue() != other.statement.isDatedByValue()
                  && one.isNear(other));
      return mayBeDatedOtherwise && !one.isNamedOtherwiseThan(other) ? UNSURE : DIFFERENT;
    }
    boolean tables = one.statement.form() == Statement.Form.TABLE;
    if (one.isTimedOtherwiseThan(other)) {
      return tables ? UNSURE : DIFFERENT; // Two exports may be in different time zones.
    }
    if (mayBeOfOtherHours(one, other)) {
      return UNSURE;
    }
    if (one.statement.relists(other.statement, one.day)
        || other.statement.relists(one.statement, one.day)) {
      return SAME_DAY;
    }
    if (one.isNamedOtherwiseThan(other)) {
      return DIFFERENT;
    }
    Span its = one.statement.span();
    Span others = other.statement.span();
    return one.statement.form() == other.statement.form()
            && its.hasDaysOf(others)
            && (its.opensOtherwiseThan(others) || its.isNumberedOtherwiseThan(others))
        ? UNSURE
        : SAME_DAY;
  }

  /** A table may begin or end within a day. Then only its rows tell it from that day's rest. */
  private static boolean mayBeOfOtherHours(Line one, Line other) {
    Span its = one.statement.span();
    Span others = other.statement.span();
    boolean meetOnThatDay =
        (its.last().equals(one.day) && others.first().equals(one.day))
            || (others.last().equals(one.day) && its.first().equals(one.day));
    return meetOnThatDay
        && (one.statement.form() == Statement.Form.TABLE
            || other.statement.form() == Statement.Form.TABLE)
        && (one.origin.isWordedOtherwiseThan(other.origin)
            || one.statement.samples().areOfOtherHours(other.statement.samples(), one.day));
  }

  private static Likeness ofAdvices(Line one, Line other, boolean areCredits) {
    boolean sameDay = one.day.equals(other.day);
    if (one.statement.form() != other.statement.form()) {
      if (!one.isNear(other)) {
        return DIFFERENT;
      }
      return one.hasNameOf(other) ? SAME_NAME : sameDay ? one.byHours(other) : UNSURE;
    }
    boolean sameMoment = sameDay && !one.isTimedOtherwiseThan(other);
    if (one.hasNameOf(other)) {
      return sameMoment ? SAME_NAME : UNSURE; // The name may be that of the payer's file.
    }
    if (!sameMoment || one.isNamedOtherwiseThan(other)) {
      // A bank may advise one booking again, under a new name or with the time of that sending. In
      // doubt, debits count high and credits low.
      return areCredits && one.isNear(other) ? UNSURE : DIFFERENT;
    }
    boolean timed = one.origin.time().isPresent() && other.origin.time().isPresent();
    boolean overlap =
        one.statement.form() == Statement.Form.REPORT
            && one.statement.hours().isPresent()
            && other.statement.hours().isPresent();
    return timed || overlap ? SAME_DAY : UNSURE;
  }

  /** An advice may go by the clock, in any zone, where a statement goes by the booking day. */
  private static Likeness ofAdvice(Line advice, Line listed, Statements statements) {
    if (!advice.isNear(listed)) {
      return advice.hasNameOf(listed) ? UNSURE : DIFFERENT;
    }
    if (listed.day.plusDays(1).isBefore(advice.day)) {
      return advice.hasNameOf(listed) ? UNSURE : DIFFERENT;
    }
    if (advice.hasNameOf(listed)) {
      return SAME_NAME;
    }
    if (advice.day.equals(listed.day)) {
      return advice.byHours(listed);
    }
    OwnAccount account = listed.statement.span().own();
    boolean noOtherPlace =
        advice
            .day
            .datesUntil(advice.day.isBefore(listed.day) ? listed.day : advice.day.plusDays(2))
            .filter(
                day ->
                    day.getDayOfWeek().compareTo(DayOfWeek.FRIDAY) <= 0 || day.equals(advice.day))
            .allMatch(
                day ->
                    statements.covering(day).stream().anyMatch(its -> its.span().own().is(account))
                        || statements.joinAcross(day, listed.statement));
    return noOtherPlace ? BOOKED_LATER : UNSURE;
  }
}
