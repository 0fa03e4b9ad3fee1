package org.tallyway.log.refs;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.query.FoundIds;
import org.tallyway.log.query.Questions;
import org.tallyway.log.ref.Chain;
import org.tallyway.log.ref.Link;
import org.tallyway.log.ref.RefRule;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.log.ref.ReservationOrder;
import org.tallyway.log.ref.Reservations;
import org.tallyway.log.ref.ReservedPart;
import org.tallyway.log.ref.Standings;
import org.tallyway.log.ref.Standings.Progress;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.spend.OutcomeRule;

/**
 * One attempt to reserve what some decisions need, in the lanes of their sources. Where too little
 * is left, or a part that was freed may count again, it first brings the others' parts into line
 * with their outcomes. Each step can be taken again, so a crash between two loses nothing. Its
 * futures never fail, unless they say so.
 */
public final class Reserving {
  /** An id that is still not logged after this long is barred, if another needs its part. */
  private static final Duration TIME_TO_LOG = Duration.ofSeconds(5);

  /** The others wait for a later attempt. */
  private static final int SEARCHES_AT_ONCE = 64;

  static final RefVerdict UNHEARD =
      new RefVerdict.Wait(
          "What is left of the decision that it names could not be learned. See `tallyway status`.",
          RefVerdict.Cause.UNHEARD);
  public static final RefVerdict.Wait CONTESTED =
      new RefVerdict.Wait(
          "Another decision that names the same one is being logged.", RefVerdict.Cause.CONTESTED);

  private static final RefVerdict BEING_RELEASED =
      new RefVerdict.Wait(
          "The payment that ref names is held, and a release has yet to be executed.",
          RefVerdict.Cause.UNDER_WAY);

  private static final RefVerdict LATER_HOLD_IN_DOUBT =
      new RefVerdict.Wait(
          "A later hold on the payment that ref names is in doubt.", RefVerdict.Cause.UNDER_WAY);

  /** A decision's part of one of its sources, which the log can open. */
  record Need(ReservedPart part, Link link, Payout named) {}

  private record Key(int lane, long slot, Link link) {
    static Key of(Payout named, Link link) {
      return new Key(named.lane(), named.slot(), link);
    }
  }

  /** What this attempt wants and knows of one named decision. One step at a time changes it. */
  private static final class Source {
    final Key key;
    final Decision named;
    final ReservationOrder.Opened opened;
    final long limit;
    final List<ReservedPart> wanted = new ArrayList<>();
    final List<String> dropped = new ArrayList<>();
    final List<ReservedPart> corrected = new ArrayList<>();
    Optional<Reservations> earlier = Optional.empty();
    boolean needsSearch;
    boolean mayLackParts;
    boolean needsStaleParts;

    /** Whether what is contested stays so until a bank has answered, which can take days. */
    boolean waitsForABank;

    /** Empty unless the lane answered the last order. */
    Optional<List<ReservedPart>> held = Optional.empty();

    /** What was held when its rivals were last looked up. */
    Optional<List<ReservedPart>> heldAtLookUp = Optional.empty();

    long utcMs;

    Source(Payout payout, Link link) {
      Receipt receipt = Receipt.parse(payout.receipt());
      key = Key.of(payout, link);
      named = receipt.open();
      opened = ReservationOrder.Opened.of(receipt.body());
      limit = link.limitOf(named, payout.remarks().returnedMinor());
    }

    ReservationOrder order() {
      return new ReservationOrder(
          key.slot(), key.link(), Optional.of(opened), limit, earlier, dropped, corrected, wanted);
    }

    /** Whether it has its part whatever has become of the others. */
    boolean covers(ReservedPart want) {
      List<ReservedPart> all = held.orElse(List.of());
      return ReservedPart.sum(all) <= limit
          && (all.size() == 1 || !want.isHold())
          && all.stream()
              .anyMatch(each -> each.id().equals(want.id()) && each.minor() >= want.minor())
          && (want.minor() == 0 || all.stream().allMatch(each -> each.minor() > 0));
    }

