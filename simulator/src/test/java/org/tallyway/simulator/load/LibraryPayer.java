package org.tallyway.simulator.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.tallyway.client.engine.Collector;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.Sender;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.config.Trust;

/** An engine that uses the client library, with its queue, routes and repeats. */
final class LibraryPayer implements Payer {
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final Sender sender;
  private final Payouts payouts;

  LibraryPayer(Machines.Engine engine, Trust trust, RandomGenerator random, Payouts payouts) {
    this.payouts = payouts;
    sender =
        new Sender(
            engine.loop(), Endpoints.of(trust, ""), engine.multiplexed(), engine.serial(), random);
    sender.gatherAtMost(Priority.LONGEST_INSTANT_LIST / Work.SCALE);
  }

  LibraryPayer bounded(int mostWaiting) {
    if (mostWaiting != Trial.USUAL_BOUND) {
      sender.limitWaitingCashOuts(Math.ceilDiv(mostWaiting, Work.SCALE));
    }
    return this;
  }

  @Override
  public void pay(List<Decision> decisions, Priority priority, Runnable taken) {
    var answers = new Collector<PayoutResult>(decisions.size(), taken);
    sender.payOut(decisions, priority, TallywayClient.DEFAULT_PATIENCE, answers);
    var _ = answers.all().thenAccept(outcomes -> heard(decisions, priority, outcomes));
  }

  private void heard(List<Decision> sent, Priority priority, List<Outcome<PayoutResult>> outcomes) {
    List<Decision> again = new ArrayList<>();
    for (int i = 0; i < sent.size(); i++) {
      if (outcomes.get(i) instanceof Outcome.Answered<PayoutResult>(PayoutResult.Logged logged)
          && !(logged.isPending() && payouts.areFollowed())) {
        payouts.answered(sent.get(i).id(), logged.isExecuted());
      } else if (!(outcomes.get(i) instanceof Outcome.NotSent<PayoutResult>
          && payouts.withdrawIfJustOffered(sent.get(i).id()))) {
        again.add(sent.get(i));
      }
    }
    if (!again.isEmpty()) {
      sender.loop().schedule(PAUSE, () -> pay(again, priority, () -> {}));
    }
  }
}
