package org.tallyway.log.dispatch;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import org.tallyway.client.gateway.OwnWait;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Note;
import org.tallyway.log.link.Delivered;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * Lists for a person the payouts that a bank goes on refusing, while it pays others, under a code
 * that may be about the payer or the payee. The log keeps the time, since each try may go to
 * another gateway. No promise rests on it: a new leader counts afresh. Used on one loop.
 */
final class LongRefusals {
  static final Duration PATIENCE = Duration.ofMinutes(10);

  /** Any more are timed once these have been listed or forgotten. */
  private static final int MOST_TIMED = 20_000;

  private record Refused(long firstAt, long lastAt) {}

  /** By slot. The one that was heard of longest ago comes first. */
  private final LinkedHashMap<Long, Refused> timed = new LinkedHashMap<>();

  /** Takes what came of one try, and gives the note that lists its payout, if that is due. */
  Optional<Note> after(long slot, Delivered delivered, long now) {
    return delivered.retry().flatMap(OwnWait::unclearCodeIn).flatMap(code -> time(slot, code, now));
  }

  private Optional<Note> time(long slot, String code, long now) {
    while (!timed.isEmpty() && now - timed.firstEntry().getValue().lastAt() > PATIENCE.toNanos()) {
      timed.pollFirstEntry();
    }
    Refused before = timed.remove(slot);
    long firstAt = before == null ? now : before.firstAt();
    if (now - firstAt >= PATIENCE.toNanos()) {
      Remarks why = Remarks.ofBank(code, 0).with(Optional.of(WaitReason.REFUSED));
      return Optional.of(new Note(slot, PaymentOutcome.UNKNOWN, Note.Next.STOP, why));
    }
    if (timed.size() < MOST_TIMED) {
      timed.putLast(slot, new Refused(firstAt, now));
    }
    return Optional.empty();
  }
}
