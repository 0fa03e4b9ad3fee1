package org.tallyway.ledgerapi;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.flow.Countdown;

/** Reads what became of many slots from their shards. It asks no bank, and changes nothing. */
public final class LedgerOutcomes {
  public interface FirstStep {
    void take(int shard, List<SlotId> slots, Consumer<Boolean> ready);
  }

  private LedgerOutcomes() {}

  /** A slot whose shard is out of reach is {@code UNKNOWN}. Use it on the ledger client's loop. */
  public static void read(
      LedgerApi ledger, List<SlotId> slots, Consumer<List<PaymentReport>> done) {
    read(ledger, slots, (_, _, ready) -> ready.accept(true), done);
  }

  /** The same, once each shard has taken a first step. */
  public static void read(
      LedgerApi ledger, List<SlotId> slots, FirstStep first, Consumer<List<PaymentReport>> done) {
    var outcomes = new ArrayList<>(Collections.nCopies(slots.size(), PaymentReport.UNKNOWN));
    Map<Integer, List<Integer>> byShard =
        IntStream.range(0, slots.size())
            .boxed()
            .collect(
                Collectors.groupingBy(
                    i -> ledger.shardOf(slots.get(i)), TreeMap::new, Collectors.toList()));
    Runnable shardDone = Countdown.of(byShard.size(), () -> done.accept(outcomes));
    byShard.forEach(
        (shard, places) -> {
          List<SlotId> own = places.stream().map(slots::get).toList();
          Consumer<Optional<List<PaymentReport>>> heard =
              reply -> {
                reply.ifPresent(
                    found ->
                        IntStream.range(0, found.size())
                            .forEach(i -> outcomes.set(places.get(i), found.get(i))));
                shardDone.run();
              };
          first.take(
              shard,
              own,
              ready -> {
                if (ready) {
                  ledger.outcomes(
                      shard,
                      own.stream().map(slot -> new OutcomeQuery(slot, Optional.empty())).toList(),
                      heard);
                } else {
                  heard.accept(Optional.empty());
                }
              });
        });
  }
}
