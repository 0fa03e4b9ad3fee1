package org.tallyway.gateway;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.Return;
import org.tallyway.ledgerapi.ReturnOrder;
import org.tallyway.ledgerapi.Seen;
import org.tallyway.ledgerapi.SlotOrder;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.Standstills;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.runtime.http.SameRelease;

/**
 * Takes orders to the ledger so that a late one undoes no newer one. The ledger compares each with
 * what its sender had {@link Seen}. For a sender that does not say, this gateway looks in its
 * place, provided that the order has only just come. Used on one loop.
 */
public final class LateOrders {
  /** No sender gives up, repeats its order elsewhere and gives another within this. */
  private static final Duration FRESH = Duration.ofSeconds(2);

  /** One order, as it came. */
  public final class Arrival {
    private final long readAt = loop.nanoTime();
    private final List<Seen> seen;
    private final BooleanSupplier abandoned;

    private Arrival(List<Seen> seen, BooleanSupplier abandoned) {
      this.seen = seen;
      this.abandoned = abandoned;
    }

    /** Whether its sender may have given it up, and gone on elsewhere. */
    public boolean mayBeLate() {
      return standstills.mayHaveDelayed(readAt) || abandoned.getAsBoolean();
    }

    /** Says whether a shard has obeyed for all of these slots, durably. */
    public void order(SlotOrder.Kind kind, int shard, List<SlotId> slots, Consumer<Boolean> done) {
      look(
          shard,
          () -> done.accept(false),
          saw -> {
            if (saw.isPresent()) {
              ledger.order(new SlotOrder(kind, saw.get(), slots), done);
            } else if (kind == SlotOrder.Kind.TAKE_BACK) {
              ledger.takeBack(shard, slots, done);
            } else {
              ledger.park(shard, slots, kind == SlotOrder.Kind.PARK, done);
            }
          });
    }

    /**
     * Gives no answer if the order may be late, or the ledger is out of reach.
     *
     * @param first whatever must be done before the ledger is told, however long that takes
     */
    public void orderReturn(
        Return word, Consumer<Runnable> first, Consumer<Optional<ReturnOrder.Answer>> done) {
      Runnable refuse = () -> done.accept(Optional.empty());
      look(
          ledger.shardOf(word.slot()),
          refuse,
          saw ->
              first.accept(
                  () -> {
                    if (saw.isPresent()) {
                      ledger.orderReturn(new ReturnOrder(saw.get(), word), done);
                    } else if (standstills.mayHaveDelayed(readAt)) {
                      refuse.run();
                    } else {
                      ledger.returned(
                          word,
                          report ->
                              done.accept(report.map(its -> new ReturnOrder.Answer(its, false))));
                    }
                  }));
    }

    /** Gives nothing to compare with until the upgrade is finished. */
    private void look(int shard, Runnable refuse, Consumer<Optional<Seen>> obey) {
      Optional<Seen> said =
          seen.stream()
              .filter(its -> its.shard() == shard)
              .min(Comparator.comparingLong(Seen::generation).thenComparingLong(Seen::index));
      if (said.isPresent() && SameRelease.isFinished()) {
        obey.accept(said);
      } else if (mayBeLate()) {
        refuse.run();
      } else if (!SameRelease.isFinished()) {
        obey.accept(Optional.empty());
      } else {
        ledger.seen(
            shard,
            now -> {
              if (now.isEmpty() || mayBeLate() || loop.nanoTime() - readAt > FRESH.toNanos()) {
                refuse.run();
              } else {
                obey.accept(now);
              }
            });
      }
    }
  }

  private final Loop loop;
  private final LedgerApi ledger;
  private final Standstills standstills;

  LateOrders(Loop loop, LedgerApi ledger) {
    this.loop = loop;
    this.ledger = ledger;
    standstills = new Standstills(loop, FRESH);
  }

  /**
   * Call it as an order is read.
   *
   * @param seen what its sender says that it saw, of any of the shards
   * @param abandoned whether the sender is known to have gone
   */
  public Arrival arrival(List<Seen> seen, BooleanSupplier abandoned) {
    return new Arrival(seen, abandoned);
  }

  /**
   * What a sender may say that it saw, for each slot. That is empty text until the upgrade is
   * finished, and nothing if the slot's shard is out of reach.
   */
  void seenOf(List<SlotId> slots, Consumer<List<Optional<String>>> done) {
    if (!SameRelease.isFinished()) {
      done.accept(Collections.nCopies(slots.size(), Optional.of("")));
      return;
    }
    List<Integer> shards = slots.stream().map(ledger::shardOf).toList();
    Set<Integer> asked = new TreeSet<>(shards);
    Map<Integer, String> texts = new HashMap<>();
    Runnable answered =
        Countdown.of(
            asked.size(),
            () ->
                done.accept(
                    shards.stream().map(its -> Optional.ofNullable(texts.get(its))).toList()));
    for (int shard : asked) {
      ledger.seen(
          shard,
          seen -> {
            seen.ifPresent(its -> texts.put(shard, its.text()));
            answered.run();
          });
    }
  }
}
