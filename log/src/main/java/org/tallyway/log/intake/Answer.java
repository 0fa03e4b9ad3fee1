package org.tallyway.log.intake;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Remarks;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.http.ResultSink;

/** What one row of a {@link Call} is told. */
public sealed interface Answer {
  /** Whether it has a slot, and no more. */
  record Decided(DecisionResult result) implements Answer {}

  /** How far a payout has come. */
  record Standing(PayoutResult.Logged payout) implements Answer {
    /** For a payout of which no more is known than its outcome. */
    public static Standing of(
        Genesis genesis, DecisionResult.Issued issued, PaymentOutcome outcome) {
      String reference = new SlotId(issued.lane(), issued.slot()).reference(genesis);
      return new Standing(
          new PayoutResult.Logged(issued, reference, outcome, Remarks.NONE, Optional.empty()));
    }
  }

  /** As the answer to a request for a payout. */
  default PayoutResult forPayout(Genesis genesis) {
    return switch (this) {
      case Standing(PayoutResult.Logged payout) -> payout;
      case Decided(DecisionResult.Pending pending) ->
          Standing.of(genesis, pending.logged(), PaymentOutcome.NOT_SENT)
              .payout()
              .with(PaymentOutcome.NOT_SENT, pending.remarks(), Optional.empty());
      case Decided(DecisionResult why) -> new PayoutResult.NotLogged(why);
    };
  }

  /** "Nothing was done" cannot be said of a row that an earlier try may have given a slot. */
  default Answer afterDoubt() {
    return this instanceof Decided(DecisionResult.Retry retry)
        ? new Decided(NoReceiptResults.leaderChanged(retry.id()))
        : this;
  }

  /** Gathers the results of a call that pays nothing. */
  static ResultSink<Answer> decided(int count, Consumer<List<DecisionResult>> done) {
    return ResultSink.whole(
        count, all -> done.accept(all.stream().map(each -> ((Decided) each).result()).toList()));
  }
}