    /** Those that may stand in the way of what is wanted. */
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

  /** Empty unless the lanes of all that were {@link #sought} have answered. */
  private Optional<FoundIds> rivals = Optional.empty();

  private Set<String> sought = Set.of();
  private final Set<String> withEngine = new HashSet<>();
  private Set<String> resting = Set.of();
  private Releases releases = Releases.NONE;
  private Chain chain = FoundIds.NONE.chain();

  /** Whether rivals that are out of reach count as executed, and so before what is wanted. */
  private boolean rivalsHaveLeft;

  /** Whether some rival takes its part through an entry that was written off. */
  private boolean chainIsCut;

  private Reserving(Questions questions) {
    this.questions = questions;
  }

  /**
   * A verdict for each, in order.
   *
   * @param clear is given the rivals that can never go, and would keep one of these waiting
   */
  static CompletableFuture<List<RefVerdict>> reserve(
      Questions questions, List<Need> needs, boolean rivalsHaveLeft, Consumer<List<Payout>> clear) {
    var attempt = new Reserving(questions);
    attempt.rivalsHaveLeft = rivalsHaveLeft;
    List<Supplier<RefVerdict>> verdicts = needs.stream().map(attempt::add).toList();
    List<Source> asked = List.copyOf(attempt.sources.values());
    return attempt
        .order(asked)
        .thenCompose(_ -> attempt.searchEarlier(asked))
        .thenCompose(_ -> attempt.correctRivals(asked))
        .thenCompose(_ -> attempt.takeStaleParts(asked))
        .thenCompose(_ -> attempt.clearMisfits(asked, clear))
        .thenApply(_ -> verdicts.stream().map(Supplier::get).toList());
  }

  /**
   * By their ids, the reservations of decisions that the log can open. It fails unless it has them
   * all.
   */
  static CompletableFuture<Map<String, Reservations>> parts(
      Questions questions, List<Payout> named, Link link) {
    var attempt = new Reserving(questions);
    List<Source> all = named.stream().map(each -> new Source(each, link)).toList();
    CompletableFuture<?> done = CompletableFuture.completedFuture(true);
    for (List<Source> some :
        all.stream().gather(Gatherers.windowFixed(SEARCHES_AT_ONCE)).toList()) {
      done =
          done.thenCompose(_ -> attempt.order(some)).thenCompose(_ -> attempt.searchEarlier(some));
    }
    return done.thenApply(
        _ ->
            all.stream()
                .collect(
                    Collectors.toMap(
                        source -> source.named.id(),
                        source ->
                            new Reservations(
                                source.held.orElseThrow(Questions::noLeader),
                                Optional.of(source.opened.outline()),
                                source.mayLackParts))));
  }

  /** Gives decisions that were executed their parts, whether or not those fit. */
  static CompletableFuture<?> restore(Questions questions, List<Need> needs) {
    var attempt = new Reserving(questions);
    for (Need need : needs) {
      Source source = attempt.sourceOf(need);
      source.corrected.add(need.part());
    }
    return attempt.order(List.copyOf(attempt.sources.values()));
  }

  private Supplier<RefVerdict> add(Need need) {
    Source source = sourceOf(need);
    ReservedPart want = need.part();
    source.wanted.add(want);
    return () -> {
      RefVerdict known = verdict(source, want);
      if (source.waitsForABank && known.equals(CONTESTED)) {
        return Standings.RIVAL_AT_BANK;
      }
      return known instanceof RefVerdict.Go && source.mayLackParts
          ? RefVerdict.Wait.BESIDE_LOSS
          : known;
    };
  }

