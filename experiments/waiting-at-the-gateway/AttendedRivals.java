package org.tallyway.gateway.pay;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.LedgerWire;
import org.tallyway.ledgerapi.PerShard;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;

/**
 * The payments whose claims a working gateway holds. A log's new leader presents thousands, so one
 * read asks about all of a shard's, and each is presented again only once there is news of it. Used
 * on one loop.
 */
final class AttendedRivals {
  private static final Duration PERIOD = Duration.ofMillis(75);

  private final Loop loop;
  private final LedgerApi ledger;
  private final Duration patience;
  private final Consumer<Payment> presentAgain;
  private final PerShard<OfShard> shards = new PerShard<>(OfShard::new);

  AttendedRivals(Loop loop, LedgerApi ledger, Duration patience, Consumer<Payment> presentAgain) {
    this.loop = loop;
    this.ledger = ledger;
    this.patience = patience;
    this.presentAgain = presentAgain;
  }

  void await(Payment payment) {
    OfShard its = shards.get(ledger.shardOf(payment.slot));
    its.waiting.add(payment);
    its.askSoon();
  }

  private final class OfShard {
    private final int shard;
    private final List<Payment> waiting = new ArrayList<>();
    private boolean asking;

    OfShard(int shard) {
      this.shard = shard;
    }

    private void askSoon() {
      if (!asking && !waiting.isEmpty()) {
        asking = true;
        loop.schedule(PERIOD, this::ask);
      }
    }

    private void ask() {
      List<Payment> first = waiting.subList(0, Math.min(waiting.size(), LedgerWire.MAX_ITEMS));
      List<Payment> asked = List.copyOf(first);
      first.clear();
      List<SlotId> slots = asked.stream().map(payment -> payment.slot).toList();
      ledger.unattended(shard, slots, reply -> heard(asked, new HashSet<>(reply.orElse(slots))));
    }

    private void heard(List<Payment> asked, Set<SlotId> unattended) {
      asking = false;
      for (Payment payment : asked) {
        payment.waited = payment.waited.plus(PERIOD);
        if (unattended.contains(payment.slot) || payment.waited.compareTo(patience) >= 0) {
          presentAgain.accept(payment);
        } else {
          waiting.add(payment);
        }
      }
      askSoon();
    }
  }
}
