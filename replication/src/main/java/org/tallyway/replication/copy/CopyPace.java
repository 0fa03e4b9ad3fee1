package org.tallyway.replication.copy;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.tallyway.replication.world.Tuning;

/** Says when a {@link Download} may ask for its next chunk. For one loop. */
final class CopyPace {
  /** A copy takes the disks and the network from payments, so a small one is not hurried. */
  static final long LEAST_BYTES_PER_SECOND = 200L << 20;

  /** Leaves the rest of an hour for checking the copy, and for catching up. */
  static final Duration AIM = Duration.ofMinutes(30);

  /** Chunks end in bunches, as a sync does, so time that was spent waiting for those is made up. */
  private static final Duration MOST_OWED = Duration.ofMillis(50);

  static final int LEAST_IN_FLIGHT = 8;

  /** A gigabyte a second to a site 40 ms away. A donor hangs up on a backlog of 64 MiB. */
  static final int MOST_IN_FLIGHT = 56;

  /** Linux lets one connection have under 4 MiB on its way, which is 130 MiB a second at 30 ms. */
  private static final double CHUNKS_FOR_CONNECTION = 3.5;

  /** Less than this is not worth a second handshake. */
  private static final long SMALL_BYTES = 256 << 20;

  private final long bytesPerSecond;
  private final boolean isSmall;
  private long nextChunkNanos;
  private long quickestNanos = Long.MAX_VALUE;
  private int allowed = LEAST_IN_FLIGHT;
  private int inFlight;

  CopyPace(long setBytesPerSecond, long totalBytes, long nowNanos) {
    bytesPerSecond =
        setBytesPerSecond == Tuning.COPY_RATE_BY_SIZE
            ? Math.max(LEAST_BYTES_PER_SECOND, totalBytes / AIM.toSeconds())
            : setBytesPerSecond;
    isSmall = totalBytes < SMALL_BYTES;
    nextChunkNanos = nowNanos;
  }

  /** Over how many connections to spread the chunks. */
  int connections() {
    return isSmall ? 1 : (int) (allowed / CHUNKS_FOR_CONNECTION);
  }

  boolean hasRoom() {
    return inFlight < allowed;
  }

  boolean isIdle() {
    return inFlight == 0;
  }

  /** Not positive if the next chunk is due. */
  long waitNanos(long nowNanos) {
    return nextChunkNanos - nowNanos;
  }

  void noteAsked(int bytes, long nowNanos) {
    inFlight++;
    nextChunkNanos =
        Math.max(
            nextChunkNanos + TimeUnit.SECONDS.toNanos(bytes) / bytesPerSecond,
            nowNanos - MOST_OWED.toNanos());
  }

  /**
   * A far donor needs many chunks in flight. But if they take twice as long as the quickest, they
   * are only queueing at a disk or a link, and more would hold up others.
   */
  void noteStored(int bytes, long tookNanos) {
    inFlight--;
    if (bytes == CopyProtocol.CHUNK_BYTES) {
      quickestNanos = Math.min(quickestNanos, tookNanos);
      allowed += tookNanos / 2 <= quickestNanos ? 1 : -1;
      allowed = Math.clamp(allowed, LEAST_IN_FLIGHT, MOST_IN_FLIGHT);
    }
  }
}
