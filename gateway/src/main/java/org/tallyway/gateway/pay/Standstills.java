package org.tallyway.gateway.pay;

import java.time.Duration;
import org.tallyway.gateway.bank.ClockReading;
import org.tallyway.runtime.Loop;

/**
 * Notices that a loop has stood still. A request that is read just afterwards may have lain in its
 * socket all that time, and its payouts may have passed their age limit. With no other gateway
 * running, the log could not have parked them. Used on one loop.
 */
final class Standstills {
  private static final Duration PULSE = Duration.ofSeconds(2);
  private static final long STANDSTILL_NANOS = Duration.ofSeconds(5).toNanos();

  /** To read what the sockets hold. */
  private static final long CATCHING_UP_NANOS = Duration.ofMillis(500).toNanos();

  private final Loop loop;
  private ClockReading ranAt;
  private long caughtUpAt;

  Standstills(Loop loop) {
    this.loop = loop;
    ranAt = ClockReading.on(loop);
    caughtUpAt = ranAt.nanos();
    loop.every(PULSE, this::noteRunning);
  }

  /** Whether a request that was read at this time may have been sent before a standstill. */
  boolean mayHaveDelayed(long readAtNanos) {
    noteRunning();
    return readAtNanos - caughtUpAt < 0;
  }

  private void noteRunning() {
    ClockReading now = ClockReading.on(loop);
    if (now.nanosSince(ranAt) > STANDSTILL_NANOS) {
      caughtUpAt = now.nanos() + CATCHING_UP_NANOS;
    }
    ranAt = now;
  }
}
