package org.tallyway.client.records;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.regex.Pattern;
import org.tallyway.protocol.wire.InvalidException;

/** Reads the ends of a period. */
public final class Times {
  private static final Pattern DATE = Pattern.compile("[0-9]{4}-[0-9]{2}-[0-9]{2}");

  private Times() {}

  /** Takes an RFC 3339 time, or a date, which means its first moment in UTC. */
  public static Instant parse(String name, String text) {
    String rule = "'" + name + "' must be a time such as 2027-01-01T00:00:00Z, or a date";
    InvalidException.require(DATE.matcher(text).lookingAt(), rule);
    try {
      // A plus that nobody escaped in a URL arrives as a space.
      return OffsetDateTime.parse(
              DATE.matcher(text).matches() ? text + "T00:00:00Z" : text.replace(' ', '+'))
          .toInstant();
    } catch (DateTimeException malformed) {
      throw new InvalidException(rule);
    }
  }
}
