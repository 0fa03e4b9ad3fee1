package org.tallyway.ledger;

import java.time.Duration;

/** Whether those who must confirm entries have been behind for long. It has no clock. */
final class Lateness {
  private final long patienceNanos;

  /** What was wanted when they had last caught up. */
  private long owed;

  private long owedSince;

  Lateness(Duration patience) {
    patienceNanos = patience.toNanos();
  }

  /** Call it often. Once late, they are so until they have confirmed what they were late with. */
  boolean isLate(long confirmed, long wanted, long now) {
    if (confirmed >= owed) {
      owed = wanted;
      owedSince = now;
    }
    return now - owedSince > patienceNanos;
  }
}