  private Source sourceOf(Need need) {
    return sources.computeIfAbsent(
        Key.of(need.named(), need.link()), _ -> new Source(need.named(), need.link()));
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
                own.get(i).held = standing.each().get(i).map(Reservations::parts);
                own.get(i).mayLackParts =
                    standing.each().get(i).filter(Reservations::mayLackParts).isPresent();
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

  private CompletableFuture<?> correctRivals(List<Source> asked) {
    List<String> ids =
        asked.stream().flatMap(source -> source.rivals().stream()).map(ReservedPart::id).toList();
    sought = Set.copyOf(ids);
    asked.forEach(source -> source.heldAtLookUp = source.held);
    return questions
        .search()
        .exactly(ids)
        .thenCompose(found -> barStale(asked, found))
        .thenCompose(found -> withChains(ids, found))
        .thenCompose(this::withReceipts)
        .thenCompose(
            found ->
                RestingPayments.among(questions, found)
                    .thenAccept(all -> resting = all)
                    .thenApply(_ -> found))
        .thenCompose(found -> withReleases(asked, found))
        .handle((found, _) -> rivals = Optional.ofNullable(found))
        .thenCompose(
            found -> {
              found.ifPresent(known -> asked.forEach(source -> correct(source, known)));
              return order(
                  asked.stream()
                      .filter(source -> !source.dropped.isEmpty() || !source.corrected.isEmpty())
                      .toList());
            });
  }

  /** A bar is for ever, so it comes only once all else has left a decision waiting. */
  private CompletableFuture<?> takeStaleParts(List<Source> asked) {
    for (Source source : asked) {
      source.dropped.clear();
      source.corrected.clear();
      source.needsStaleParts =
          source.rivals().stream()
                  .anyMatch(
                      each ->
                          rivals.filter(found -> found.lacks(each.id())).isPresent()
                              && source.isStale(each))
              && isContested(source);
    }
    return asked.stream().anyMatch(source -> source.needsStaleParts)
        ? correctRivals(asked)
        : CompletableFuture.completedFuture(true);
  }

  private boolean isContested(Source source) {
    return source.wanted.stream().anyMatch(want -> verdict(source, want).equals(CONTESTED));
  }

  private CompletableFuture<FoundIds> withChains(List<String> ids, FoundIds found) {
    List<Decision> logged =
        ids.stream().map(found.chain().known()).flatMap(Optional::stream).toList();
    return found
        .andAll(
            questions.search(), all -> logged.stream().map(all.chain()::above).flatMap(Set::stream))
        .thenAccept(
            all -> {
              // One that cannot be read would seem to break a chain. A lost one may only end it.
              chainIsCut =
                  logged.stream()
                      .map(all.chain()::above)
                      .flatMap(Set::stream)
                      .anyMatch(all::isLost);
              if (chainIsCut || all.payouts().values().stream().anyMatch(all::isUnreadForNow)) {
                throw Questions.noLeader();
              }
              chain = all.chain();
            })
        .thenApply(_ -> found);
  }

  /** Learns which of the unsent rivals the engine could present at any time. */
  private CompletableFuture<FoundIds> withReceipts(FoundIds found) {
    List<Payout> unsent =
        found.payouts().values().stream()
            .filter(each -> !each.asked() && each.outcome() == PaymentOutcome.NOT_SENT)
            .toList();
    unsent.forEach(each -> withEngine.add(each.id()));
    return FirstReceipts.ungiven(questions, unsent)
        .thenAccept(ids -> ids.forEach(withEngine::remove))
        .thenApply(_ -> found);
  }

  private CompletableFuture<FoundIds> withReleases(List<Source> asked, FoundIds found) {
    List<Payout> holds =
        asked.stream()
            .filter(source -> source.wanted.stream().anyMatch(ReservedPart::isHold))
            .flatMap(
                source ->
                    source.rivals().stream()
                        .filter(
                            rival ->
                                isHold(source, rival)
                                    || (rival.isHold() && found.isLost(rival.id()))))
            .flatMap(rival -> Stream.ofNullable(found.payouts().get(rival.id())))
            .toList();
    return Releases.of(questions, holds).thenAccept(all -> releases = all).thenApply(_ -> found);
  }

  private boolean isHold(Source source, ReservedPart rival) {
    return chain
        .known()
        .apply(rival.id())
        .filter(logged -> logged.kind() == Kind.HOLD && logged.id().equals(rival.id()))
        .filter(hold -> Link.REF.binds(hold, source.named))
        .isPresent();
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
                                    || (source.needsStaleParts
                                        && found.lacks(each.id())
                                        && source.isStale(each))))
            .map(ReservedPart::id)
            .toList();
    return questions.search().orBar(ids).thenApply(found.withoutBars()::and);
  }

