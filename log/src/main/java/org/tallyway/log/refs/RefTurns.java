package org.tallyway.log.refs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.query.FoundIds;
import org.tallyway.log.query.Questions;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.log.ref.TurnOrder;
import org.tallyway.log.ref.TurnOrder.Turn;
import org.tallyway.log.state.Banks;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.IdForms;

/**
 * Keeps the turns of payouts that were logged before a decision whose money they take. They can
 * reserve nothing yet, so they are listed under its id, and reserve before whoever names it later.
 * The list is in the id's founding lane, which stays the same however many lanes are added. Any
 * thread may ask, and no future fails.
 */
record RefTurns(Questions questions, Operator operator) {
  /**
   * What came of giving some ids' waiting payouts their turns.
   *
   * @param unheard the ids for which an earlier payout may still lack its part
   * @param awaited those that have waiting payouts, and are not logged yet
   */
  record Served(Set<String> unheard, Set<String> awaited) {}

  /** A payout in the list of the id that it waits for. */
  private record Waiting(String named, Turn turn, String id) {}

  private record Order(String named, int lane, TurnOrder order) {}

  /** The ids that are free, and whose decisions would be among this one's sources. */
  static List<String> absentAbove(Decision follower, FoundIds found) {
    return found.chain().above(follower).stream().filter(found::lacks).toList();
  }

  /** Lists logged payouts under the ids that they wait for, and says whether all are listed. */
  CompletableFuture<Boolean> keep(List<Decision> payouts, FoundIds found) {
    Map<String, List<Turn>> byNamed = new LinkedHashMap<>();
    for (Decision payout : payouts) {
      for (String named : found.isVain(payout) ? List.<String>of() : absentAbove(payout, found)) {
        Optional<BankKey> key = keyOf(payout.bank());
        if (key.isEmpty()) {
          return completedFuture(false);
        }
        byNamed
            .computeIfAbsent(IdForms.composed(named), _ -> new ArrayList<>())
            .add(Turn.of(payout, key.get()));
      }
    }
    return change(
        byNamed.entrySet().stream()
            .map(own -> order(own.getKey(), own.getValue(), List.of()))
            .toList());
  }

  /**
   * Has the payouts that wait for these ids reserve, in the order in which they came.
   *
   * @param reserve judges logged payouts, and reserves for them even if they must wait
   */
  CompletableFuture<Served> serve(
      Collection<String> ids,
      Function<List<Decision>, CompletableFuture<RefLookUp.Verdicts>> reserve) {
    List<List<Order>> calls =
        inCalls(ids.stream().map(named -> order(named, List.of(), List.of())).toList());
    return Questions.all(calls.stream().map(this::read).toList())
        .thenCompose(
            answers -> {
              Set<String> unheard = new HashSet<>();
              List<Waiting> waiting = new ArrayList<>();
              for (int i = 0; i < calls.size(); i++) {
                List<Order> call = calls.get(i);
                answers
                    .get(i)
                    .ifPresentOrElse(
                        waiting::addAll, () -> call.forEach(each -> unheard.add(each.named())));
              }
              return waiting.isEmpty()
                  ? completedFuture(new Served(unheard, Set.of()))
                  : serve(waiting, unheard, reserve);
            });
  }

  private CompletableFuture<Served> serve(
      List<Waiting> waiting,
      Set<String> unheard,
      Function<List<Decision>, CompletableFuture<RefLookUp.Verdicts>> reserve) {
    List<String> ids = waiting.stream().map(Waiting::id).distinct().toList();
    return questions
        .search()
        .inAnyForm(ids)
        .thenCompose(
            found -> {
              List<Payout> logged =
                  ids.stream().flatMap(id -> Stream.ofNullable(found.payouts().get(id))).toList();
              if (logged.stream().anyMatch(found::isUnreadForNow)) {
                throw Questions.noLeader();
              }
              List<Decision> payouts =
                  logged.stream().flatMap(each -> each.decision().stream()).toList();
              return reserve
                  .apply(payouts)
                  .thenCompose(verdicts -> settle(waiting, payouts, verdicts, unheard));
            })
        .exceptionally(
            _ -> {
              waiting.forEach(each -> unheard.add(each.named()));
              return new Served(unheard, Set.of());
            });
  }

