package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.gateway.bank.ClockReading;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;

/**
 * Keeps telling the ledger which granted payments are waiting for their banks, so that others can
 * tell a slow bank from a lost gateway. A quick bank's payments are gone before they are mentioned.
 */
final class ClaimHeartbeat {
  private static final Duration PERIOD = Duration.ofMillis(150);

  /** The time that one grant spends at its bank. */
  static final class Wait {
    private final SlotId slot;
    private final long presentedAt;
    private @Nullable BankDesk bank;

    private Wait(SlotId slot, BankDesk bank, long presentedAt) {
      this.slot = slot;
      this.bank = bank;
      this.presentedAt = presentedAt;
    }

    void end() {
      bank = null;
    }
  }

  private final Loop loop;
  private final LedgerApi ledger;
  private final List<Wait> waiting = new ArrayList<>();
  private boolean scheduled;

  ClaimHeartbeat(Loop loop, LedgerApi ledger) {
    this.loop = loop;
    this.ledger = ledger;
  }

  Wait begin(SlotId slot, BankDesk bank, ClockReading presentedAt) {
    var wait = new Wait(slot, bank, presentedAt.nanos());
    waiting.add(wait);
    schedule();
    return wait;
  }

  private void schedule() {
    if (!scheduled && !waiting.isEmpty()) {
      scheduled = true;
      loop.schedule(PERIOD, this::tell);
    }
  }

  private void tell() {
    scheduled = false;
    long lately = loop.nanoTime() - PERIOD.toNanos();
    var slots = new SlotsByShard<SlotId>(ledger);
    waiting.removeIf(wait -> wait.bank == null);
    for (Wait wait : waiting) {
      if (wait.presentedAt - lately <= 0 && wait.bank != null && !wait.bank.isDown()) {
        slots.add(wait.slot, wait.slot);
      }
    }
    slots.forEach(ledger::attend);
    schedule();
  }
}
