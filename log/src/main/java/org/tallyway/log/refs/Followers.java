package org.tallyway.log.refs;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Remarks;
import org.tallyway.log.book.Note;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.ref.RefRule;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.ResultSink;

/**
 * The payouts of one request that have a {@code ref}. Each new one is judged once, after the result
 * of the decision that it names if that is in the same request. Unless it may go then, it is left
 * to its lane's leader. All the request's results pass through here. Used on the request's loop.
 */
public final class Followers implements ResultSink<PayoutResult> {
  /** What the node has for all requests. */
  public record Helpers(PayoutWorld world, RefLookUp refs, Notes notes) {}

  private final Helpers helpers;
  private final Loop loop;
  private final List<Decision> decisions;
  private final long deadline;
  private final ResultSink<PayoutResult> sink;
  private final BiConsumer<Followers, Map<Integer, DecisionResult.Issued>> carry;

  private final Map<String, Integer> placeOfId = new HashMap<>();
  private final BitSet told = new BitSet();

  /** By the place of the decision that they wait for, and then by their own. */
  private final Map<Integer, Map<Integer, DecisionResult.Issued>> behind = new HashMap<>();

  private Map<Integer, DecisionResult.Issued> toJudge = new TreeMap<>();

  /**
   * @param carry takes payouts to a gateway, given their places in the request, and puts their
   *     results here
   */
  public Followers(
      Helpers helpers,
      Loop loop,
      List<Decision> decisions,
      long deadline,
      ResultSink<PayoutResult> sink,
      BiConsumer<Followers, Map<Integer, DecisionResult.Issued>> carry) {
    this.helpers = helpers;
    this.loop = loop;
    this.decisions = decisions;
    this.sink = sink;
    this.carry = carry;
    // No trip may start once a payout could have been left to a person.
    long now = loop.nanoTime();
    this.deadline = now + Math.min(deadline - now, helpers.world().rules().maxAge().toNanos());
    for (int place = 0; place < decisions.size(); place++) {
      placeOfId.putIfAbsent(decisions.get(place).id(), place);
    }
  }

  public boolean has(int place) {
    return decisions.get(place).follows();
  }

  /** Takes one that has just been logged. */
  public void add(int place, DecisionResult.Issued issued) {
    Integer first = placeOfId.get(decisions.get(place).ref());
    // Waiting only for an earlier one, or for one that waits for none, makes no circle.
    if (first != null && !told.get(first) && (first < place || !has(first))) {
      behind.computeIfAbsent(first, _ -> new TreeMap<>()).put(place, issued);
    } else {
      judgeSoon(Map.of(place, issued));
    }
  }

  /** Reports one as it stands. Its lane's leader sends it when it may go. */
  public void leave(int place, PayoutResult.Logged soFar) {
    DecisionResult.Issued issued = soFar.issued();
    helpers.notes().send(issued.lane(), List.of(new Note(issued.slot(), Note.Next.AWAIT_REF)));
    put(place, soFar);
  }

  @Override
  public void put(int place, PayoutResult result) {
    told.set(place);
    sink.put(
        place,
        result instanceof PayoutResult.Logged logged
                && RefRule.withholdsReceipt(decisions.get(place), logged.outcome())
            ? logged.withoutPrivatePart()
            : result);
    Optional.ofNullable(behind.remove(place)).ifPresent(this::judgeSoon);
  }

  @Override
  public void taken() {
    sink.taken();
  }

  /** Those that become due together share one look-up. */
  private void judgeSoon(Map<Integer, DecisionResult.Issued> due) {
    if (toJudge.isEmpty()) {
      loop.execute(this::judge);
    }
    toJudge.putAll(due);
  }

  private void judge() {
    Map<Integer, DecisionResult.Issued> due = toJudge;
    toJudge = new TreeMap<>();
    Duration left = Duration.ofNanos(deadline - loop.nanoTime());
    if (!left.isPositive()) {
      due.forEach(this::leaveUnsent);
      return;
    }
    List<Decision> followers = due.keySet().stream().map(decisions::get).toList();
    RefLookUp refs = helpers.refs();
    refs.within(left, followers, refs.judgeAfterNews(followers, List.of()))
        .thenAcceptAsync(verdicts -> judged(due, verdicts.each()), loop);
  }

  private void judged(Map<Integer, DecisionResult.Issued> due, List<RefVerdict> verdicts) {
    boolean inTime = deadline - loop.nanoTime() > 0;
    List<Integer> places = new ArrayList<>(due.keySet());
    for (int i = 0; i < places.size(); i++) {
      if (!inTime || !(verdicts.get(i) instanceof RefVerdict.Go)) {
        leaveUnsent(places.get(i), Objects.requireNonNull(due.remove(places.get(i))));
      }
    }
    carry.accept(this, due);
  }

  private void leaveUnsent(int place, DecisionResult.Issued issued) {
    String reference =
        new SlotId(issued.lane(), issued.slot()).reference(helpers.world().operator().genesis());
    leave(
        place,
        new PayoutResult.Logged(
            issued, reference, PaymentOutcome.NOT_SENT, Remarks.NONE, Optional.empty()));
  }
}
