package org.tallyway.log.intake;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.book.Origin;
import org.tallyway.log.dispatch.PayoutCall;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Conveyor;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.ResultSink;

/**
 * Makes one call of the single cash-outs that a loop reads together. Only those of one lane and the
 * same options share a call, since it is logged at the pace of its slowest lane.
 */
final class OpenBatches {
  private record Key(int lane, Origin origin, Duration patience, boolean wantsReceipts) {}

  private record Single(Key key, Decision decision, PayoutCall call) {}

  private final Payouts payouts;
  private final Map<Loop, Conveyor<Single>> byLoop = new ConcurrentHashMap<>();

  OpenBatches(Payouts payouts) {
    this.payouts = payouts;
  }

  /** Call it on the call's loop. {@code wait} is how long it had when it came. */
  void pay(PayoutCall call, List<Decision> decisions, Duration wait) {
    Decision first = decisions.getFirst();
    // One that names another must first ask about it.
    if (decisions.size() > 1 || !call.urgency().instant() || first.follows()) {
      payouts.pay(call, decisions);
    } else {
      payouts.requireGateways();
      var key = new Key(payouts.laneOf(first), call.origin(), wait, call.wantsReceipts());
      byLoop.computeIfAbsent(call.loop(), this::open).add(new Single(key, first, call));
    }
  }

  private Conveyor<Single> open(Loop loop) {
    return new Conveyor<>(
        loop,
        Intake.PIECE,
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
    // An answered call is let go, so that one slow bank keeps no neighbour's request in memory.
    var calls = new AtomicReferenceArray<@Nullable PayoutCall>(singles.size());
    for (Single single : singles) {
      calls.setPlain(decisions.size(), single.call());
      decisions.add(single.decision());
    }
    ResultSink<PayoutResult> sink =
        (index, result) ->
            Objects.requireNonNull(calls.getAndSet(index, null)).sink().put(0, result);
    Runnable leftDoor =
        () -> {
          for (int i = 0; i < calls.length(); i++) {
            PayoutCall call = calls.get(i);
            if (call != null) {
              call.leftDoor().run();
            }
          }
        };
    long deadline = singles.getFirst().call().deadline();
    payouts.start(
        new PayoutCall(
            loop,
            key.origin(),
            false,
            key.wantsReceipts(),
            Urgency.INSTANT,
            deadline,
            sink,
            leftDoor),
        decisions);
  }
}
