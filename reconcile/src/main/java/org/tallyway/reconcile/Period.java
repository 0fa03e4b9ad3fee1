package org.tallyway.reconcile;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.protocol.wire.InvalidException;

/** The time from {@code from} up to but not {@code to}. */
public record Period(Instant from, Instant to) {
  public static final Period ALWAYS =
      new Period(Instant.EPOCH, Instant.parse("9999-01-01T00:00:00Z"));

  /** Far enough from the ends of Java's calendar that days can be added. */
  private static final int LAST_YEAR = 9999;

  /** ISO 8601's other name for the next midnight. */
  private static final Pattern END_OF_DAY = Pattern.compile("T24:00(:00(\\.0+)?)?(?![0-9:.])");

  private static final Pattern WITH_OFFSET = Pattern.compile("T.*[Z+-]");

  /** The UTC day of a moment. */
  static Period dayOf(Instant moment) {
    Instant midnight = moment.truncatedTo(ChronoUnit.DAYS);
    return new Period(midnight, midnight.plus(Duration.ofDays(1)));
  }

  /** Reads an ISO 8601 time, or a date as its first moment. With no offset it is in UTC. */
  public static Instant start(String text) {
    return moment(text).toInstant();
  }

  /** As {@link #start}, in the zone that the text gives. */
  static OffsetDateTime moment(String text) {
    Matcher endOfDay = END_OF_DAY.matcher(text);
    return endOfDay.find() ? parse(endOfDay.replaceFirst("T00:00")).plusDays(1) : parse(text);
  }

  /** The offset that a time is written with. */
  static Optional<ZoneOffset> offsetIn(String text) {
    return WITH_OFFSET.matcher(text).find()
        ? Optional.of(moment(text).getOffset())
        : Optional.empty();
  }

  /** The day that a date or time is written under. */
  static LocalDate date(String text) {
    return parse(END_OF_DAY.matcher(text).replaceFirst("T00:00")).toLocalDate();
  }

  private static OffsetDateTime parse(String text) {
    try {
      TemporalAccessor parsed =
          (isDate(text) ? DateTimeFormatter.ISO_DATE : DateTimeFormatter.ISO_DATE_TIME).parse(text);
      LocalDate day = LocalDate.from(parsed);
      require(
          day.getYear() >= 0 && day.getYear() <= LAST_YEAR, "\"" + text + "\" is in no real year");
      return OffsetDateTime.of(
          day,
          Objects.requireNonNullElse(parsed.query(TemporalQueries.localTime()), LocalTime.MIDNIGHT),
          Objects.requireNonNullElse(parsed.query(TemporalQueries.offset()), ZoneOffset.UTC));
    } catch (DateTimeParseException malformed) {
      throw new InvalidException("\"" + text + "\" is not a date or a time");
    }
  }

  /** As {@link #start}, but a date counts whole. */
  public static Instant end(String text) {
    return isDate(text) ? start(text).plus(Duration.ofDays(1)) : start(text);
  }

  /** With the ends that are given in place of its own. */
  public Period between(Optional<Instant> start, Optional<Instant> end) {
    var period = new Period(start.orElse(from), end.orElse(to));
    require(period.from.isBefore(period.to), "the period ends before it starts");
    return period;
  }

  boolean contains(Instant moment) {
    return !moment.isBefore(from) && moment.isBefore(to);
  }

  static Optional<Period> spanning(Optional<Period> one, Optional<Period> other) {
    return Stream.concat(one.stream(), other.stream()).reduce((a, b) -> a.spanning(b));
  }

  boolean overlaps(Period other) {
    return from.isBefore(other.to) && other.from.isBefore(to);
  }

  Period spanning(Period other) {
    return new Period(
        from.isBefore(other.from) ? from : other.from, to.isAfter(other.to) ? to : other.to);
  }

  private static boolean isDate(String text) {
    return text.indexOf('T') < 0;
  }
}
