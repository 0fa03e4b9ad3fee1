package org.tallyway.cli.control;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import picocli.CommandLine.Option;

/** When a token or a stop ends by itself. */
final class Expiry {
  private static final Pattern SPAN = Pattern.compile("([0-9]{1,9})([smhd])");
  private static final Map<String, ChronoUnit> UNITS =
      Map.of(
          "s",
          ChronoUnit.SECONDS,
          "m",
          ChronoUnit.MINUTES,
          "h",
          ChronoUnit.HOURS,
          "d",
          ChronoUnit.DAYS);

  @Option(
      names = "--expires",
      paramLabel = "WHEN",
      description =
          "A span such as 90d, 12h, 30m or 10s, a date, or an RFC 3339 time. Default: never")
  @Nullable String when;

  Optional<Instant> time() {
    return Optional.ofNullable(when).map(Expiry::time);
  }

  private static Instant time(String when) {
    Matcher span = SPAN.matcher(when);
    try {
      if (span.matches()) {
        return Instant.now().plus(Long.parseLong(span.group(1)), UNITS.get(span.group(2)));
      }
      return Instant.ofEpochMilli(
          OffsetDateTime.parse(when.contains(":") ? when : when + "T00:00Z")
              .toInstant()
              .toEpochMilli());
    } catch (DateTimeException | ArithmeticException unreadable) {
      throw new Failure(
          Exit.USAGE,
          "--expires is not a span or a time",
          "Write it as 90d, 12h, 2030-01-31 or 2030-01-31T12:00:00Z.");
    }
  }
}
