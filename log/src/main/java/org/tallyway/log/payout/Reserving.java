package org.tallyway.log.payout;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.ref.Link;
import org.tallyway.log.ref.RefRule;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.log.ref.ReservationOrder;
import org.tallyway.log.ref.ReservedPart;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.spend.OutcomeRule;

/**
 * One attempt to reserve what some decisions need, in the lanes of those that they name. Where too
 * little is left, it first frees what can never be used: the parts of decisions that ended unpaid,
 * and of ids that are barred. No step is ever undone, so a crash between two loses nothing. Its
 * futures never fail.
 */
final class Reserving {
  /** An id that is still not logged after this long is barred, if another needs its part. */
  private static final Duration TIME_TO_LOG = Duration.ofSeconds(5);

  /** The others wait for a later attempt. */
  private static final int SEARCHES_AT_ONCE = 64;

  private static final RefVerdict UNHEARD =
      new RefVerdict.Wait(
          "What is left of the decision that it names could not be learned. See `tallyway status`.",
          RefVerdict.Cause.UNHEARD);
  static final RefVerdict.Wait CONTESTED =
      new RefVerdict.Wait(
          "Another decision that names the same one is being logged.", RefVerdict.Cause.CONTESTED);

  /** A decision, and one that it names and that the log can open. */
  record Need(Decision follower, Link link, Payout named) {}

  private record Key(int lane, long slot, Link link) {
    static Key of(Payout named, Link link) {
      return new Key(named.lane(), named.slot(), link);
    }
  }

  /** What this attempt wants and knows of one named decision. One step at a time changes it. */
  private static final class Source {
    final Key key;
    final Decision named;
    final Hash secret;
    final long limit;
    final List<ReservedPart> wanted = new ArrayList<>();
    final List<ReservedPart> lowered = new ArrayList<>();
    Optional<List<ReservedPart>> earlier = Optional.empty();
    boolean needsSearch;

    /** Empty unless the lane answered the last order. */
    Optional<List<ReservedPart>> held = Optional.empty();

    long utcMs;

    Source(Payout payout, Link link) {
      Receipt receipt = Receipt.parse(payout.receipt());
      key = Key.of(payout, link);
      named = receipt.open();
      secret = receipt.body().key();
      limit = link.limitOf(named, payout.remarks().returnedMinor());
    }

    ReservationOrder order() {
      return new ReservationOrder(key.slot(), key.link(), secret, limit, earlier, lowered, wanted);
    }

    boolean covers(ReservedPart want) {
      return held.filter(all -> ReservedPart.sum(all) <= limit).stream()
          .flatMap(List::stream)
          .anyMatch(each -> each.id().equals(want.id()) && each.minor() >= want.minor());
    }

    /** Those that stand in the way of what is wanted. */
    List<ReservedPart> rivals() {
      return wanted.stream().allMatch(this::covers) ? List.of() : held.orElse(List.of());
    }

    boolean isStale(ReservedPart one) {
      return Math.abs(utcMs - one.utcMs()) >= TIME_TO_LOG.toMillis()
          && wanted.stream().noneMatch(want -> want.id().equals(one.id()));
    }
  }

  private final Questions questions;
  private final Map<Key, Source> sources = new LinkedHashMap<>();
  private Optional<FoundIds> rivals = Optional.empty();

  private Reserving(Questions questions) {
    this.questions = questions;
  }

  /** A verdict for each, in order. One that takes nothing may go. */
  static CompletableFuture<List<RefVerdict>> reserve(Questions questions, List<Need> needs) {
    var attempt = new Reserving(questions);
    List<Supplier<RefVerdict>> verdicts = needs.stream().map(attempt::add).toList();
    List<Source> asked =
        attempt.sources.values().stream().filter(source -> !source.wanted.isEmpty()).toList();
    return attempt
        .order(asked)
        .thenCompose(_ -> attempt.searchEarlier(asked))
        .thenCompose(_ -> attempt.freeUnused(asked))
        .thenApply(_ -> verdicts.stream().map(Supplier::get).toList());
  }

  /** The ids that hold a part of a decision that the log can open, if its lane answers. */
  static CompletableFuture<Optional<List<String>>> holders(
      Questions questions, Payout named, Link link) {
    var source = new Source(named, link);
    var attempt = new Reserving(questions);
    return attempt
        .order(List.of(source))
        .thenCompose(_ -> attempt.searchEarlier(List.of(source)))
        .thenApply(_ -> source.held.map(all -> all.stream().map(ReservedPart::id).toList()));
  }

  private Supplier<RefVerdict> add(Need need) {
    Source source =
        sources.computeIfAbsent(
            Key.of(need.named(), need.link()), _ -> new Source(need.named(), need.link()));
    var want =
        new ReservedPart(need.follower().id(), need.link().takenBy(need.follower(), source.named));
    if (want.minor() == 0) {
      return RefVerdict.Go::new;
    }
    source.wanted.add(want);
    return () -> verdict(source, want);
  }

