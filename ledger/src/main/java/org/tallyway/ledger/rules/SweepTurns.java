package org.tallyway.ledger.rules;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;

/**
 * Deals each overdue claim to one sweep, and to another only once a bank could have answered about
 * it and all before it. Claims are overdue just when their bank is struggling, and hundreds of
 * gateways would otherwise each ask it about all of them (journal/dealing-out-doubts.md).
 *
 * <p>This only paces enquiries, and is neither replicated nor stored.
 */
final class SweepTurns {
  /** A bank is asked again about 500 claims a second. A claim's first turn comes at once. */
  private static final long NANOS_FOR_CLAIM = Duration.ofMillis(2).toNanos();

  private static final long LONGEST_TURN_NANOS = Duration.ofSeconds(10).toNanos();

  private static final class Dealt {
    final long[] untilBySlot = new long[Run.SLOTS];
    long last;

    Dealt(long now) {
      Arrays.fill(untilBySlot, now);
      last = now;
    }
  }

  private final Map<Run, Dealt> runs = new HashMap<>();
  private final Map<String, Long> bankBusyUntil = new HashMap<>();

  /** How long another sweep still has this claim, or 0. */
  long nanosLeft(SlotId slot, long now) {
    Dealt dealt = runs.get(slot.run());
    return dealt == null ? 0 : Math.max(0, dealt.untilBySlot[slot.offset()] - now);
  }

  void deal(SlotId slot, String bank, long now) {
    long busy = Math.max(0, bankBusyUntil.getOrDefault(bank, now) - now);
    long until = now + Math.min(busy + NANOS_FOR_CLAIM, LONGEST_TURN_NANOS);
    bankBusyUntil.put(bank, until);
    Dealt dealt = runs.computeIfAbsent(slot.run(), _ -> new Dealt(now));
    dealt.untilBySlot[slot.offset()] = until;
    dealt.last = now;
  }

  /** The slot's next attempt waits for no turn of this one. */
  void ended(SlotId slot, long now) {
    Dealt dealt = runs.get(slot.run());
    if (dealt != null) {
      dealt.untilBySlot[slot.offset()] = now;
    }
  }

  void forgetOld(long now) {
    runs.values().removeIf(dealt -> now - dealt.last >= LONGEST_TURN_NANOS);
  }
}
