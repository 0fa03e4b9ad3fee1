package org.tallyway.simulator.clients;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.statement.HttpWitness;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.decision.Passbook;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Leaf;
import org.tallyway.protocol.statement.Census;
import org.tallyway.protocol.statement.CensusRequest;
import org.tallyway.protocol.statement.Outcomes;
import org.tallyway.protocol.statement.ProvenEntry;
import org.tallyway.protocol.statement.StatementPage;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.Promise;
import org.tallyway.simulator.checks.WatchWords;

/** A worker who holds one lane's history, and asks a watch to confirm it and give its outcomes. */
final class Follower {
  private static final Duration PAUSE = Duration.ofMillis(250);

  /** A return that nobody made is a breach as soon as it is told. */
  private static final Set<PaymentOutcome> EXECUTED =
      Set.of(PaymentOutcome.PAID, PaymentOutcome.RETURNED);

  private final Genesis genesis;
  private final WatchWords check;
  private final HttpWitness watch;
  private final Set<PublicKey> key;
  private final WindowRecord counted;
  private final long entries;

  /** Each leaf that one request can ask about, and its decision's id. */
  private final Map<Leaf, String> ids = new LinkedHashMap<>();

  /**
   * @param history a whole page, with a count
   */
  Follower(
      Genesis genesis,
      WatchWords check,
      HttpClient http,
      Node node,
      Passbook passbook,
      StatementPage history) {
    this.genesis = genesis;
    this.check = check;
    watch = new HttpWitness(http, node.url(), passbook.lookupToken());
    key = Set.of(node.publicKey());
    counted = history.count().orElseThrow().window().item();
    entries = history.entries().size();
    for (ProvenEntry entry : history.entries().stream().limit(Outcomes.MAX_ITEMS).toList()) {
      ids.put(
          entry.verify(history.certificate().status()),
          entry.body().with(passbook.bodyKey(entry.body().salt())).decrypt().id());
    }
  }

  /** Asks until the history is confirmed, and all that the bank has executed reads as paid. */
  void insist(Journal journal) {
    Runnable done = journal.owe(Promise.WHOLE_HISTORY, "a census, and the outcome of each payment");
    var _ =
        ask()
            .thenAccept(
                settled ->
                    watch
                        .http()
                        .loop()
                        .schedule(
                            settled ? Duration.ZERO : PAUSE,
                            () -> {
                              if (!settled) {
                                insist(journal);
                              }
                              done.run();
                            }));
  }

  /** Asks once, and says whether nothing is left to wait for. */
  CompletableFuture<Boolean> ask() {
    return census().thenCombine(outcomes(), Boolean::logicalAnd);
  }

  private CompletableFuture<Boolean> census() {
    var request = CensusRequest.of(counted.lane(), counted.window() + 1);
    return watch
        .census(request)
        .thenApply(
            reply -> {
              Optional<Census> census =
                  reply
                      .map(page -> page.census().verify(key, genesis))
                      .filter(its -> its.windows() == request.windows());
              census.ifPresent(its -> check.counted(its, entries));
              return census.isPresent();
            });
  }

  private CompletableFuture<Boolean> outcomes() {
    if (ids.isEmpty()) {
      return completedFuture(true);
    }
    Set<String> executed = check.executedAmong(ids.values());
    return watch
        .outcomes(counted.lane(), ids.keySet().stream().map(Leaf::slot).toList())
        .thenApply(
            reply -> reply.map(word -> take(word.verify(key, genesis), executed)).orElse(false));
  }

  private boolean take(Outcomes outcomes, Set<String> executed) {
    ids.forEach((leaf, id) -> check.told(id, outcomes.of(leaf), executed.contains(id)));
    return ids.keySet().stream()
        .allMatch(
            leaf -> EXECUTED.contains(outcomes.of(leaf)) || !executed.contains(ids.get(leaf)));
  }
}
