package org.tallyway.log.intake;

import java.util.Arrays;
import java.util.List;
import org.tallyway.client.payout.Priority;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.metrics.Histogram;
import org.tallyway.runtime.metrics.Metrics;

/** How long new rows take from the door to each point of their way. Any thread may use it. */
final class RoundTimes {
  enum Point {
    /** Their ids and accounts are read, and they can join a command. */
    SCREENED,
    /** They have their slots, and are signed. */
    LOGGED,
    /** They have left for their banks. */
    CLAIMED
  }

  private final List<List<Histogram>> byPriority;

  RoundTimes(Metrics metrics) {
    byPriority = Arrays.stream(Priority.values()).map(each -> series(metrics, each)).toList();
  }

  void reached(Point point, Priority priority, long nanos) {
    byPriority.get(priority.ordinal()).get(point.ordinal()).recordNanos(nanos);
  }

  private static List<Histogram> series(Metrics metrics, Priority priority) {
    return Arrays.stream(Point.values())
        .map(
            point ->
                metrics.histogram(
                    "tallyway_log_round_seconds",
                    "From the door to a point of a round's way.",
                    "priority",
                    Codes.of(priority),
                    "until",
                    Codes.of(point)))
        .toList();
  }
}
