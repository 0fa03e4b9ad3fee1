package org.tallyway.log.refs;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.query.FoundIds;
import org.tallyway.log.query.Questions;
import org.tallyway.log.ref.Chain;
import org.tallyway.log.ref.Excess;
import org.tallyway.log.ref.Family;
import org.tallyway.log.ref.Link;
import org.tallyway.log.ref.Named;
import org.tallyway.log.ref.Past;
import org.tallyway.log.ref.Reservations;
import org.tallyway.log.ref.ReservedPart;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.payment.SlotId;

/**
 * One search for all decisions that are linked to some others, in any lane: up by the ids that they
 * name, and down by their reservations. One step at a time changes it.
 */
final class Relatives {
  private final Questions questions;
  private final Map<String, Payout> payouts = new HashMap<>();

  /** By each id that leads to them, which may be another Unicode form of their own. */
  private final Map<String, Named.Logged> opened = new HashMap<>();

  private final Set<String> asked = new HashSet<>();
  private final Set<String> unread = new HashSet<>();
  private final Set<String> nearLoss = new HashSet<>();
  private final Map<String, List<ReservedPart>> reserved = new HashMap<>();
  private final Map<String, Set<String>> neighbours = new HashMap<>();
  private final Chain chain = new Chain(id -> named(id).map(Named.Logged::decision));

  private Relatives(Questions questions) {
    this.questions = questions;
  }

  /** It fails as {@link Questions} does. */
  static CompletableFuture<Relatives> of(Questions questions, List<String> ids) {
    var search = new Relatives(questions);
    return search.find(ids.stream()).thenApply(_ -> search.linked());
  }

  /**
   * All that are linked to one of the first ids, with itself. Empty unless each one's outcome is
   * known.
   */
  Optional<Set<String>> around(String id) {
    return Optional.of(linkedTo(id))
        .filter(all -> all.stream().map(payouts::get).allMatch(this::isKnown));
  }

  private Set<String> linkedTo(String id) {
    Set<String> ids = new TreeSet<>(Set.of(id));
    var next = new ArrayDeque<>(ids);
    while (!next.isEmpty()) {
      neighbours.getOrDefault(next.remove(), Set.of()).stream().filter(ids::add).forEach(next::add);
    }
    return ids;
  }

  /**
   * By lane, what is wrong with each of these that was executed. It fails as {@link Questions}
   * does.
   *
   * @param anyOlder whether a refund may show only in their events, as an older release left it
   */
  CompletableFuture<Map<Integer, List<ListingDesk.Finding>>> findings(
      Set<String> ids, boolean anyOlder) {
    List<Named.Logged> members = ids.stream().flatMap(id -> named(id).stream()).toList();
    Map<Integer, List<ListingDesk.Finding>> first = findings(members, Map.of());
    if (!anyOlder
        && !new Family(members, this::named, this::partsOf, _ -> Past.NONE)
            .mayHaveTakenBackADouble()
        && first.values().stream().flatMap(List::stream).noneMatch(each -> each.excess().isAny())) {
      return CompletableFuture.completedFuture(first);
    }
    return ListingDesk.pasts(questions, members.stream().map(this::payoutOf).toList())
        .thenApply(pasts -> findings(members, pasts));
  }

  private Map<Integer, List<ListingDesk.Finding>> findings(
      List<Named.Logged> members, Map<SlotId, Past> pasts) {
    Function<String, Past> past =
        id -> pasts.getOrDefault(new SlotId(payoutOf(id).lane(), payoutOf(id).slot()), Past.NONE);
    var family = new Family(members, this::named, this::partsOf, past);
    Map<Integer, List<ListingDesk.Finding>> byLane = new TreeMap<>();
    for (Named.Logged member : members) {
      if (member.outcome().isCarriedOut()) {
        Excess excess = family.excessOf(member);
        boolean mayBeHidden = !excess.isAny() && hasLostRelative(member);
        long changedAtMs =
            Stream.concat(chain.sourcesOf(member.decision()).stream(), excess.paidToo().stream())
                .map(past)
                .mapToLong(Past::changedAtMs)
                .reduce(0, Math::max);
        if (!mayBeHidden) {
          byLane
              .computeIfAbsent(payoutOf(member).lane(), _ -> new ArrayList<>())
              .add(new ListingDesk.Finding(payoutOf(member).slot(), excess, changedAtMs));
        }
      }
      for (Payout lost : lostTakersOfWhatCameBack(member)) {
        long changedAtMs = past.apply(member.decision().id()).changedAtMs();
        byLane
            .computeIfAbsent(lost.lane(), _ -> new ArrayList<>())
            .add(new ListingDesk.Finding(lost.slot(), Excess.UNKNOWN, changedAtMs));
      }
    }
    return byLane;
  }

  /** Nothing says what they took, so a person must see whether that still fits. */
  private List<Payout> lostTakersOfWhatCameBack(Named.Logged source) {
    if (source.outcome().isCarriedOut() && source.returnedMinor() == 0) {
      return List.of();
    }
    return partsOf(source.decision().id()).stream()
        .filter(part -> named(part.id()).isEmpty())
        .flatMap(part -> Stream.ofNullable(payouts.get(part.id())))
        .filter(taker -> taker.receipt().isEmpty() && taker.outcome().isCarriedOut())
        .toList();
  }

  /** A lost entry may hide an excess, so finding none must then end no listing. */
  private boolean hasLostRelative(Named.Logged member) {
    return nearLoss.contains(member.decision().id());
  }

