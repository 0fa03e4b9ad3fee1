package org.tallyway.replication.world;

import java.time.Duration;

/**
 * A replica's timing and sizes.
 *
 * @param electionTimeout the silence after which a leader is taken for lost
 * @param segmentBytes the size of a write-ahead log file
 * @param spareSegments files prepared at the start, so that none has to be while payments wait
 * @param cachedBytes committed entries kept on the heap for followers that lag
 * @param retainedBytes the most log kept on disk for a member that is away
 * @param persistBytes commands applied between persists, which bounds the replay after a crash
 * @param persistInterval the longest that an applied command waits for a persist
 * @param copyBytesPerSecond the rate at which this node copies a peer's files, or {@link
 *     #COPY_RATE_BY_SIZE}
 */
public record Tuning(
    Duration electionTimeout,
    int segmentBytes,
    int spareSegments,
    long cachedBytes,
    long retainedBytes,
    long persistBytes,
    Duration persistInterval,
    long copyBytesPerSecond) {
  /** Heartbeats in an election timeout. Every wait in a replica is counted in these ticks. */
  public static final int TICKS_PER_TIMEOUT = 12;

  /** Has a large state copied faster than a small one. */
  public static final long COPY_RATE_BY_SIZE = 0;

  public static final Tuning DEFAULT =
      new Tuning(
          Duration.ofMillis(300),
          16 << 20,
          5,
          16L << 20,
          2L << 30,
          32L << 20,
          Duration.ofSeconds(10),
          COPY_RATE_BY_SIZE);

  public Duration tick() {
    return electionTimeout.dividedBy(TICKS_PER_TIMEOUT);
  }
}