  /** An id that is logged in another Unicode form can get no slot. */
  private void correct(Source source, FoundIds found) {
    List<ReservedPart> all = source.rivals();
    boolean isFull = all.size() >= ReservationOrder.MAX_RESERVATIONS;
    for (ReservedPart rival : all) {
      Payout logged = found.payouts().get(rival.id());
      if (logged == null
          ? found.barred().contains(rival.id())
          : !logged.id().equals(rival.id())
              || isStranger(source, rival)
              || (isFull && isFreed(source, logged))) {
        source.dropped.add(rival.id());
      } else if (logged != null && logged.outcome() != PaymentOutcome.UNKNOWN) {
        long most = isFreed(source, logged) ? 0 : takenBy(source, rival);
        if (most < rival.minor() || (most > rival.minor() && logged.outcome().isCarriedOut())) {
          source.corrected.add(new ReservedPart(rival.id(), most));
        }
      }
    }
  }

  /** Whether a decision that takes nothing of this source has won the id. */
  private boolean isStranger(Source source, ReservedPart rival) {
    return chain
        .known()
        .apply(rival.id())
        .filter(logged -> !chain.leadsTo(logged, source.key.link(), source.named))
        .isPresent();
  }

  private long takenBy(Source source, ReservedPart rival) {
    return chain
        .known()
        .apply(rival.id())
        .map(logged -> chain.takenBy(logged, source.key.link(), source.named))
        .orElse(rival.minor());
  }

  /** A successor that fails keeps its place, and is replaced in its turn. */
  private static boolean isFreed(Source source, Payout logged) {
    return source.key.link() == Link.REF
        && OutcomeRule.hasEnded(logged.outcome())
        && !logged.outcome().isCarriedOut();
  }

  static RefVerdict alreadyReplacedBy(String id) {
    return new RefVerdict.Never(
        DecisionResult.Refusal.ALREADY_REPLACED,
        "replaces names a payout that " + id + " has replaced",
        false);
  }

  private RefVerdict verdict(Source source, ReservedPart want) {
    if (source.covers(want)) {
      return new RefVerdict.Go();
    } else if (source.held.isEmpty() || rivals.isEmpty()) {
      return chainIsCut && source.held.isPresent() ? RefVerdict.Wait.BESIDE_LOSS : UNHEARD;
    }
    Map<String, Payout> logged = rivals.get().payouts();
    List<ReservedPart> held = source.held.get();
    List<ReservedPart> others =
        held.stream()
            .filter(each -> !each.id().equals(want.id()) && logged.containsKey(each.id()))
            .toList();
    if (source.key.link() == Link.REPLACES) {
      return others.isEmpty() ? CONTESTED : alreadyReplacedBy(others.getFirst().id());
    }
    List<Standings.Part> parts =
        held.stream()
            .map(
                each ->
                    each.id().equals(want.id())
                        ? standing(source, each, logged)
                        : asRival(source, each, logged))
            .toList();
    boolean hasNoPlace =
        parts.stream().noneMatch(part -> part.id().equals(want.id()))
            && parts.stream().filter(part -> part.doubt().isEmpty()).count()
                >= ReservationOrder.MAX_RESERVATIONS;
    if (hasNoPlace) {
      return RefRule.overRef(0, true);
    }
    if (!want.isHold()) {
      Standings standings = standings(source, parts, logged);
      return rivalsHaveLeft
          ? standings.judgeLast(want, CONTESTED)
          : standings.judge(want, CONTESTED);
    }
    Standings holds = amongHolds(source, want, logged);
    var wanted = new ReservedPart(want.id(), want.heldMinor());
    Payout own = logged.get(want.id());
    return own != null && own.asked() && own.outcome() == PaymentOutcome.IN_DOUBT
        ? holds.judgeInTurn(wanted, CONTESTED)
        : holds.judge(wanted, CONTESTED);
  }

