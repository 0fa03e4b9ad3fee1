package org.tallyway.log.refs;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.book.Calendar;
import org.tallyway.log.book.Note;
import org.tallyway.log.link.CancelRequest;
import org.tallyway.log.link.Gateways;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.Purpose;
import org.tallyway.log.query.FoundIds;
import org.tallyway.log.query.Questions;
import org.tallyway.log.ref.Chain;
import org.tallyway.log.ref.Link;
import org.tallyway.log.ref.Named;
import org.tallyway.log.ref.RefRule;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.log.ref.ReservedPart;
import org.tallyway.log.state.Banks;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.Loop;
import org.tallyway.spend.OutcomeRule;

/**
 * Finds what {@link RefRule} needs, in whichever lanes, for decisions that all name another. None
 * may go until its part is reserved. Any thread may ask, and no future fails.
 *
 * @param lane this node's, whose terms give the form of each bank's accounts
 * @param loop keeps the time
 */
public record RefLookUp(
    Questions questions,
    Operator operator,
    Lane lane,
    Gateways gateways,
    Notes notes,
    Calendar clock,
    Loop loop) {
  /** A quiet lane reads the ledger's facts well within this time. */
  private static final Duration TIME_TO_DATE = Duration.ofSeconds(2);

  /**
   * @param found empty if some lane did not answer
   * @param awaited those of their own ids for which earlier payouts wait
   */
  public record Verdicts(List<RefVerdict> each, Optional<FoundIds> found, Set<String> awaited) {
    Verdicts(List<RefVerdict> each, Optional<FoundIds> found) {
      this(each, found, Set.of());
    }

    /** Whether a turn is to be kept or served once this payout is logged. */
    public boolean bearsOnTurns(Decision payout) {
      return awaited.contains(payout.id())
          || found.filter(ids -> !RefTurns.absentAbove(payout, ids).isEmpty()).isPresent();
    }

    /** The ids of those that a later payout could still get ahead of. */
    public Set<String> lackingPlaces(List<Decision> payouts) {
      Map<String, Payout> logged = found.orElse(FoundIds.NONE).payouts();
      return IntStream.range(0, payouts.size())
          .filter(i -> each.get(i).mayLackItsPlace() && payouts.get(i).ref() != null)
          .mapToObj(i -> payouts.get(i).id())
          .filter(id -> !logged.containsKey(id) || !hasGoneOut(logged.get(id)))
          .collect(Collectors.toSet());
    }

    private static boolean hasGoneOut(Payout payout) {
      return payout.outcome() != PaymentOutcome.NOT_SENT
          && payout.outcome() != PaymentOutcome.UNKNOWN;
    }

    boolean anyUnderWay() {
      return each.stream()
          .anyMatch(
              one ->
                  one instanceof RefVerdict.Wait wait
                      && wait.cause() == RefVerdict.Cause.UNDER_WAY);
    }
  }

  /**
   * @param evenIfWaiting whether one that must wait reserves too
   * @param last whether each counts after all others that a bank or an engine has
   */
  private record Terms(boolean evenIfWaiting, boolean last) {}

  /** See {@link Questions#countedBy}. */
  public RefLookUp countedBy(IntConsumer count) {
    return new RefLookUp(questions.countedBy(count), operator, lane, gateways, notes, clock, loop);
  }

  /** For those that a gateway has: whether each still fits, if every other such one has left. */
  CompletableFuture<Verdicts> judgeLast(List<Decision> followers) {
    return look(followers, List.of())
        .thenCompose(alone -> reserve(followers, alone, new Terms(false, true)));
  }

  /** Takes as long as the lanes do. It also finds the ids in {@code beside}. */
  public CompletableFuture<Verdicts> judge(List<Decision> followers, List<String> beside) {
    return look(followers, beside).thenCompose(alone -> reserveInTurn(followers, alone, false));
  }

  /** The same for an engine that may just have been told that a named decision was executed. */
  public CompletableFuture<Verdicts> judgeAfterNews(List<Decision> followers, List<String> beside) {
    return lookAfterNews(followers, beside)
        .thenCompose(alone -> reserveInTurn(followers, alone, false));
  }

  /**
   * For decisions that may be new, whose own ids it finds too. A payout that must wait is logged,
   * so it reserves now.
   */
  public CompletableFuture<Verdicts> judgeAtDoor(
      List<Decision> followers, Purpose purpose, Duration toLook, Duration toReserve) {
    List<String> own = followers.stream().map(Decision::id).toList();
    boolean payouts = purpose == Purpose.PAYOUT;
    Supplier<CompletableFuture<Verdicts>> look =
        () ->
            within(
                toLook,
                followers,
                payouts ? lookToReserve(followers) : lookAfterNews(followers, own));
    return look.get()
        .thenCompose(
            first -> onceReturnsAreDated(first, look, loop.nanoTime() + TIME_TO_DATE.toNanos()))
        .thenCompose(
            alone -> within(toReserve, followers, reserveInTurn(followers, alone, payouts)));
  }

  private CompletableFuture<Verdicts> onceReturnsAreDated(
      Verdicts last, Supplier<CompletableFuture<Verdicts>> look, long deadlineNanos) {
    if (!last.each().contains(RefVerdict.Wait.RETURN_UNDATED)
        || loop.nanoTime() - deadlineNanos >= 0) {
      return CompletableFuture.completedFuture(last);
    }
    return afterNews()
        .thenCompose(_ -> look.get())
        .thenCompose(
            next ->
                next.found().isEmpty()
                    ? CompletableFuture.completedFuture(last)
                    : onceReturnsAreDated(next, look, deadlineNanos));
  }

  private CompletableFuture<?> afterNews() {
    var later = new CompletableFuture<Boolean>();
    loop.schedule(Questions.NEWS_ON_ITS_WAY, () -> later.complete(true));
    return later;
  }

  /** Reserves for payouts that have just been logged, and goes on when its patience has ended. */
  public CompletableFuture<Verdicts> reserveLogged(List<Decision> payouts, Duration patience) {
    return within(
        patience,
        payouts,
        lookToReserve(payouts)
            .thenCompose(alone -> reserveInTurn(payouts, alone, true))
            .thenCompose(verdicts -> keepTurns(payouts, verdicts))
            .copy());
  }

  private CompletableFuture<Verdicts> reserveWaiting(List<Decision> payouts) {
    return lookToReserve(payouts)
        .thenCompose(alone -> reserve(payouts, alone, new Terms(true, false)))
        .thenCompose(verdicts -> keepTurns(payouts, verdicts));
  }

  private CompletableFuture<Verdicts> keepTurns(List<Decision> payouts, Verdicts verdicts) {
    return verdicts
        .found()
        .map(found -> turns().keep(payouts, found))
        .orElse(CompletableFuture.completedFuture(true))
        .thenApply(kept -> kept ? verdicts : verdicts(payouts, Optional.empty()));
  }

  /**
   * Reserves first for the payouts that were logged before the sources of these, or before them.
   */
  private CompletableFuture<Verdicts> reserveInTurn(
      List<Decision> followers, Verdicts alone, boolean evenIfWaiting) {
    Chain chain = alone.found().orElse(FoundIds.NONE).chain();
    List<List<String>> sources = followers.stream().map(chain::sourcesOf).toList();
    Set<String> ids = new LinkedHashSet<>();
    sources.forEach(ids::addAll);
    if (evenIfWaiting && alone.found().isPresent()) {
      followers.stream()
          .filter(each -> each.ref() != null && each.kind() != Kind.CLAWBACK)
          .forEach(each -> ids.add(each.id()));
    }
    return turns()
        .serve(ids, this::reserveWaiting)
        .thenCompose(
            served -> {
              List<RefVerdict> each = new ArrayList<>(alone.each());
              for (int i = 0; i < each.size(); i++) {
                if (!(each.get(i) instanceof RefVerdict.Never)
                    && sources.get(i).stream().anyMatch(served.unheard()::contains)) {
                  each.set(i, Reserving.UNHEARD);
                }
              }
              return reserve(
                  followers,
                  new Verdicts(each, alone.found(), served.awaited()),
                  new Terms(evenIfWaiting, false));
            });
  }

  private RefTurns turns() {
    return new RefTurns(questions, operator);
  }

  private CompletableFuture<Verdicts> reserve(
      List<Decision> followers, Verdicts alone, Terms terms) {
    List<RefVerdict> each = new ArrayList<>(alone.each());
    FoundIds found = alone.found().orElse(FoundIds.NONE);
    List<List<String>> sources = followers.stream().map(found.chain()::sourcesOf).toList();
    CompletableFuture<?> done =
        reserve(
            Link.REPLACES, i -> Link.REPLACES.in(followers.get(i)), followers, found, each, terms);
    done =
        done.thenCompose(_ -> LostRefs.refuseSecondSuccessors(questions, followers, found, each));
    // Nearest first, so that two rivals do not each get one of the parts that both need.
    for (int step = 0; step < sources.stream().mapToInt(List::size).max().orElse(0); step++) {
      int up = step;
      IntFunction<@Nullable String> source =
          i -> up < sources.get(i).size() ? sources.get(i).get(up) : null;
      done = done.thenCompose(_ -> reserve(Link.REF, source, followers, found, each, terms));
    }
    return done.thenApply(
        _ -> {
          for (int i = 0; i < each.size(); i++) {
            if (operator.isMirror(followers.get(i).bank())) {
              each.set(i, RefRule.atMirror(each.get(i)));
            }
          }
          return new Verdicts(each, alone.found(), alone.awaited());
        });
  }

  /** Changes the verdict of each that does not get its part of the source given for its place. */
  private CompletableFuture<?> reserve(
      Link link,
      IntFunction<@Nullable String> source,
      List<Decision> followers,
      FoundIds found,
      List<RefVerdict> verdicts,
      Terms terms) {
    Chain chain = found.chain();
    Map<Integer, Reserving.Need> needs = new LinkedHashMap<>();
    for (int i = 0; i < followers.size(); i++) {
      RefVerdict verdict = verdicts.get(i);
      String id = source.apply(i);
      Payout named = id == null ? null : found.payouts().get(id);
      boolean wanted =
          verdict instanceof RefVerdict.Go
              || verdict.equals(RefVerdict.Wait.BESIDE_LOSS)
              || (terms.evenIfWaiting()
                  && verdict instanceof RefVerdict.Wait
                  && (!verdict.isUndecided()
                      || (verdict.equals(RefVerdict.Wait.OUTCOME_UNHEARD)
                          && followers.get(i).details().replaces() == null)));
      if (wanted && named != null && named.hasWholeReceipt() && !found.isVain(followers.get(i))) {
        Decision follower = followers.get(i);
        long taken = chain.takenBy(follower, link, named.decision().orElseThrow());
        long held = link == Link.REF && follower.kind() == Kind.HOLD ? follower.amountMinor() : 0;
        needs.put(
            i, new Reserving.Need(new ReservedPart(follower.id(), taken, 0, held), link, named));
      }
    }
    return Reserving.reserve(questions, List.copyOf(needs.values()), terms.last(), this::clear)
        .thenAccept(
            results -> {
              Iterator<RefVerdict> next = results.iterator();
              for (int place : needs.keySet()) {
                RefVerdict result = next.next();
                verdicts.set(place, verdicts.get(place).and(result));
              }
            });
  }

  /**
   * Only a person knows whether a {@code pay} is still due, so it is not cancelled. Its leader
   * stops and lists it, but judges nothing at a frozen bank, so there it is told to.
   */
  private void clear(List<Payout> misfits) {
    List<Payout> toCancel = new ArrayList<>();
    for (Payout misfit : misfits) {
      if (!misfit.asked() || !RestingPayments.isPay(misfit)) {
        toCancel.add(misfit);
      } else if (clock.isFrozen(misfit.decision().orElseThrow().bank())) {
        notes.send(misfit.lane(), stopping(misfit.slot()));
      }
    }
    // The next attempt learns what came of it.
    var _ =
        new Cancelling(questions, gateways)
            .noteAndCancel(loop, Cancelling.receiptsOf(toCancel), CancelRequest.Effort.BRIEF);
  }

  /** What stops a payout, so that it is listed as awaiting its {@code ref}. */
  public static List<Note> stopping(long slot) {
    return List.of(new Note(slot, Note.Next.AWAIT_REF), new Note(slot, Note.Next.STOP));
  }

  private CompletableFuture<Verdicts> look(List<Decision> followers, List<String> beside) {
    return FoundIds.NONE
        .andAll(
            questions.search(), found -> Stream.concat(needed(followers, found), beside.stream()))
        .handle((found, _) -> verdicts(followers, Optional.ofNullable(found)));
  }

  /** It finds their own ids too. A silent ledger must not keep a payout from its place. */
  private CompletableFuture<Verdicts> lookToReserve(List<Decision> payouts) {
    return FoundIds.NONE
        .andAllBriefly(
            questions.search(),
            found -> Stream.concat(needed(payouts, found), payouts.stream().map(Decision::id)))
        .handle((found, _) -> verdicts(payouts, Optional.ofNullable(found)));
  }

  private static Stream<String> needed(List<Decision> followers, FoundIds found) {
    Chain chain = found.chain();
    return followers.stream()
        .flatMap(
            each -> Stream.concat(chain.above(each).stream(), predecessors(each, found).stream()));
  }

  /** The ids that a decision stands in for, newest first, up to the first that was not found. */
  private static Set<String> predecessors(Decision successor, FoundIds found) {
    Set<String> ids = new LinkedHashSet<>();
    Optional<String> next = Optional.ofNullable(successor.details().replaces());
    while (next.filter(ids::add).isPresent()) {
      next =
          next.map(found.payouts()::get)
              .flatMap(Payout::decision)
              .map(earlier -> earlier.details().replaces());
    }
    return ids;
  }

  private CompletableFuture<Verdicts> lookAfterNews(List<Decision> followers, List<String> beside) {
    return look(followers, beside)
        .thenCompose(
            first -> {
              if (!first.anyUnderWay()) {
                return CompletableFuture.completedFuture(first);
              }
              return afterNews().thenCompose(_ -> look(followers, beside));
            });
  }

  /** What the log has of these rows and of all above them, unless a lane is silent. */
  public CompletableFuture<Optional<FoundIds>> lineagesOf(List<Decision> rows, Duration patience) {
    CompletableFuture<Optional<FoundIds>> all =
        FoundIds.NONE
            .andAllBriefly(
                questions.search(),
                found -> {
                  var known = new LaterRivals(rows, Optional.of(found));
                  return rows.stream()
                      .flatMap(
                          row -> Stream.concat(Stream.of(row.id()), known.above(row).stream()));
                })
            .handle((found, _) -> Optional.ofNullable(found));
    Loop.Timer timer = loop.schedule(patience, () -> all.complete(Optional.empty()));
    all.thenRunAsync(timer::cancel, loop);
    return all;
  }

  /** Bars those of some ids that are free, and gives those that are known to be barred in time. */
  public CompletableFuture<Set<String>> bar(List<String> ids, Duration patience) {
    return orNone(patience, questions.search().orBar(ids).thenApply(FoundIds::barred));
  }

  /** Those of some ids whose own lanes say in time that their payouts have ended. */
  public CompletableFuture<Set<String>> endedAmong(List<String> ids, Duration patience) {
    return orNone(
        patience,
        questions
            .search()
            .briefly(ids)
            .thenApply(
                found ->
                    found.payouts().values().stream()
                        .filter(payout -> OutcomeRule.hasEnded(payout.outcome()))
                        .map(Payout::id)
                        .collect(Collectors.toSet())));
  }

  private CompletableFuture<Set<String>> orNone(
      Duration patience, CompletableFuture<Set<String>> asked) {
    CompletableFuture<Set<String>> ids = asked.exceptionally(_ -> Set.of());
    Loop.Timer timer = loop.schedule(patience, () -> ids.complete(Set.of()));
    ids.thenRunAsync(timer::cancel, loop);
    return ids;
  }

  /** Ends a look-up that takes too long as if its lanes had not answered. */
  public CompletableFuture<Verdicts> within(
      Duration patience, List<Decision> followers, CompletableFuture<Verdicts> asked) {
    Loop.Timer timer =
        loop.schedule(patience, () -> asked.complete(verdicts(followers, Optional.empty())));
    asked.thenRunAsync(timer::cancel, loop);
    return asked;
  }

  private Verdicts verdicts(List<Decision> followers, Optional<FoundIds> found) {
    return new Verdicts(followers.stream().map(each -> verdict(each, found)).toList(), found);
  }

  private RefVerdict verdict(Decision follower, Optional<FoundIds> found) {
    Function<String, Named> named =
        id -> found.map(ids -> named(follower, id, ids)).orElseGet(Named.Unheard::new);
    // A bank can pay any of them after all, and not only the last.
    RefVerdict asSuccessor =
        predecessors(follower, found.orElse(FoundIds.NONE)).stream()
            .map(id -> RefRule.judgeSuccessor(follower, named.apply(id)))
            .reduce(
                new RefVerdict.Go(),
                (sofar, next) -> sofar.isUnopposed() ? sofar.and(next) : sofar);
    if (follower.ref() == null || !asSuccessor.isUnopposed()) {
      return asSuccessor;
    }
    Named first = named.apply(follower.ref());
    if (RefRule.mayMakeUp(follower, first)
        && wouldPrecedeReturn(follower, follower.ref(), found.orElseThrow())) {
      return RefVerdict.Wait.RETURN_UNDATED;
    }
    RefVerdict verdict = RefRule.judge(follower, first, formOf(follower.bank()));
    Chain chain = found.orElse(FoundIds.NONE).chain();
    for (String id : chain.above(follower).stream().skip(1).toList()) {
      if (verdict instanceof RefVerdict.Go) {
        verdict =
            switch (named.apply(id)) {
              case Named.Logged source when chain.sourcesOf(follower).contains(id) ->
                  RefRule.against(chain.takenBy(follower, Link.REF, source.decision()), source);
              case Named.Unheard _ -> Reserving.UNHEARD;
              case Named.Lost _ -> RefVerdict.Wait.BESIDE_LOSS;
              default -> verdict;
            };
      }
    }
    return asSuccessor.and(verdict);
  }

  /** One lane dates its rows in order. Two lanes' dates are only as near as their clocks. */
  private boolean wouldPrecedeReturn(Decision follower, String ref, FoundIds found) {
    Payout named = Objects.requireNonNull(found.payouts().get(ref));
    Long datedAtMs = found.returnDates().get(named.id());
    return datedAtMs != null
        && datedAtMs > clock.datingMillis()
        && (datedAtMs == FoundIds.NOT_YET
            || named.lane()
                != questions.search().working().laneOf(Decision.hashOfId(follower.id())));
  }

  private AccountForm formOf(String bank) {
    return lane.machine()
        .flatMap(machine -> machine.terms().of(bank).form())
        .or(() -> operator.bankKey(bank).map(BankKey::accounts))
        .orElse(AccountForm.USUAL);
  }

  private Named named(Decision follower, String id, FoundIds found) {
    Payout payout = found.payouts().get(id);
    if (payout == null) {
      return found.barred().contains(id) ? new Named.Barred() : new Named.Absent();
    }
    if (found.isLost(id)) {
      return new Named.Lost(payout.outcome());
    }
    Optional<Decision> opened = payout.decision();
    if (opened.isPresent() && !payout.hasWholeReceipt() && OutcomeRule.hasEnded(payout.outcome())) {
      // Its lane still withholds its key, without which nothing can be reserved.
      return new Named.Unheard();
    } else if (opened.isPresent()) {
      return new Named.Logged(opened.get(), payout.outcome(), payout.remarks().returnedMinor());
    }
    // A node that lacks a key, or the amendment that bears it out, can say nothing against it.
    Banks banks = operator.banksNow();
    return banks
        .key(follower.bank())
        .filter(_ -> banks.turnOf(follower.bank()) > 0 && !payout.receipt().isEmpty())
        .map(key -> key.passbook(follower.account()).tag())
        .map(tag -> tag.equals(Receipt.publicPartOf(payout.receipt()).leaf().tag()))
        .<Named>map(same -> new Named.Unopened(same, payout.outcome()))
        .orElseGet(Named.Unheard::new);
  }
}
