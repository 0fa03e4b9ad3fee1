package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.Rival;
import org.tallyway.runtime.Loop;

/**
 * Holds the payments whose claims other gateways are attending, until the ledger has news of them.
 * One read asks about them all, and writes nothing, so what is presented again costs the ledger no
 * claim and the bank no enquiry while it waits. Used on one loop.
 */
final class RivalWatch {
  /** A few waiters are asked about often. */
  private static final Duration SHORTEST_PAUSE = Duration.ofMillis(20);

  private static final Duration LONGEST_PAUSE = Duration.ofMillis(150);

  /** A loop asks about 50,000 slots a second, until its pause is at its longest. */
  private static final Duration PAUSE_FOR_EACH = Duration.ofNanos(20_000);

  private record Waiter(Payment payment, Rival seen, long since, Consumer<Rival> wake) {}

  private final Loop loop;
  private final LedgerApi ledger;

  /** Those that no call is out for. */
  private List<Waiter> waiting = new ArrayList<>();

  private int count;
  private boolean scheduled;

  RivalWatch(Loop loop, LedgerApi ledger) {
    this.loop = loop;
    this.ledger = ledger;
  }

  /**
   * Wakes the payment once its rival is not as it was {@code seen}, or it has waited its longest.
   */
  void add(Payment payment, Rival seen, Consumer<Rival> wake) {
    count++;
    keep(new Waiter(payment, seen, loop.nanoTime(), wake));
  }

  private void keep(Waiter waiter) {
    waiting.add(waiter);
    if (!scheduled) {
      scheduled = true;
      long pause = PAUSE_FOR_EACH.toNanos() * count;
      loop.schedule(
          Duration.ofNanos(Math.clamp(pause, SHORTEST_PAUSE.toNanos(), LONGEST_PAUSE.toNanos())),
          this::ask);
    }
  }

  private void ask() {
    scheduled = false;
    var byShard = new SlotsByShard<Waiter>(ledger);
    waiting.forEach(waiter -> byShard.add(waiter.payment().slot, waiter));
    waiting = new ArrayList<>();
    byShard.forEach(
        (shard, some) ->
            ledger.rivals(
                shard,
                some.stream().map(waiter -> waiter.payment().slot).toList(),
                reply -> heard(some, reply)));
  }

  private void heard(List<Waiter> asked, Optional<List<Rival>> reply) {
    long now = loop.nanoTime();
    for (int i = 0; i < asked.size(); i++) {
      Waiter waiter = asked.get(i);
      Payment payment = waiter.payment();
      Rival rival = reply.isPresent() ? reply.get().get(i) : Rival.OTHER;
      Duration waited = payment.waited.plusNanos(now - waiter.since());
      if (rival == waiter.seen() && waited.compareTo(Bank.PATIENCE) < 0) {
        keep(waiter);
      } else {
        count--;
        payment.waited = waited;
        waiter.wake().accept(rival);
      }
    }
  }
}
