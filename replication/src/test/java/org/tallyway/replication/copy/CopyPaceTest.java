package org.tallyway.replication.copy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.replication.copy.CopyProtocol.CHUNK_BYTES;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.tallyway.replication.world.Tuning;

/**
 * The pace against a model of a link: a round trip, a rate at which chunks queue, and 4 MiB in
 * flight on each connection.
 */
class CopyPaceTest {
  private static final long MIB = 1 << 20;
  private static final long TEN_YEARS_BYTES = 1_750_000_000_000L;

  private record Flight(long askedNanos, long storedNanos) {}

  private Duration longestChunk = Duration.ZERO;

  @Test
  void tenYearsCrossFromAFarSiteInHalfAnHour() {
    assertThat(copy(Tuning.COPY_RATE_BY_SIZE, TEN_YEARS_BYTES, 1190, 30))
        .isBetween(Duration.ofMinutes(29), Duration.ofMinutes(31));
  }

  @Test
  void aSmallStateIsNotHurriedAndASetRateHoldsAtAnySize() {
    assertThat(copy(Tuning.COPY_RATE_BY_SIZE, 20_000 * MIB, 1190, 1).toSeconds())
        .isBetween(99L, 101L);
    assertThat(copy(500 * MIB, 20_000 * MIB, 1190, 1).toSeconds()).isBetween(39L, 41L);
    assertThat(copy(100 * MIB, 1_000_000 * MIB, 1190, 1).toSeconds()).isBetween(9999L, 10_001L);
  }

  @Test
  void aSlowLinkIsFilledAndNoChunkQueuesForLong() {
    assertThat(copy(1000 * MIB, 1000 * MIB, 10, 30).toSeconds()).isBetween(99L, 101L);
    assertThat(longestChunk).isLessThan(Duration.ofMillis(1200));
  }

  private Duration copy(long setRate, long bytes, long linkMibPerSecond, long roundTripMs) {
    var pace = new CopyPace(setRate, bytes, 0);
    Queue<Flight> flights = new ArrayDeque<>();
    long now = 0;
    long linkFreeAt = 0;
    long[] connectionFreeAt = new long[CopyPace.MOST_IN_FLIGHT];
    for (long left = bytes; left > 0 || !flights.isEmpty(); ) {
      long askAt = now + Math.max(0, pace.waitNanos(now));
      if (left > 0 && pace.hasRoom() && (flights.isEmpty() || askAt < flights.peek().storedNanos)) {
        now = askAt;
        pace.noteAsked(CHUNK_BYTES, now);
        left -= CHUNK_BYTES;
        int connection = Math.floorMod(left / CHUNK_BYTES, pace.connections());
        long leaves = Math.max(now, connectionFreeAt[connection]);
        connectionFreeAt[connection] = leaves + roundTripMs * 1_000_000 / 4;
        linkFreeAt = Math.max(linkFreeAt, leaves) + 1_000_000_000 / linkMibPerSecond;
        flights.add(new Flight(now, linkFreeAt + roundTripMs * 1_000_000));
      } else {
        Flight first = flights.remove();
        now = first.storedNanos;
        pace.noteStored(CHUNK_BYTES, now - first.askedNanos);
        longestChunk = Duration.ofNanos(Math.max(longestChunk.toNanos(), now - first.askedNanos));
      }
    }
    return Duration.ofNanos(now);
  }
}