  private static Standings standings(
      Source source, List<Standings.Part> parts, Map<String, Payout> logged) {
    Set<String> atBanks = new HashSet<>();
    Set<String> inDoubt = new HashSet<>();
    for (ReservedPart part : source.rivals()) {
      Payout rival = logged.get(part.id());
      if (rival == null || !rival.asked()) {
        // An engine that has the receipt can present it again, whatever becomes of this attempt.
        continue;
      }
      if (rival.outcome() == PaymentOutcome.IN_DOUBT) {
        inDoubt.add(rival.id());
      } else if (rival.outcome() == PaymentOutcome.AT_BANK && canBeAskedBack(rival)) {
        atBanks.add(rival.id());
      }
    }
    return new Standings(source.limit, parts, atBanks, inDoubt);
  }

  /** By {@link FollowerRecall}. */
  private static boolean canBeAskedBack(Payout payout) {
    return payout.decision().filter(its -> its.kind().paysWorker()).isPresent();
  }

  /** A payment's holds share it among themselves, as its claw-backs do. */
  private Standings amongHolds(Source source, ReservedPart want, Map<String, Payout> logged) {
    List<Standings.Part> parts = new ArrayList<>();
    boolean isLater = false;
    for (ReservedPart place : source.rivals()) {
      isLater |= place.id().equals(want.id());
      Standings.Part stands = standing(source, place, logged);
      Payout payout = logged.get(place.id());
      if (place.id().equals(want.id()) || (payout == null && place.isHold())) {
        parts.add(
            new Standings.Part(place.id(), place.heldMinor(), stands.progress(), stands.doubt()));
      } else if (payout != null
          && (isHold(source, place) || (payout.receipt().isEmpty() && place.isHold()))
          && !isFreed(source, payout)) {
        Decision hold = payout.decision().orElseGet(() -> LostRefs.holdOf(place, source.named));
        Releases.Kept kept = releases.keptBy(hold, payout, source::isStale);
        long leaving = kept.leavingMinor();
        // A rollback casts doubt even on a hold that was waiting for this one.
        Optional<RefVerdict> doubt =
            isLater && payout.outcome() == PaymentOutcome.IN_DOUBT
                ? Optional.of(LATER_HOLD_IN_DOUBT)
                : stands.doubt();
        long unsure = kept.unsureMinor();
        parts.add(
            new Standings.Part(
                place.id(), kept.minor() - leaving - unsure, stands.progress(), doubt));
        if (unsure > 0) {
          parts.add(
              new Standings.Part(
                  place.id(), unsure, stands.progress(), Optional.of(RefVerdict.Wait.BESIDE_LOSS)));
        }
        if (leaving > 0) {
          parts.add(
              new Standings.Part(
                  place.id(), leaving, stands.progress(), Optional.of(BEING_RELEASED)));
        }
      }
    }
    return new Standings(source.limit, parts);
  }

  /** A {@code pay} that does not fit gives up its part once it rests. */
  private CompletableFuture<?> clearMisfits(List<Source> asked, Consumer<List<Payout>> clear) {
    for (Source source : asked) {
      source.dropped.clear();
      source.corrected.clear();
      List<Payout> toClear = new ArrayList<>();
      for (Payout misfit : misfitsInTheWay(source)) {
        if (resting.contains(misfit.id())) {
          source.corrected.add(new ReservedPart(misfit.id(), 0));
        } else {
          toClear.add(misfit);
        }
      }
      if (!toClear.isEmpty()) {
        clear.accept(toClear);
      }
    }
    return order(asked.stream().filter(source -> !source.corrected.isEmpty()).toList());
  }

