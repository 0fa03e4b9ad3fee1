package org.tallyway.gateway.bank.iso;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LateExecution;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.LedgerOutcomes;
import org.tallyway.ledgerapi.Retelling;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Countdown;

/**
 * Lets a bank's worker call the ledger, whose client belongs to a loop.
 *
 * @param block holds the worker until the future is done, or the time has passed
 */
public record LedgerRegister(
    Loop loop,
    LedgerApi ledger,
    Genesis genesis,
    String bank,
    BiConsumer<CompletableFuture<Boolean>, Duration> block)
    implements Register {
  /** The ledger's client answers sooner, unless its loop has stopped. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  private static final int RETOLD_AT_ONCE = 1024;

  /** For a worker that waits in real time. */
  public LedgerRegister(Loop loop, LedgerApi ledger, Genesis genesis, String bank) {
    this(
        loop,
        ledger,
        genesis,
        bank,
        (over, time) -> over.completeOnTimeout(false, time.toNanos(), TimeUnit.NANOSECONDS).join());
  }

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
  public Set<LateWord> executeLate(List<LateWord> words) {
    Set<LateWord> heard = ConcurrentHashMap.newKeySet();
    await(
        done -> {
          Runnable answered = Countdown.of(words.size() + 1, done);
          for (LateWord word : words) {
            Consumer<Boolean> told =
                enough -> {
                  if (enough) {
                    heard.add(word);
                  }
                  answered.run();
                };
            forLedger(word)
                .ifPresentOrElse(late -> ledger.executeLate(late, told), () -> told.accept(true));
          }
          answered.run();
        });
    return Set.copyOf(heard);
  }

  @Override
  public void findResumedShards(BiConsumer<Integer, Long> found) {
    IntConsumer ask =
        shard ->
            ledger.retell(
                shard,
                Retelling.offer(bank),
                reply ->
                    reply
                        .filter(asked -> asked != Retelling.NONE)
                        .ifPresent(asked -> found.accept(shard, asked)));
    loop.execute(() -> IntStream.range(0, ledger.shards()).forEach(ask));
  }

  @Override
  public void retell(int shard, long generation, List<LateWord> all) {
    List<LateExecution> words = all.stream().flatMap(word -> forLedger(word).stream()).toList();
    await(
        done -> {
          // An old map could leave out a word of this shard's.
          if (words.stream().allMatch(word -> ledger.isSureOf(word.slot()))) {
            List<LateExecution> own =
                words.stream().filter(word -> ledger.shardOf(word.slot()) == shard).toList();
            retell(shard, generation, own, done);
          } else {
            done.run();
          }
        });
  }

  @Override
  public void findOutcomes(List<Attempt> attempts, Consumer<List<PaymentOutcome>> found) {
    List<Optional<SlotId>> slots = attempts.stream().map(this::slotOf).toList();
    List<SlotId> own = slots.stream().flatMap(Optional::stream).toList();
    Consumer<List<PaymentReport>> heard =
        reports -> {
          Iterator<PaymentReport> each = reports.iterator();
          found.accept(
              slots.stream()
                  .map(slot -> slot.isPresent() ? each.next().outcome() : PaymentOutcome.NOT_SENT)
                  .toList());
        };
    loop.execute(
        () -> {
          if (own.isEmpty()) {
            heard.accept(List.of());
          } else {
            LedgerOutcomes.read(ledger, own, heard);
          }
        });
  }

  private void retell(int shard, long generation, List<LateExecution> words, Runnable done) {
    List<LateExecution> first = words.subList(0, Math.min(words.size(), RETOLD_AT_ONCE));
    List<LateExecution> rest = words.subList(first.size(), words.size());
    ledger.retell(
        shard,
        new Retelling(bank, first, rest.isEmpty() ? generation : Retelling.NONE),
        reply -> {
          if (!rest.isEmpty() && reply.equals(Optional.of(generation))) {
            retell(shard, generation, rest, done);
          } else {
            done.run();
          }
        });
  }

  private void depart(int shard, List<Departure> asked, Map<Attempt, String> names, Runnable done) {
    ledger.depart(
        shard,
        asked,
        reply -> {
          List<String> given = reply.orElse(List.of());
          for (int i = 0; i < given.size(); i++) {
            HeldAttempt held = asked.get(i).held();
            if (!given.get(i).equals(Departure.FROZEN)) {
              names.put(new Attempt(held.slot().reference(genesis), held.attempt()), given.get(i));
            }
          }
          done.run();
        });
  }

  private void await(Consumer<Runnable> calls) {
    var over = new CompletableFuture<Boolean>();
    loop.execute(() -> calls.accept(() -> over.complete(true)));
    block.accept(over, PATIENCE);
  }

  private Optional<LateExecution> forLedger(LateWord word) {
    return slotOf(word.attempt())
        .map(slot -> new LateExecution(slot, word.attempt().number(), bank, word.settled()));
  }

  private Optional<SlotId> slotOf(Attempt attempt) {
    return Reference.findIn(attempt.reference(), genesis)
        .map(named -> new SlotId(named.lane(), named.slot()));
  }
}
