package org.tallyway.log.payout;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.ResultSink;

/**
 * Makes one list of the single cash-outs that a loop reads together, so that they go through the
 * log and on to a gateway as one. Only those of one lane and one wait share a list, since a list is
 * logged at the pace of its slowest lane.
 */
final class OpenBatches {
  private record Key(int lane, Duration patience) {}

  private record Single(Key key, Decision decision, ResultSink<PayoutResult> sink) {}

  private final Payouts payouts;
  private final Map<Loop, Conveyor<Single>> byLoop = new ConcurrentHashMap<>();

  OpenBatches(Payouts payouts) {
    this.payouts = payouts;
  }

  /** As {@link Payouts#pay}. */
  void pay(
      Loop loop,
      List<Decision> decisions,
      Urgency urgency,
      Duration wait,
      ResultSink<PayoutResult> sink) {
    Decision first = decisions.getFirst();
    // One that names another must first ask about it.
    if (decisions.size() > 1 || !urgency.instant() || first.ref() != null) {

      payouts.pay(loop, decisions, urgency, wait, sink);
    } else {
      payouts.requireGateways();
      byLoop
          .computeIfAbsent(loop, this::open)
          .add(new Single(new Key(payouts.laneOf(first), wait), first, sink));
    }
  }

  private Conveyor<Single> open(Loop loop) {
    return new Conveyor<>(
        loop,
        Priority.LONGEST_INSTANT_LIST,
        1,
        (singles, returned) -> {
          Map<Key, List<Single>> lists = new LinkedHashMap<>();
          singles.forEach(
              single -> lists.computeIfAbsent(single.key(), _ -> new ArrayList<>()).add(single));
          lists.forEach((key, list) -> send(loop, key, list));
          returned.run();
        });
  }

  private void send(Loop loop, Key key, List<Single> singles) {
    List<Decision> decisions = new ArrayList<>(singles.size());
    List<ResultSink<PayoutResult>> sinks = new ArrayList<>(singles.size());
    for (Single single : singles) {
      decisions.add(single.decision());
      sinks.add(single.sink());
    }
    payouts.start(
        loop,
        decisions,
        Urgency.INSTANT,
        loop.nanoTime() + key.patience().toNanos(),
        (index, result) -> sinks.get(index).put(0, result));
  }
}