  /** The log's own payments that name another, and may still lie in a bank's file. */
  List<Payout> followersAtBank() {
    return new TreeMap<>(payouts)
        .values().stream()
            .filter(Payout::asked)
            .filter(
                each ->
                    each.outcome() == PaymentOutcome.AT_BANK
                        || each.outcome() == PaymentOutcome.IN_DOUBT)
            .filter(
                each ->
                    each.decision()
                        .filter(its -> its.kind().paysWorker() && its.follows())
                        .isPresent())
            .distinct()
            .toList();
  }

  /** The parts that those of these which were executed lack, as after they had once failed. */
  List<Reserving.Need> unreserved(Set<String> ids) {
    List<Reserving.Need> needs = new ArrayList<>();
    for (Named.Logged member : executed(ids)) {
      Decision taker = member.decision();
      for (String id : chain.sourcesOf(taker)) {
        Decision source = named(id).orElseThrow().decision();
        long taken = chain.takenBy(taker, Link.REF, source);
        if (payoutOf(id).hasWholeReceipt()
            && partsOf(source.id()).stream()
                .noneMatch(part -> part.id().equals(taker.id()) && part.minor() >= taken)) {
          needs.add(
              new Reserving.Need(new ReservedPart(taker.id(), taken), Link.REF, payoutOf(id)));
        }
      }
    }
    return needs;
  }

  private CompletableFuture<?> find(Stream<String> ids) {
    List<String> fresh = ids.filter(asked::add).toList();
    if (fresh.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    return questions
        .search()
        .inAnyForm(fresh)
        .thenCompose(
            found -> {
              found.payouts().values().stream()
                  .filter(found::isUnreadForNow)
                  .forEach(each -> unread.add(each.id()));
              List<Payout> more = keep(found);
              return LostRefs.reservations(questions, more, Link.REF)
                  .thenCombine(
                      LostRefs.reservations(questions, more, Link.REPLACES),
                      (takers, successors) -> {
                        takers.forEach((id, its) -> reserved.put(id, its.parts()));
                        more.forEach(each -> open(each, List.of(takers, successors)));
                        found
                            .payouts()
                            .forEach(
                                (id, its) ->
                                    named(its.id()).ifPresent(member -> opened.put(id, member)));
                        Stream<String> above =
                            more.stream()
                                .flatMap(each -> named(each.id()).stream())
                                .flatMap(member -> member.decision().namedIds().stream());
                        return Stream.concat(
                            above,
                            Stream.concat(takers.values().stream(), successors.values().stream())
                                .flatMap(each -> each.parts().stream())
                                .map(ReservedPart::id));
                      })
                  .thenCompose(this::find);
            });
  }

  /** Gives those that are new, and that the log can open or has written off. */
  private List<Payout> keep(FoundIds found) {
    List<Payout> more = new ArrayList<>();
    new TreeMap<>(found.payouts())
        .forEach(
            (id, payout) -> {
              if (payouts.putIfAbsent(payout.id(), payout) == null
                  && (payout.hasWholeReceipt() || found.isLost(id))) {
                more.add(payout);
              }
              payouts.put(id, payoutOf(payout.id()));
            });
    return more;
  }

  /** A lost decision is known by the outline that its reservations have kept, if they have. */
  private void open(Payout payout, List<Map<String, Reservations>> kinds) {
    payout
        .decision()
        .or(
            () ->
                kinds.stream()
                    .flatMap(
                        kind ->
                            kind.getOrDefault(payout.id(), Reservations.NONE).outline().stream())
                    .findFirst())
        .map(its -> new Named.Logged(its, payout.outcome(), payout.remarks().returnedMinor()))
        .ifPresent(member -> opened.put(payout.id(), member));
  }

  private Relatives linked() {
    for (Named.Logged member : opened.values()) {
      String own = member.decision().id();
      for (String id : member.decision().namedIds()) {
        if (payouts.containsKey(id)) {
          String other = payoutOf(id).id();
          neighbours.computeIfAbsent(own, _ -> new HashSet<>()).add(other);
          neighbours.computeIfAbsent(other, _ -> new HashSet<>()).add(own);
        }
      }
    }
    // A taker that cannot be opened shows only here.
    reserved.forEach(
        (id, parts) ->
            parts.stream()
                .map(ReservedPart::id)
                .filter(taker -> payouts.containsKey(taker) && !opened.containsKey(taker))
                .forEach(neighbours.computeIfAbsent(id, _ -> new HashSet<>())::add));
    neighbours.forEach(
        (id, others) -> {
          if (!nearLoss.contains(id)
              && others.stream().anyMatch(other -> payoutOf(other).receipt().isEmpty())) {
            nearLoss.addAll(linkedTo(id));
          }
        });
    return this;
  }

  private boolean isKnown(@Nullable Payout payout) {
    return payout != null
        && payout.outcome() != PaymentOutcome.UNKNOWN
        && !unread.contains(payout.id());
  }

  private List<Named.Logged> executed(Set<String> ids) {
    return ids.stream()
        .flatMap(id -> named(id).stream())
        .filter(member -> member.outcome().isCarriedOut())
        .toList();
  }

  private Optional<Named.Logged> named(String id) {
    return Optional.ofNullable(opened.get(id));
  }

  private Payout payoutOf(Named.Logged member) {
    return payoutOf(member.decision().id());
  }

  private Payout payoutOf(String id) {
    return Objects.requireNonNull(payouts.get(id));
  }

  private List<ReservedPart> partsOf(String id) {
    return reserved.getOrDefault(id, List.of());
  }
}
