package org.tallyway.cli.reconcile;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import org.tallyway.protocol.wire.InvalidException;

/** The time from {@code from} up to but not {@code to}. */
record Period(Instant from, Instant to) {
  static final Period ALWAYS = new Period(Instant.EPOCH, Instant.parse("9999-01-01T00:00:00Z"));

  /** The UTC day of a moment. */
  static Period dayOf(Instant moment) {
    Instant midnight = moment.truncatedTo(ChronoUnit.DAYS);
    return new Period(midnight, midnight.plus(Duration.ofDays(1)));
  }

  /** Reads an ISO 8601 time, or a date as its first moment. With no offset it is in UTC. */
  static Instant start(String text) {
    try {
      if (isDate(text)) {
        return LocalDate.parse(text).atStartOfDay().toInstant(ZoneOffset.UTC);
      }
      return DateTimeFormatter.ISO_DATE_TIME.withZone(ZoneOffset.UTC).parse(text, Instant::from);
    } catch (DateTimeParseException malformed) {
      throw new InvalidException("\"" + text + "\" is not a date or a time");
    }
  }

  /** As {@link #start}, but a date counts whole. */
  static Instant end(String text) {
    return isDate(text) ? dayOf(start(text)).to() : start(text);
  }

  Period spanning(Period other) {
    return new Period(
        from.isBefore(other.from) ? from : other.from, to.isAfter(other.to) ? to : other.to);
  }

  private static boolean isDate(String text) {
    return text.indexOf('T') < 0;
  }
}
