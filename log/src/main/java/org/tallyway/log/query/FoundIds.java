package org.tallyway.log.query;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.ref.Chain;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.spend.OutcomeRule;

/**
 * What the lanes hold of some ids. An id that is in neither part was free when it was looked up.
 *
 * @param payouts by the id that was asked for, which may be another Unicode form of the payout's
 * @param givenUp the own ids of the payouts whose entries are lost for good
 * @param returnDates by the own id of each payout of which some has come back, when its lane dated
 *     that
 */
public record FoundIds(
    Map<String, Payout> payouts,
    Set<String> barred,
    Set<String> givenUp,
    Map<String, Long> returnDates) {
  public static final FoundIds NONE = new FoundIds(Map.of(), Set.of(), Set.of(), Map.of());

  /** The date of a return that only the ledger has. It is later than every other. */
  public static final long NOT_YET = Decoder.MAX_NUMBER;

  public FoundIds withoutBars() {
    return new FoundIds(payouts, Set.of(), givenUp, returnDates);
  }

  /** A leader that lacks a key gives no receipt. That passes, unlike the loss of an entry. */
  public boolean isUnreadForNow(Payout payout) {
    return payout.receipt().isEmpty() && !givenUp.contains(payout.id());
  }

  /** Whether the entry of the decision that this id leads to was written off. */
  public boolean isLost(String id) {
    return payouts.containsKey(id) && givenUp.contains(payouts.get(id).id());
  }

  public boolean lacks(String id) {
    return !payouts.containsKey(id) && !barred.contains(id);
  }

  /** Whether its id is logged for another decision. */
  public boolean conflictsWith(Decision typed) {
    return Optional.ofNullable(payouts.get(typed.id()))
        .flatMap(Payout::decision)
        .filter(logged -> !logged.equals(typed) && !logged.equals(typed.inCapitals()))
        .isPresent();
  }

  /** Whether sending this decision can move no money, by what became of its id. */
  public boolean isVain(Decision typed) {
    Payout own = payouts.get(typed.id());
    // A bar on another Unicode form of the id does not bind this one.
    return own == null
        ? barred.contains(typed.id()) && IdForms.others(typed.id()).isEmpty()
        : conflictsWith(typed)
            || (OutcomeRule.hasEnded(own.outcome()) && !own.outcome().isCarriedOut());
  }

  /** It opens each decision once, and one thread at a time may use it. */
  public Chain chain() {
    Map<String, Optional<Decision>> opened = new HashMap<>();
    return new Chain(
        id ->
            opened.computeIfAbsent(
                id, _ -> Optional.ofNullable(payouts.get(id)).flatMap(Payout::decision)));
  }

  /** Looks ids up until {@code wanted} names no more, since each may lead to another. */
  public CompletableFuture<FoundIds> andAll(
      IdSearch search, Function<FoundIds, Stream<String>> wanted) {
    return andAll(search::inAnyForm, wanted, new HashSet<>());
  }

  /** The same, with outcomes that are unknown if the ledger is slow. */
  public CompletableFuture<FoundIds> andAllBriefly(
      IdSearch search, Function<FoundIds, Stream<String>> wanted) {
    return andAll(search::briefly, wanted, new HashSet<>());
  }

  private CompletableFuture<FoundIds> andAll(
      Function<List<String>, CompletableFuture<FoundIds>> search,
      Function<FoundIds, Stream<String>> wanted,
      Set<String> asked) {
    List<String> next = wanted.apply(this).filter(this::lacks).filter(asked::add).toList();
    return next.isEmpty()
        ? CompletableFuture.completedFuture(this)
        : search.apply(next).thenCompose(more -> and(more).andAll(search, wanted, asked));
  }

  public FoundIds and(FoundIds more) {
    var allPayouts = new HashMap<>(payouts);
    allPayouts.putAll(more.payouts);
    var allBarred = new HashSet<>(barred);
    allBarred.addAll(more.barred);
    var allGivenUp = new HashSet<>(givenUp);
    allGivenUp.addAll(more.givenUp);
    var allDates = new HashMap<>(returnDates);
    allDates.putAll(more.returnDates);
    return new FoundIds(allPayouts, allBarred, allGivenUp, allDates);
  }

  /** What was found under the forms of these ids, by the ids themselves. */
  FoundIds under(List<String> ids, Function<String, List<String>> formsOf) {
    Map<String, Payout> own = new HashMap<>();
    Set<String> ownBarred = new HashSet<>();
    for (String id : ids) {
      List<String> forms = formsOf.apply(id);
      forms.stream()
          .filter(payouts::containsKey)
          .findFirst()
          .ifPresent(form -> own.put(id, payouts.get(form)));
      if (!own.containsKey(id) && forms.stream().anyMatch(barred::contains)) {
        ownBarred.add(id);
      }
    }
    return new FoundIds(own, ownBarred, givenUp, returnDates);
  }
}
