package org.tallyway.log.dispatch;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Remarks;
import org.tallyway.log.link.Delivered;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.ResultSink;

/**
 * One request's payouts, from their receipts to their results. The caller waits for a time of its
 * choosing, and the payouts go on after that. Used on the request's loop.
 */
public final class PayoutOrder implements Courier.Listener {

  private final Genesis genesis;
  private final ResultSink<PayoutResult> sink;

  /** Where each load stands in the request. */
  private final List<Integer> places = new ArrayList<>();

  /** By load, what the caller would be told now; null once it has been told. */
  private final List<PayoutResult.@Nullable Logged> untold = new ArrayList<>();

  /** Loads of which a try that did nothing does not show that they are unsent. */
  private final BitSet perhapsSent = new BitSet();

  private boolean ofFollowers;
  private int waiting;
  private Loop.@Nullable Timer deadline;

  public PayoutOrder(Genesis genesis, ResultSink<PayoutResult> sink) {
    this.genesis = genesis;
    this.sink = sink;
  }

  public static PayoutResult.Logged logged(
      Genesis genesis, DecisionResult.Issued issued, PaymentOutcome outcome) {
    String reference = new SlotId(issued.lane(), issued.slot()).reference(genesis);
    return new PayoutResult.Logged(issued, reference, outcome, Remarks.NONE, Optional.empty());
  }

  public static PayoutResult.Logged uncleared(Genesis genesis, DecisionResult.Pending pending) {
    return logged(genesis, pending.logged(), PaymentOutcome.NOT_SENT)
        .with(PaymentOutcome.NOT_SENT, pending.remarks(), Optional.empty());
  }

  /** For payouts that have a {@code ref}. */
  public static PayoutOrder ofFollowers(Genesis genesis, ResultSink<PayoutResult> sink) {
    var order = new PayoutOrder(genesis, sink);
    order.ofFollowers = true;
    return order;
  }

  /** Adds a payout that has its receipt, and gives what the courier is to carry. */
  public Courier.Load add(int index, DecisionResult.Issued issued) {
    return add(index, logged(genesis, issued, PaymentOutcome.NOT_SENT));
  }

  /** The same for a payout that was logged before, with what the ledger has just said of it. */
  public Courier.Load add(int index, PayoutResult.Logged soFar) {
    if (soFar.outcome() != PaymentOutcome.NOT_SENT) {
      perhapsSent.set(untold.size());
    }
    places.add(index);
    untold.add(soFar);
    waiting++;
    DecisionResult.Issued issued = soFar.issued();
    return new Courier.Load(new SlotId(issued.lane(), issued.slot()), issued.receipt());
  }

  /** Call it just before the loads leave. */
  public void waitAtMost(Loop loop, Duration wait) {
    if (wait.isPositive()) {
      untold.replaceAll(
          logged ->
              Objects.requireNonNull(logged).outcome() == PaymentOutcome.NOT_SENT
                  ? logged.with(PaymentOutcome.AT_BANK, Remarks.NONE, Optional.empty())
                  : logged);
      deadline = loop.schedule(wait, this::tellAll);
    } else {
      tellAll();
    }
  }

  @Override
  public void ended(int load, Delivered delivered) {
    update(load, delivered);
    tell(load);
  }

  @Override
  public void delayed(int load, PaymentOutcome soFar) {
    // A try that did nothing does not undo the doubt of an earlier one.
    PayoutResult.Logged before = untold.get(load);
    if (before != null && before.outcome() != PaymentOutcome.IN_DOUBT) {
      update(load, new Delivered(soFar));
    }
  }

  @Override
  public void taken() {
    sink.taken();
  }

  private void update(int load, Delivered delivered) {
    PayoutResult.Logged before = untold.get(load);
    if (before == null) {
      return;
    }
    // A gateway that is silent or in doubt does not show that a payout has not ended.
    boolean mayHaveEnded =
        before.outcome() == PaymentOutcome.UNKNOWN
            && delivered.outcome() == PaymentOutcome.IN_DOUBT;
    if (!mayHaveEnded && (delivered.isTaken() || !perhapsSent.get(load))) {
      // One that is parked is pending, until it is cancelled or listed.
      Optional<PaymentResult.Refused> refusal =
          delivered.refusal().filter(given -> given.reason() != PaymentResult.Refusal.PARKED);
      untold.set(load, before.with(delivered.outcome(), delivered.remarks(), refusal));
    }
  }

  private void tellAll() {
    for (int load = 0; load < untold.size(); load++) {
      PayoutResult.Logged soFar = untold.get(load);
      if (ofFollowers && soFar != null) {
        // It reads as on its way, but perhaps no gateway has had it, and its ref may yet fail.
        untold.set(load, soFar.withoutPrivatePart());
      }
      tell(load);
    }
  }

  private void tell(int load) {
    PayoutResult.Logged result = untold.set(load, null);
    if (result != null) {
      if (--waiting == 0 && deadline != null) {
        deadline.cancel();
      }
      sink.put(places.get(load), result);
    }
  }
}
