package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;

/**
 * Keeps telling the ledger which granted payments are waiting for their banks, so that others can
 * tell a slow bank from a lost gateway. A quick bank's payments are gone before they are mentioned.
 */
final class ClaimHeartbeat {
  private static final Duration PERIOD = Duration.ofMillis(150);

  /** One payment's time at its bank. It keeps its own copies, since it is read at every beat. */
  static final class Wait {
    private final SlotId slot;
    private final long presentedAt;
    private final BankDesk bank;
    private boolean ended;

    private Wait(Payment payment, BankDesk bank) {
      slot = new SlotId(payment.slot.lane(), payment.slot.slot());
      presentedAt = Objects.requireNonNull(payment.presentedAt).nanos();
      this.bank = bank;
    }

    void end() {
      ended = true;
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

  Wait begin(Payment payment, BankDesk bank) {
    var wait = new Wait(payment, bank);
    waiting.add(wait);
    payment.onGrant.run();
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
    waiting.removeIf(wait -> wait.ended);
    Run run = null;
    List<SlotId> ofShard = new ArrayList<>();
    for (Wait wait : waiting) {
      if (wait.presentedAt - lately <= 0 && !wait.bank.isDown()) {
        if (!wait.slot.run().equals(run)) {
          run = wait.slot.run();
          ofShard = byShard.computeIfAbsent(ledger.shardOf(wait.slot), _ -> new ArrayList<>());
        }
        ofShard.add(wait.slot);
      }
    }
    byShard.forEach(ledger::attend);
    schedule();
  }
}
