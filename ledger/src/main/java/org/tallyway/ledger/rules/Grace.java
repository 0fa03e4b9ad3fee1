package org.tallyway.ledger.rules;

import java.time.Duration;
import java.util.LinkedHashMap;
import org.tallyway.ledger.store.WholeClaim;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.OpenClaim;

/**
 * Decides when a claim has gone unattended for too long. The grace doubles for a payment whose
 * unattended attempt was released, or a starved gateway's would be fenced for ever. This only paces
 * enquiries, and is neither replicated nor stored.
 */
final class Grace {
  private static final int LONGEST_STRETCH = 8;

  /** A claim that comes this long after the release starts afresh. */
  private static final long MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

  private static final int SLOTS_REMEMBERED = 1 << 16;

  private record Release(long at, int nextStretch) {}

  private final Attendance attendance;
  private final LinkedHashMap<SlotId, Release> releases = new LinkedHashMap<>();

  Grace(Attendance attendance) {
    this.attendance = attendance;
  }

  /** Nobody attends an orphan. */
  OpenClaim.Attention attention(SlotId slot, WholeClaim claim, long now) {
    return OpenClaim.Attention.after(
        claim.isOrphan() ? claim.ageMillis(now) : spentMillis(slot, claim, now));
  }

  /** How soon a claim that is no orphan is overdue, if nobody attends it from now on. */
  long nanosLeft(SlotId slot, WholeClaim claim, long now) {
    long whole = Duration.ofMillis(OpenClaim.GRACE_MILLIS * stretch(slot, claim)).toNanos();
    return Math.max(0, whole - attendance.silenceNanos(slot, claim.grantedAt(), now));
  }

  /** A longer grace only puts off a fence. The bank's answer is no better known meanwhile. */
  boolean isUsualOneOver(SlotId slot, WholeClaim claim, long now) {
    return silenceMillis(slot, claim, now) >= OpenClaim.GRACE_MILLIS;
  }

  /** Notes that a held claim is being released. */
  void released(SlotId slot, WholeClaim claim, long now) {
    if (spentMillis(slot, claim, now) >= OpenClaim.UNATTENDED_MILLIS) {
      releases.putLast(slot, new Release(now, Math.min(2 * stretch(slot, claim), LONGEST_STRETCH)));
      if (releases.size() > SLOTS_REMEMBERED) {
        releases.pollFirstEntry();
      }
    }
  }

  private long spentMillis(SlotId slot, WholeClaim claim, long now) {
    return silenceMillis(slot, claim, now) / stretch(slot, claim);
  }

  private long silenceMillis(SlotId slot, WholeClaim claim, long now) {
    return Duration.ofNanos(attendance.silenceNanos(slot, claim.grantedAt(), now)).toMillis();
  }

  private int stretch(SlotId slot, WholeClaim claim) {
    Release last = releases.get(slot);
    return last == null || claim.grantedAt() - last.at() > MEMORY_NANOS ? 1 : last.nextStretch();
  }
}