  private CompletableFuture<?> order(List<Source> some) {
    Map<Integer, List<Source>> byLane =
        some.stream()
            .collect(
                Collectors.groupingBy(
                    source -> source.key.lane(), TreeMap::new, Collectors.toList()));
    return Questions.all(
        byLane.values().stream()
            .flatMap(
                own -> own.stream().gather(Gatherers.windowFixed(ReservationDesk.ORDERS_IN_CALL)))
            .map(own -> order(own.getFirst().key.lane(), own))
            .toList());
  }

  private CompletableFuture<Boolean> order(int lane, List<Source> own) {
    own.forEach(source -> source.held = Optional.empty());
    return questions
        .ask(
            lane,
            ReservationDesk.RESERVE,
            out -> out.list(own.stream().map(Source::order).toList()))
        .thenApply(ReservationDesk.Standing::read)
        .thenAccept(
            standing -> {
              for (int i = 0; i < own.size(); i++) {
                own.get(i).held = standing.each().get(i);
                own.get(i).needsSearch = standing.each().get(i).isEmpty();
                own.get(i).utcMs = standing.utcMs();
              }
            })
        .handle((_, failure) -> failure == null);
  }

  private CompletableFuture<?> searchEarlier(List<Source> asked) {
    var search = new EarlierFollowers(questions, questions.search().working());
    List<Source> old =
        asked.stream().filter(source -> source.needsSearch).limit(SEARCHES_AT_ONCE).toList();
    return Questions.all(
            old.stream()
                .map(
                    source ->
                        search
                            .of(source.named)
                            .handle((found, _) -> source.earlier = Optional.ofNullable(found)))
                .toList())
        .thenCompose(
            _ -> order(old.stream().filter(source -> source.earlier.isPresent()).toList()));
  }

  private CompletableFuture<?> freeUnused(List<Source> asked) {
    List<String> ids =
        asked.stream().flatMap(source -> source.rivals().stream()).map(ReservedPart::id).toList();
    return questions
        .search()
        .exactly(ids)
        .thenCompose(found -> barStale(asked, found))
        .handle((found, _) -> rivals = Optional.ofNullable(found))
        .thenCompose(
            found -> {
              found.ifPresent(known -> asked.forEach(source -> lower(source, known)));
              return order(asked.stream().filter(source -> !source.lowered.isEmpty()).toList());
            });
  }

  /** Gives as barred only the ids whose bars are known to last. */
  private CompletableFuture<FoundIds> barStale(List<Source> asked, FoundIds found) {
    List<String> ids =
        asked.stream()
            .flatMap(
                source ->
                    source.rivals().stream()
                        .filter(
                            each ->
                                found.barred().contains(each.id())
                                    || (found.lacks(each.id()) && source.isStale(each))))
            .map(ReservedPart::id)
            .toList();
    return questions.search().orBar(ids).thenApply(new FoundIds(found.payouts(), Set.of())::and);
  }

  private static void lower(Source source, FoundIds found) {
    for (ReservedPart rival : source.rivals()) {
      Payout logged = found.payouts().get(rival.id());
      long most = rival.minor();
      if (found.barred().contains(rival.id())
          || (logged != null && isSpentUnpaid(source, rival, logged))) {
        most = 0;
      } else if (logged != null) {
        // Another decision may have won the id.
        most =
            logged.decision().map(it -> source.key.link().takenBy(it, source.named)).orElse(most);
      }
      if (most < rival.minor()) {
        source.lowered.add(new ReservedPart(rival.id(), most));
      }
    }
  }

  /**
   * A successor that fails keeps its place, and is replaced in its turn. An id that is logged in
   * another Unicode form can get no slot.
   */
  private static boolean isSpentUnpaid(Source source, ReservedPart rival, Payout logged) {
    return !logged.id().equals(rival.id())
        || (source.key.link() == Link.REF
            && OutcomeRule.hasEnded(logged.outcome())
            && !logged.outcome().isCarriedOut());
  }

  private RefVerdict verdict(Source source, ReservedPart want) {
    if (source.covers(want)) {
      return new RefVerdict.Go();
    } else if (source.held.isEmpty() || rivals.isEmpty()) {
      return UNHEARD;
    }
    Map<String, Payout> logged = rivals.get().payouts();
    List<ReservedPart> others =
        source.held.get().stream()
            .filter(each -> !each.id().equals(want.id()) && logged.containsKey(each.id()))
            .toList();
    if (source.key.link() == Link.REPLACES) {
      return others.isEmpty()
          ? CONTESTED
          : new RefVerdict.Never(
              DecisionResult.Refusal.ALREADY_REPLACED,
              "replaces names a payout that " + others.getFirst().id() + " has replaced",
              false);
    }
    List<ReservedPart> sure =
        others.stream()
            .filter(
                each -> requireNonNull(logged.get(each.id())).outcome() != PaymentOutcome.UNKNOWN)
            .toList();
    long left =
        sure.size() >= ReservationOrder.MAX_RESERVATIONS
            ? 0
            : Math.max(0, source.limit - ReservedPart.sum(sure));
    if (want.minor() > left) {
      return RefRule.overRef(left, true);
    }
    return sure.size() < others.size() ? UNHEARD : CONTESTED;
  }
}
