package org.tallyway.ledger.rules;

import java.time.Duration;
import java.util.LinkedHashMap;
import org.tallyway.client.ledger.Doubt;
import org.tallyway.client.ledger.SlotId;
import org.tallyway.ledger.store.WholeClaim;

/**
 * Doubles the grace of a payment whose overdue attempt was released, or one that needs longer than
 * the grace to reach its bank would be fenced for ever. Like a claim's age, this only paces
 * enquiries, and is neither replicated nor stored.
 */
final class Backoff {
  /** Longer than a live gateway waits for the ledger, its own queue and the bank together. */
  private static final long LONGEST_GRACE_MILLIS = 8 * Doubt.GRACE_MILLIS;

  /** A claim that comes this long after the release starts afresh. */
  private static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

  private static final int SLOTS_REMEMBERED = 1 << 16;

  private record Release(long at, long nextGraceMillis) {}

  private final LinkedHashMap<SlotId, Release> releases = new LinkedHashMap<>();

  /** A held claim, whose age stops just short of overdue until its own grace is over. */
  Doubt doubt(SlotId slot, WholeClaim claim, long now) {
    Doubt doubt = claim.asDoubt(slot, now);
    return doubt.isOverdue() && doubt.ageMillis() < graceMillis(slot, claim)
        ? new Doubt(slot, doubt.bank(), doubt.attempt(), Doubt.GRACE_MILLIS - 1)
        : doubt;
  }

  /** Notes that a held claim is being released. */
  void released(SlotId slot, WholeClaim claim, long now) {
    if (doubt(slot, claim, now).isOverdue()) {
      long next = Math.min(2 * graceMillis(slot, claim), LONGEST_GRACE_MILLIS);
      releases.putLast(slot, new Release(now, next));
      if (releases.size() > SLOTS_REMEMBERED) {
        releases.pollFirstEntry();
      }
    }
  }

  private long graceMillis(SlotId slot, WholeClaim claim) {
    Release last = releases.get(slot);
    return last == null || claim.grantedAt() - last.at() > MEMORY_NANOS
        ? Doubt.GRACE_MILLIS
        : last.nextGraceMillis();
  }
}
