package org.tallyway.cli.amend;

import java.time.Duration;
import java.util.Locale;

/** How long the replicas of an added lane take to copy their share of the ids that a log has. */
final class CopyEstimate {
  private static final double PER = 100_000_000;

  /** Measured, with a replica's rests. See journal/adding-lanes.md. */
  private static final Duration FROM_DISK = Duration.ofMinutes(3);

  /** 6,104 blocks in turn, from a store that takes 60 ms, each with a rest four times as long. */
  private static final Duration FROM_STORE = Duration.ofSeconds(1831);

  private static final String MEANWHILE =
      " Until then the new lane is slow, and the old ones look up every id for it.";

  private CopyEstimate() {}

  static String of(long decisions) {
    return String.format(
            Locale.ROOT,
            "The log has %,d decisions, whose ids each new replica must read. Allow %s, or %s if"
                + " the old lanes keep them only in object stores.",
            decisions,
            inWords(FROM_DISK, decisions),
            inWords(FROM_STORE, decisions))
        + MEANWHILE;
  }

  /** For a machine that does not reach the board. */
  static String ofUnknownLog() {
    return "Each new replica must read the log's ids. For each billion decisions, allow %s, or %s if the old lanes keep them only in object stores."
            .formatted(inWords(FROM_DISK, 1_000_000_000), inWords(FROM_STORE, 1_000_000_000))
        + MEANWHILE;
  }

  private static String inWords(Duration rate, long decisions) {
    double minutes = rate.toSeconds() / 60.0 * (decisions / PER);
    if (minutes < 1.5) {
      return "a minute";
    }
    if (minutes < 120) {
      return Math.round(minutes) + " minutes";
    }
    return minutes < 48 * 60
        ? Math.round(minutes / 60) + " hours"
        : Math.round(minutes / 60 / 24) + " days";
  }
}
