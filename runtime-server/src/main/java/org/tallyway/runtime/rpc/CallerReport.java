package org.tallyway.runtime.rpc;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.RecentTimes;

/** Gathers what one caller tells a leader: how much it sends, and its {@link CallerRoundTrips}. */
final class CallerReport {
  /** A shorter call is a poll, which says nothing of where the work comes from. */
  private static final int LEAST_WORK_BYTES = 48;

  private static final long PERIOD_NANOS = Duration.ofMillis(250).toNanos();

  /** A minute's. The shortest of fewer can all be from a spell in which a replica was busy. */
  private static final int TRIPS_KEPT = 240;

  private final Map<String, RecentTimes> trips = new HashMap<>();
  private long unreportedBytes;
  private long dueAt;

  CallerReport(long now) {
    dueAt = now;
  }

  void measured(String replica, long nanos) {
    trips.computeIfAbsent(replica, _ -> new RecentTimes(TRIPS_KEPT)).add(nanos);
  }

  /** Notes a call, and says whether it is time to {@link #take} a report and measure again. */
  boolean sent(int bytes, long now) {
    if (bytes < LEAST_WORK_BYTES) {
      return false;
    }
    unreportedBytes += bytes;
    return now - dueAt >= 0;
  }

  byte[] take(long now) {
    Map<String, Long> least = new TreeMap<>();
    trips.forEach((replica, times) -> least.put(replica, times.least()));
    Wire report = out -> out.number(unreportedBytes).text(new CallerRoundTrips(least).text());
    byte[] body = report.toBytes();
    unreportedBytes = 0;
    dueAt = now + PERIOD_NANOS;
    return body;
  }
}
