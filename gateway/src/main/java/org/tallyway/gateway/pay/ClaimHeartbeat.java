package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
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

  /**
   * The time that some consecutive slots of one run, which were claimed together, spend at their
   * banks.
   */
  static final class Wait {
    private final SlotId first;
    private final long presentedAt;
    private final @Nullable BankDesk[] banks;
    private int left;

    private Wait(SlotId first, int slots, ClockReading presentedAt) {
      this.first = first;
      this.presentedAt = presentedAt.nanos();
      banks = new BankDesk[slots];
    }

    void add(int place, BankDesk bank) {
      banks[place] = bank;
      left++;
    }

    void end(int place) {
      banks[place] = null;
      left--;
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

  /** Add the granted ones in the same turn. */
  Wait begin(SlotId first, int slots, ClockReading presentedAt) {
    var wait = new Wait(first, slots, presentedAt);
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
    var byShard = new TreeMap<Integer, List<SlotId>>();
    waiting.removeIf(wait -> wait.left == 0);
    for (Wait wait : waiting) {
      if (wait.presentedAt - lately <= 0) {
        List<SlotId> ofShard =
            byShard.computeIfAbsent(ledger.shardOf(wait.first), _ -> new ArrayList<>());
        for (int place = 0; place < wait.banks.length; place++) {
          BankDesk bank = wait.banks[place];
          if (bank != null && !bank.isDown()) {
            ofShard.add(new SlotId(wait.first.lane(), wait.first.slot() + place));
          }
        }
      }
    }
    byShard.values().removeIf(List::isEmpty);
    byShard.forEach(ledger::attend);
    schedule();
  }
}
