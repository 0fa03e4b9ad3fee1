package org.tallyway.reconcile;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Optional;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * One statement of one account, without its lines. A file may hold several.
 *
 * @param id the same whenever the same content is read
 * @param hours the period that it names
 * @param samples of its payments, by which two statements are seen to list the same bookings
 * @param lastDayIsEven whether the rows of its last day add up to nothing
 * @param isDatedByValue whether its only dates are value dates, which need not be booking days
 * @param reading rises with each file that is read
 */
public record Statement(
    long id,
    Form form,
    Span span,
    Optional<Period> hours,
    Samples samples,
    boolean lastDayIsEven,
    boolean isDatedByValue,
    long reading)
    implements Wire {
  /** Stands for the statements of lines that release 0.3.0 remembered. */
  static final Statement UNKNOWN =
      new Statement(
          0, Form.UNKNOWN, Span.NO_DAYS, Optional.empty(), Samples.none(), false, false, 0);

  private static final int EVEN = 1;
  private static final int BY_VALUE = 2;

  /** The weightiest comes first. The order is part of the stored format. */
  enum Form {
    STATEMENT,
    TABLE,
    /** It may cover part of a day. */
    REPORT,
    /** It lists only what it is about. */
    NOTIFICATION,
    UNKNOWN
  }

  /** Whether it is written before the day's books close, so that its dates may yet move. */
  boolean isAdvice() {
    return form == Form.REPORT || form == Form.NOTIFICATION;
  }

  Statement found(boolean listsAll, long place) {
    return new Statement(
        id,
        form,
        span.found(listsAll, false),
        hours,
        samples,
        lastDayIsEven,
        isDatedByValue,
        place);
  }

  /** Whether no booking can be on both. */
  boolean isApartFrom(Statement other) {
    if (!span.own().mayBe(other.span.own())) {
      return true;
    }
    if (form == other.form
        && hours.isPresent()
        && other.hours.isPresent()
        && !hours.get().overlaps(other.hours.get())) {
      return true;
    }
    if (isContinuedBy(other) || other.isContinuedBy(this)) {
      return true;
    }
    if (form != Form.STATEMENT
        || other.form != Form.STATEMENT
        || !span.isDated()
        || !other.span.isDated()) {
      return false;
    }
    boolean ofOneDay = span.hasDaysOf(other.span) && span.first().equals(span.last());
    return !span.sharesADayWith(other.span)
        || (ofOneDay
            && (span.opensOtherwiseThan(other.span)
                || (span.isNumberedOtherwiseThan(other.span) && !span.hasBalancesOf(other.span))));
  }

  /** Balances join by chance too, if the day that both list ends as it began. */
  private boolean isContinuedBy(Statement next) {
    return form == next.form
        && span.leadsTo(next.span)
        && (form == Form.TABLE
            ? !lastDayIsEven
            : span.number() > 0
                && span.number() + 1 == next.span.number()
                && !span.hasBalancesOf(next.span));
  }

  /** Whether the period that it names has a line's time, or else all hours of its days. */
  boolean namesTheHourOf(Booking line) {
    long days = span.last().toEpochDay() - span.first().toEpochDay() + 1;
    return hours
        .map(its -> new Period(its.from(), its.to().plusSeconds(1)))
        .filter(
            its ->
                line.origin()
                    .time()
                    .map(its::contains)
                    .orElseGet(() -> Duration.between(its.from(), its.to()).toDays() >= days))
        .isPresent();
  }

  /** A camt that names no period may be one of several of its day. */
  boolean mayBePartOf(Statement table) {
    return form != Form.TABLE && hours.isEmpty() && !span.hasBalancesOf(table.span);
  }

  /** Whether it is shown to list again what another statement has on a day. */
  boolean relists(Statement other, LocalDate day) {
    if (!span.whole() || !span.contains(day) || isApartFrom(other)) {
      return false;
    }
    if (form == Form.TABLE || other.form == Form.TABLE) {
      // A table may begin within a day, or reach back to one by a single row.
      return (span.first().isBefore(day) || !span.first().isAfter(other.span.first()))
          && !(span.first().equals(other.span.first()) && span.opensOtherwiseThan(other.span))
          && samples.overlap(other.samples)
          && !samples.areOfOtherHours(other.samples, day);
    }
    if (!span.own().is(other.span.own())) {
      return false;
    }
    if (other.isAdvice()) {
      return true;
    }
    if (!span.hasDaysOf(other.span)) {
      return span.contains(other.span.first())
          && span.contains(other.span.last())
          && (hours.isPresent() || (span.first().isBefore(day) && span.last().isAfter(day)));
    }
    // An account that is swept has the same balances on each of a day's statements.
    return (span.hasBalancesOf(other.span) && !span.opening().equals(span.closing()))
        || (span.number() > 0 && span.number() == other.span.number());
  }

  @Override
  public void encode(Encoder out) {
    out.i64(id)
        .choice(form)
        .put(span)
        .optional(
            hours.<Wire>map(
                its -> to -> to.i64(its.from().toEpochMilli()).i64(its.to().toEpochMilli())))
        .put(samples)
        .number((lastDayIsEven ? EVEN : 0) | (isDatedByValue ? BY_VALUE : 0))
        .number(reading);
  }

  static Statement decode(Decoder in) {
    long id = in.i64();
    Form form = in.choice(Form.values());
    Span span = Span.decode(in);
    Optional<Period> hours =
        in.optional(
            its -> new Period(Instant.ofEpochMilli(its.i64()), Instant.ofEpochMilli(its.i64())));
    Samples samples = Samples.decode(in);
    int flags = in.number(EVEN | BY_VALUE);
    return new Statement(
        id, form, span, hours, samples, (flags & EVEN) != 0, (flags & BY_VALUE) != 0, in.number());
  }
}
