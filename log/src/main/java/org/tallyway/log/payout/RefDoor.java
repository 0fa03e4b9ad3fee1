package org.tallyway.log.payout;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.issue.Decisions;
import org.tallyway.log.issue.Purpose;
import org.tallyway.log.ref.RefRule;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.protocol.decision.Decision;

/**
 * Stands before the lanes. It refuses a new decision that can never follow its {@code ref}, and
 * gives no receipt to carry for one that must wait. It keeps a list's order, and a list with no
 * {@code ref} passes straight through.
 */
record RefDoor(RefLookUp refs, Purpose purpose, Decisions lanes) implements Decisions {
  /** The rest of the list waits too. A payout is then logged, and judged before it is sent. */
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private static final long RETRY_MILLIS = 1000;

  /**
   * @param result stands in for the receipt, or for the whole result if the lane is not asked
   */
  private record Plan(boolean asksLane, Optional<DecisionResult> result) {
    static final Plan PASS = new Plan(true, Optional.empty());

    static Plan answer(DecisionResult result) {
      return new Plan(false, Optional.of(result));
    }
  }

  static boolean anyFollows(List<Decision> decisions) {
    for (Decision decision : decisions) {
      if (decision.ref() != null) {
        return true;
      }
    }
    return false;
  }

  @Override
  public void decide(
      List<Decision> decisions, Executor front, Consumer<List<DecisionResult>> done) {
    if (!anyFollows(decisions)) {
      lanes.decide(decisions, front, done);
      return;
    }
    List<Decision> followers = decisions.stream().filter(each -> each.ref() != null).toList();
    List<String> ownIds = followers.stream().map(Decision::id).toList();
    refs.within(
            PATIENCE,
            followers,
            purpose == Purpose.RECEIPT
                ? refs.judgeAfterNews(followers, ownIds)
                : refs.judge(followers, ownIds))
        .thenAcceptAsync(
            verdicts -> pass(decisions, plans(decisions, verdicts), front, done), front);
  }

  private List<Plan> plans(List<Decision> decisions, RefLookUp.Verdicts verdicts) {
    Iterator<RefVerdict> each = verdicts.each().iterator();
    FoundIds found = verdicts.found().orElse(FoundIds.NONE);
    List<Plan> plans = new ArrayList<>();
    for (Decision decision : decisions) {
      plans.add(decision.ref() == null ? Plan.PASS : plan(decision, each.next(), found));
    }
    return plans;
  }

  /** An id that has its slot is never refused here, since it may have been executed. */
  private Plan plan(Decision decision, RefVerdict verdict, FoundIds found) {
    String id = decision.id();
    if (verdict instanceof RefVerdict.Never(String detail) && found.lacks(id)) {
      return Plan.answer(new DecisionResult.Refused(id, DecisionResult.Refusal.INVALID, detail));
    }
    if (verdict instanceof RefVerdict.Go || purpose == Purpose.PAYOUT) {
      return Plan.PASS;
    }
    String detail =
        verdict instanceof RefVerdict.Wait wait ? wait.detail() : "It is about to be cancelled.";
    var retry =
        new DecisionResult.Retry(id, DecisionResult.Delay.AWAITING_REF, detail, RETRY_MILLIS);
    if (found.lacks(id)) {
      return Plan.answer(retry);
    }
    Payout own = found.payouts().get(id);
    return own != null && own.asked() && RefRule.withholdsReceipt(decision, own.outcome())
        ? new Plan(true, Optional.of(retry))
        : Plan.PASS;
  }

  private void pass(
      List<Decision> decisions,
      List<Plan> plans,
      Executor front,
      Consumer<List<DecisionResult>> done) {
    List<Decision> asked = new ArrayList<>();
    for (int i = 0; i < plans.size(); i++) {
      if (plans.get(i).asksLane()) {
        asked.add(decisions.get(i));
      }
    }
    if (asked.isEmpty()) {
      done.accept(merge(plans, List.of()));
    } else {
      lanes.decide(asked, front, results -> done.accept(merge(plans, results)));
    }
  }

  private static List<DecisionResult> merge(List<Plan> plans, List<DecisionResult> fromLanes) {
    Iterator<DecisionResult> each = fromLanes.iterator();
    List<DecisionResult> results = new ArrayList<>();
    for (Plan plan : plans) {
      DecisionResult result = plan.asksLane() ? each.next() : plan.result().orElseThrow();
      results.add(result instanceof DecisionResult.Issued ? plan.result().orElse(result) : result);
    }
    return results;
  }
}