  /**
   * A {@code pay} that has lost its part may be on its way under an earlier verdict. That is ruled
   * out only if it was seen to rest after the parts had become what they are.
   */
  private Standings.Part asRival(Source source, ReservedPart part, Map<String, Payout> logged) {
    Standings.Part stands = standing(source, part, logged);
    Payout payout = logged.get(part.id());
    boolean mayBeOnItsWay =
        part.minor() == 0
            && payout != null
            && RestingPayments.isPay(payout)
            && !OutcomeRule.hasEnded(payout.outcome())
            && !(resting.contains(part.id()) && source.held.equals(source.heldAtLookUp));
    return mayBeOnItsWay
        ? new Standings.Part(
            part.id(),
            takenBy(source, part),
            stands.progress(),
            stands.doubt().or(() -> Optional.of(CONTESTED)))
        : stands;
  }

  /**
   * Nothing else judges one that is unapproved, over a limit or stopped, so it could stay for ever.
   */
  private List<Payout> misfitsInTheWay(Source source) {
    if (rivals.isEmpty() || source.key.link() != Link.REF) {
      return List.of();
    }
    Map<String, Payout> logged = rivals.get().payouts();
    List<String> ids = new ArrayList<>();
    if (ReservedPart.sum(source.rivals()) > source.limit && isContested(source)) {
      List<Standings.Part> parts =
          source.rivals().stream().map(each -> standing(source, each, logged)).toList();
      Standings standings = standings(source, parts, logged);
      ids.addAll(standings.misfits());
      source.waitsForABank = standings.anyWaitsForABank();
    }
    if (source.wanted.stream()
        .anyMatch(want -> want.isHold() && verdict(source, want).equals(CONTESTED))) {
      source.rivals().stream()
          .filter(place -> isMisfitHold(source, place, logged))
          .forEach(place -> ids.add(place.id()));
    }
    return ids.stream()
        .flatMap(id -> Stream.ofNullable(logged.get(id)))
        .filter(rival -> rival.decision().isPresent())
        .toList();
  }

  private boolean isMisfitHold(Source source, ReservedPart place, Map<String, Payout> logged) {
    Standings.Part stands = standing(source, place, logged);
    return place.isHold()
        && isHold(source, place)
        && stands.progress() == Progress.UNSENT
        && stands.doubt().isEmpty()
        && amongHolds(source, place, logged)
                .judge(new ReservedPart(place.id(), place.heldMinor()), CONTESTED)
            instanceof RefVerdict.Never;
  }

  private Standings.Part standing(Source source, ReservedPart part, Map<String, Payout> logged) {
    String id = part.id();
    Payout payout = logged.get(id);
    if (payout == null) {
      // One that has come since the look-up may have been executed long ago.
      Progress progress = sought.contains(id) ? Progress.UNSENT : Progress.EXECUTED;
      return new Standings.Part(id, part.minor(), progress, Optional.of(CONTESTED));
    }
    if (payout.receipt().isEmpty()
        && part.minor() == 0
        && !part.isHold()
        && !isFreed(source, payout)) {
      // Its part was freed and counts again, and its amount is lost with its entry.
      return new Standings.Part(
          id, source.limit, Progress.EXECUTED, Optional.of(RefVerdict.Wait.BESIDE_LOSS));
    }
    return switch (payout.outcome()) {
      case UNKNOWN ->
          new Standings.Part(id, takenBy(source, part), Progress.EXECUTED, Optional.of(UNHEARD));
      case NOT_SENT ->
          new Standings.Part(
              id,
              part.minor(),
              withEngine.contains(id) ? Progress.OUT_OF_REACH : Progress.UNSENT,
              Optional.empty());
      case AT_BANK, IN_DOUBT ->
          new Standings.Part(id, part.minor(), Progress.OUT_OF_REACH, Optional.empty());
      // It has a part only if it was wanted as it failed, and the next attempt frees that.
      case CANCELLED, REJECTED, RETURNED ->
          new Standings.Part(
              id,
              part.minor(),
              Progress.EXECUTED,
              Optional.<RefVerdict>of(CONTESTED).filter(_ -> part.minor() > 0));
      case PAID, RECORDED ->
          new Standings.Part(id, part.minor(), Progress.EXECUTED, Optional.empty());
    };
  }
}