  /** Ends the turn of each that has had its answer. */
  private CompletableFuture<Served> settle(
      List<Waiting> waiting,
      List<Decision> payouts,
      RefLookUp.Verdicts verdicts,
      Set<String> unheard) {
    FoundIds found = verdicts.found().orElseThrow(Questions::noLeader);
    Map<String, Integer> places =
        IntStream.range(0, payouts.size())
            .boxed()
            .collect(Collectors.toMap(i -> payouts.get(i).id(), i -> i, (first, _) -> first));
    Set<String> awaited = new HashSet<>();
    Map<String, List<Turn>> over = new LinkedHashMap<>();
    for (Waiting each : waiting) {
      Integer place = places.get(each.id());
      RefVerdict verdict = place == null ? new RefVerdict.Go() : verdicts.each().get(place);
      if (place != null
          && absentAbove(payouts.get(place), found).stream()
              .map(IdForms::composed)
              .anyMatch(IdForms.composed(each.named())::equals)) {
        awaited.add(each.named());
      } else if (!verdict.isUndecided()) {
        over.computeIfAbsent(each.named(), _ -> new ArrayList<>()).add(each.turn());
      } else if (!verdict.equals(Reserving.CONTESTED)) {
        unheard.add(each.named());
      }
    }
    // A turn that is not dropped now only has its payout judged once more.
    return change(
            over.entrySet().stream()
                .map(own -> order(own.getKey(), List.of(), own.getValue()))
                .toList())
        .thenApply(_ -> new Served(unheard, awaited));
  }

  private CompletableFuture<Optional<List<Waiting>>> read(List<Order> call) {
    return questions
        .ask(call.getFirst().lane(), TurnDesk.READ, out -> out.list(ordersIn(call)))
        .thenApply(
            reply -> {
              List<List<Turn>> lists = TurnDesk.listsIn(reply);
              List<Waiting> all = new ArrayList<>();
              for (int i = 0; i < call.size(); i++) {
                for (Turn turn : lists.get(i)) {
                  BankKey key = keyOf(turn.bank()).orElseThrow(Questions::noLeader);
                  all.add(new Waiting(call.get(i).named(), turn, turn.id(key)));
                }
              }
              return all;
            })
        .handle((all, _) -> Optional.ofNullable(all));
  }

  private CompletableFuture<Boolean> change(List<Order> orders) {
    return Questions.all(
            inCalls(orders).stream()
                .map(
                    call ->
                        questions.ask(
                            call.getFirst().lane(),
                            TurnDesk.CHANGE,
                            out -> out.list(ordersIn(call))))
                .toList())
        .handle((_, failure) -> failure == null);
  }

  private Order order(String named, List<Turn> added, List<Turn> dropped) {
    Hash hash = Decision.hashOfId(IdForms.composed(named));
    return new Order(
        named,
        operator.genesis().laneOf(hash),
        new TurnOrder(TurnOrder.keyOf(hash), added, dropped));
  }

  private static List<List<Order>> inCalls(List<Order> orders) {
    return orders.stream()
        .collect(Collectors.groupingBy(Order::lane, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(own -> own.stream().gather(Gatherers.windowFixed(ReservationDesk.ORDERS_IN_CALL)))
        .toList();
  }

  private static List<TurnOrder> ordersIn(List<Order> call) {
    return call.stream().map(Order::order).toList();
  }

  /** What is encrypted under a key that no amendment bears out, no other node might read. */
  private Optional<BankKey> keyOf(String bank) {
    Banks banks = operator.banksNow();
    return banks.key(bank).filter(_ -> banks.turnOf(bank) > 0);
  }
}
