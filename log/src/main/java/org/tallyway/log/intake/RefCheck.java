package org.tallyway.log.intake;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.link.Purpose;
import org.tallyway.log.query.FoundIds;
import org.tallyway.log.ref.RefRule;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.log.refs.BarReasons;
import org.tallyway.log.refs.FirstReceipts;
import org.tallyway.log.refs.LaterRivals;
import org.tallyway.log.refs.RefLookUp;
import org.tallyway.log.refs.Reserving;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.Loop;

/**
 * Logs some rows that have a {@code ref}, with those that they name. It refuses a new decision that
 * can never follow its {@code ref}, and gives no receipt to carry for one that must wait. It keeps
 * the rows' order, but for {@link LaterRivals}.
 *
 * @param front the call's loop
 * @param lanes logs rows, and gives a result for each. It is called on that loop.
 */
record RefCheck(
    RefLookUp refs,
    FirstReceipts firstReceipts,
    Purpose purpose,
    Loop front,
    BiConsumer<List<Decision>, Consumer<List<DecisionResult>>> lanes) {
  /** A payout is then logged, and judged before it is sent. */
  static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final Duration PATIENCE_FOR_BARS = Duration.ofSeconds(3);
  private static final Duration PATIENCE_FOR_RESERVING = Duration.ofSeconds(3);
  private static final Duration PATIENCE_FOR_PLACES = PATIENCE.plus(PATIENCE_FOR_RESERVING);
  private static final long RETRY_MILLIS = 1000;

  /** No row of a check is answered or sent before its last turn. A repeat gets further. */
  private static final int MOST_TURNS = 16;

  /** The winner of a race is logged within a round or two, and the losers can then be refused. */
  private static final List<Duration> PAUSES_WHEN_CONTESTED =
      List.of(Duration.ofMillis(10), Duration.ofMillis(100), Duration.ofMillis(400));

  /**
   * @param result stands in for the receipt, or for the whole result if the lane is not asked
   * @param onceBarred replaces that once the id is barred
   */
  private record Plan(
      boolean asksLane,
      Optional<DecisionResult> result,
      Optional<DecisionResult.Refused> onceBarred) {
    static final Plan PASS = new Plan(true, Optional.empty(), Optional.empty());

    static Plan answer(DecisionResult result) {
      return new Plan(false, Optional.of(result), Optional.empty());
    }

    /** Whether the id is left open for this decision, which is to be sent again. */
    boolean defers() {
      return !asksLane && result.orElseThrow() instanceof DecisionResult.Retry;
    }
  }

  void decide(List<Decision> decisions, Consumer<List<DecisionResult>> done) {
    if (decisions.stream().noneMatch(Decision::follows)) {
      lanes.accept(decisions, done);
      return;
    }
    if (purpose != Purpose.PAYOUT) {
      judge(decisions, _ -> false, 0, _ -> {}, done);
      return;
    }
    if (!new LaterRivals(decisions, Optional.empty()).any()) {
      logAndReserve(decisions, _ -> false, (results, _) -> done.accept(results));
      return;
    }
    // Most rows of one worker are no rivals, and only what they lead to can tell.
    refs.lineagesOf(decisions, PATIENCE)
        .thenAcceptAsync(
            found -> decideInTurn(decisions, new LaterRivals(decisions, found), 1, done), front);
  }

  /** Logs the others and reserves their parts, before it turns to those in the later places. */
  private void decideInTurn(
      List<Decision> decisions, LaterRivals rivals, int turn, Consumer<List<DecisionResult>> done) {
    BitSet later = rivals.in(decisions);
    if (later.isEmpty()) {
      logAndReserve(decisions, rivals::has, (results, _) -> done.accept(results));
      return;
    }
    List<Decision> first =
        IntStream.range(0, decisions.size())
            .filter(i -> !later.get(i))
            .mapToObj(decisions::get)
            .toList();
    List<Decision> rest = later.stream().mapToObj(decisions::get).toList();
    logAndReserve(
        first,
        rivals::has,
        (ofFirst, ownOpen) -> {
          Optional<RefVerdict> open =
              ownOpen.or(() -> new LinkedRows(first, ofFirst).leaveOpenWhatIsNamedBy(rest));
          Consumer<List<DecisionResult>> merged =
              ofRest -> {
                Iterator<DecisionResult> early = ofFirst.iterator();
                Iterator<DecisionResult> late = ofRest.iterator();
                done.accept(
                    IntStream.range(0, decisions.size())
                        .mapToObj(i -> (later.get(i) ? late : early).next())
                        .toList());
              };
          if (open.isEmpty() && turn < MOST_TURNS) {
            decideInTurn(rest, rivals, turn + 1, merged);
          } else if (open.isEmpty()) {
            merged.accept(rest.stream().map(row -> LinkedRows.beyondItsTurns(row.id())).toList());
          } else {
            // A later rival would take the place of one that has yet to get it.
            merged.accept(
                rest.stream().map(row -> retry(row.id(), whyNotYet(open.get()))).toList());
          }
        });
  }

  /**
   * A row that names another of its list can get its part only once that is logged, and one that
   * names a free id gets a turn. This gives the results, and why some part that a later rival is
   * judged by may be missing.
   */
  private void logAndReserve(
      List<Decision> decisions,
      Predicate<Decision> isRival,
      BiConsumer<List<DecisionResult>, Optional<RefVerdict>> done) {
    Set<String> withTurns = ConcurrentHashMap.newKeySet();
    judge(
        decisions,
        isRival,
        0,
        withTurns::add,
        results -> {
          var rows = new LinkedRows(decisions, results);
          List<String> repeats = rows.repeatsAmong(withTurns);
          if (repeats.isEmpty()) {
            reserve(rows, rows.namingLoggedRows(withTurns), PATIENCE_FOR_PLACES, done);
            return;
          }
          // One that has ended needs no place, so no other lane need speak for it.
          long deadline = front.nanoTime() + PATIENCE_FOR_PLACES.toNanos();
          refs.endedAmong(repeats, PATIENCE_FOR_RESERVING)
              .thenAcceptAsync(
                  ended ->
                      reserve(
                          rows,
                          rows.namingLoggedRows(withTurns).stream()
                              .filter(row -> !ended.contains(row.id()))
                              .toList(),
                          Duration.ofNanos(Math.max(0, deadline - front.nanoTime())),
                          done),
                  front);
        });
  }

  private void reserve(
      LinkedRows rows,
      List<Decision> awaited,
      Duration patience,
      BiConsumer<List<DecisionResult>, Optional<RefVerdict>> done) {
    Optional<RefVerdict> unlogged =
        Optional.<RefVerdict>of(LinkedRows.NOT_ALL_LOGGED).filter(_ -> rows.anyLeftOpen());
    if (awaited.isEmpty()) {
      done.accept(rows.answers(Set.of()), unlogged);
      return;
    }
    refs.reserveLogged(awaited, patience)
        .thenAcceptAsync(
            all -> {
              Optional<RefVerdict> open =
                  all.each().stream().filter(RefVerdict::isUndecided).findFirst();
              done.accept(rows.answers(all.lackingPlaces(awaited)), open.or(() -> unlogged));
            },
            front);
  }

  /** {@code withTurns} is told each id that must reserve, or get a turn, once it is logged. */
  private void judge(
      List<Decision> decisions,
      Predicate<Decision> isRival,
      int tries,
      Consumer<String> withTurns,
      Consumer<List<DecisionResult>> done) {
    List<Decision> followers = decisions.stream().filter(Decision::follows).toList();
    Consumer<List<DecisionResult>> answered =
        results -> {
          List<Integer> contested =
              IntStream.range(0, results.size())
                  .filter(
                      i ->
                          results
                              .get(i)
                              .equals(retry(decisions.get(i).id(), Reserving.CONTESTED.detail())))
                  .boxed()
                  .toList();
          if (contested.isEmpty() || tries == PAUSES_WHEN_CONTESTED.size()) {
            done.accept(results);
            return;
          }
          Consumer<List<DecisionResult>> merged =
              later -> {
                List<DecisionResult> all = new ArrayList<>(results);
                IntStream.range(0, later.size())
                    .forEach(i -> all.set(contested.get(i), later.get(i)));
                done.accept(all);
              };
          refs.loop()
              .schedule(
                  PAUSES_WHEN_CONTESTED.get(tries),
                  () ->
                      judge(
                          contested.stream().map(decisions::get).toList(),
                          isRival,
                          tries + 1,
                          withTurns,
                          merged));
        };
    refs.judgeAtDoor(followers, purpose, PATIENCE, PATIENCE_FOR_RESERVING)
        .thenCompose(
            verdicts -> {
              followers.stream()
                  .filter(verdicts::bearsOnTurns)
                  .map(Decision::id)
                  .forEach(withTurns);
              verdicts.lackingPlaces(followers).forEach(withTurns);
              return firstReceipts
                  .withheld(repeats(followers, verdicts))
                  .thenApply(withheld -> plans(decisions, isRival, verdicts, withheld));
            })
        .thenAcceptAsync(plans -> pass(decisions, plans, answered), front);
  }

  /** Those that ask again for a receipt, which they may never have had. */
  private List<FirstReceipts.Repeat> repeats(
      List<Decision> followers, RefLookUp.Verdicts verdicts) {
    List<FirstReceipts.Repeat> repeats = new ArrayList<>();
    for (int i = 0; i < followers.size() && purpose != Purpose.PAYOUT; i++) {
      Decision typed = followers.get(i);
      FoundIds found = verdicts.found().orElse(FoundIds.NONE);
      Payout own = found.payouts().get(typed.id());
      if (own != null
          && !own.asked()
          && RefRule.withholdsReceipt(typed, own.outcome())
          && !found.conflictsWith(typed)) {
        repeats.add(new FirstReceipts.Repeat(own, verdicts.each().get(i)));
      }
    }
    return repeats;
  }

  private List<Plan> plans(
      List<Decision> decisions,
      Predicate<Decision> isRival,
      RefLookUp.Verdicts verdicts,
      Set<String> withheld) {
    Iterator<RefVerdict> each = verdicts.each().iterator();
    FoundIds found = verdicts.found().orElse(FoundIds.NONE);
    List<Plan> plans = new ArrayList<>();
    Map<String, Plan> deferred = new HashMap<>();
    for (Decision decision : decisions) {
      Plan own =
          !decision.follows()
              ? Plan.PASS
              : plan(decision, isRival.test(decision), each.next(), found, withheld);
      // Of two decisions with one id, the later must not take it while the earlier waits.
      Plan plan = deferred.getOrDefault(decision.id(), own);
      if (plan.defers()) {
        deferred.put(decision.id(), plan);
      }
      plans.add(plan);
    }
    return plans;
  }

  /** An id that has its slot is never refused here, since it may have been executed. */
  private Plan plan(
      Decision decision,
      boolean isRival,
      RefVerdict verdict,
      FoundIds found,
      Set<String> withheld) {
    String id = decision.id();
    if (withheld.contains(id)) {
      return new Plan(true, Optional.of(retry(id, whyNotYet(verdict))), Optional.empty());
    }
    if (verdict
        instanceof
        RefVerdict.Never(DecisionResult.Refusal reason, String detail, boolean mayChange)) {
      if (mayChange && !found.payouts().containsKey(id)) {
        // An engine may pay anew on the refusal, so no copy may follow if the outcome changes.
        return new Plan(
            false,
            Optional.of(retry(id, "It is about to be refused.")),
            Optional.of(new DecisionResult.Refused(id, reason, detail + ", so this id is barred")));
      } else if (found.lacks(id)) {
        return Plan.answer(new DecisionResult.Refused(id, reason, detail));
      }
    }
    if (verdict instanceof RefVerdict.Go
        || (purpose == Purpose.PAYOUT
            && !(found.lacks(id) && mustWaitUnlogged(decision, isRival, verdict)))) {
      return Plan.PASS;
    }
    DecisionResult retry = retry(id, whyNotYet(verdict));
    if (found.lacks(id)) {
      return Plan.answer(retry);
    }
    Payout own = found.payouts().get(id);
    return own != null && own.asked() && RefRule.withholdsReceipt(decision, own.outcome())
        ? new Plan(true, Optional.of(retry), Optional.empty())
        : Plan.PASS;
  }

  private static String whyNotYet(RefVerdict verdict) {
    return switch (verdict) {
      case RefVerdict.Wait wait -> wait.detail();
      case RefVerdict.Never _ -> "It cannot follow the decision that it names.";
      case RefVerdict.Go _ -> "Its lane has yet to record that it may have its receipt.";
    };
  }

  /**
   * A second successor must never be logged, and the loser of a race is better refused than
   * cancelled. One that is early would be dated before what it answers. A rival that was logged
   * unjudged would count as having had its turn, and be judged after later ones.
   */
  private static boolean mustWaitUnlogged(Decision payout, boolean isRival, RefVerdict verdict) {
    return verdict.equals(Reserving.CONTESTED)
        || (isRival && verdict.mayLackItsPlace())
        || (verdict instanceof RefVerdict.Wait wait && wait.cause() == RefVerdict.Cause.EARLY)
        || (verdict.isUndecided() && payout.details().replaces() != null);
  }

  private static DecisionResult retry(String id, String detail) {
    return new DecisionResult.Retry(id, DecisionResult.Delay.AWAITING_REF, detail, RETRY_MILLIS);
  }

  private void pass(
      List<Decision> decisions, List<Plan> plans, Consumer<List<DecisionResult>> done) {
    List<Decision> asked = new ArrayList<>();
    List<DecisionResult.Refused> toBar = new ArrayList<>();
    for (int i = 0; i < plans.size(); i++) {
      if (plans.get(i).asksLane()) {
        asked.add(decisions.get(i));
      } else if (plans.get(i).onceBarred().isPresent()) {
        toBar.add(plans.get(i).onceBarred().orElseThrow());
      }
    }
    CompletableFuture<Set<String>> bars =
        toBar.isEmpty()
            ? CompletableFuture.completedFuture(Set.of())
            : new BarReasons(refs)
                .bar(toBar, PATIENCE_FOR_BARS)
                .thenApplyAsync(barred -> barred, front);
    Consumer<List<DecisionResult>> answered =
        results ->
            bars.thenAccept(barred -> explainBars(decisions, merge(plans, results, barred), done));
    if (asked.isEmpty()) {
      answered.accept(List.of());
    } else {
      lanes.accept(asked, answered);
    }
  }

  /**
   * A lane calls every bar a cancellation, and the refusal that made it may never have been heard.
   */
  private void explainBars(
      List<Decision> decisions, List<DecisionResult> results, Consumer<List<DecisionResult>> done) {
    Set<String> barred =
        IntStream.range(0, results.size())
            .filter(
                i ->
                    decisions.get(i).follows()
                        && results.get(i).equals(NoReceiptResults.barred(decisions.get(i).id())))
            .mapToObj(i -> decisions.get(i).id())
            .collect(Collectors.toCollection(TreeSet::new));
    if (barred.isEmpty()) {
      done.accept(results);
      return;
    }
    new BarReasons(refs)
        .of(List.copyOf(barred))
        .thenAcceptAsync(
            reasons ->
                done.accept(
                    IntStream.range(0, results.size())
                        .mapToObj(
                            i -> {
                              String id = decisions.get(i).id();
                              DecisionResult result = results.get(i);
                              return !barred.contains(id)
                                  ? result
                                  : reasons
                                      .map(known -> known.getOrDefault(id, result))
                                      .orElse(NoReceiptResults.noLeader(id));
                            })
                        .toList()),
            front);
  }

  private static List<DecisionResult> merge(
      List<Plan> plans, List<DecisionResult> fromLanes, Set<String> barred) {
    Iterator<DecisionResult> each = fromLanes.iterator();
    List<DecisionResult> results = new ArrayList<>();
    for (Plan plan : plans) {
      DecisionResult result = plan.asksLane() ? each.next() : plan.result().orElseThrow();
      results.add(
          result instanceof DecisionResult.Issued
              ? plan.result().orElse(result)
              : plan.onceBarred()
                  .filter(refusal -> barred.contains(refusal.id()))
                  .map(DecisionResult.class::cast)
                  .orElse(result));
    }
    return results;
  }
}
