package org.tallyway.gateway.bank.iso;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LateExecution;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Countdown;

/** Lets a bank's worker call the ledger, whose client belongs to a loop. */
public record LedgerRegister(Loop loop, LedgerApi ledger, Genesis genesis, String bank)
    implements Register {
  /** The ledger's client answers sooner, unless its loop has stopped. */
  private static final long PATIENCE_SECONDS = 4;

  @Override
  public Map<Attempt, String> name(Map<Attempt, String> expected, String file) {
    Map<Attempt, String> names = new ConcurrentHashMap<>();
    await(
        done -> {
          Map<Integer, List<Departure>> byShard = new TreeMap<>();
          expected.forEach(
              (attempt, had) ->
                  slotOf(attempt)
                      .ifPresentOrElse(
                          slot ->
                              byShard
                                  .computeIfAbsent(ledger.shardOf(slot), _ -> new ArrayList<>())
                                  .add(
                                      new Departure(
                                          new HeldAttempt(slot, attempt.number()),
                                          bank,
                                          had,
                                          file)),
                          () -> names.put(attempt, Departure.NEVER)));
          Runnable answered = Countdown.of(byShard.size() + 1, done);
          byShard.forEach((shard, asked) -> depart(shard, asked, names, answered));
          answered.run();
        });
    return Map.copyOf(names);
  }

  @Override
  public Set<Attempt> executeLate(List<Attempt> attempts) {
    Set<Attempt> heard = ConcurrentHashMap.newKeySet();
    await(
        done -> {
          Runnable answered = Countdown.of(attempts.size() + 1, done);
          for (Attempt attempt : attempts) {
            Consumer<Boolean> told =
                enough -> {
                  if (enough) {
                    heard.add(attempt);
                  }
                  answered.run();
                };
            slotOf(attempt)
                .ifPresentOrElse(
                    slot ->
                        ledger.executeLate(new LateExecution(slot, attempt.number(), bank), told),
                    () -> told.accept(true));
          }
          answered.run();
        });
    return Set.copyOf(heard);
  }

  private void depart(int shard, List<Departure> asked, Map<Attempt, String> names, Runnable done) {
    ledger.depart(
        shard,
        asked,
        reply -> {
          List<String> given = reply.orElse(List.of());
          for (int i = 0; i < given.size(); i++) {
            HeldAttempt held = asked.get(i).held();
            names.put(new Attempt(held.slot().reference(genesis), held.attempt()), given.get(i));
          }
          done.run();
        });
  }

  private void await(Consumer<Runnable> calls) {
    var over = new CompletableFuture<Boolean>();
    loop.execute(() -> calls.accept(() -> over.complete(true)));
    over.completeOnTimeout(false, PATIENCE_SECONDS, TimeUnit.SECONDS).join();
  }

  private Optional<SlotId> slotOf(Attempt attempt) {
    return Reference.findIn(attempt.reference(), genesis)
        .map(named -> new SlotId(named.lane(), named.slot()));
  }
}
