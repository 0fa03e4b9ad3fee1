package org.tallyway.log.dispatch;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.log.link.Gateways;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;

/**
 * Waits for one call's repeats of cash-outs that are at their banks. An engine repeats thousands
 * when a leader is lost, so it asks about them by slot and presents none. It can only say "paid".
 * The payouts are known by their places in the call.
 *
 * @param untilNanos when to stop waiting
 * @param careful takes all the others
 */
public record RepeatsInFlight(
    Gateways gateways,
    Loop loop,
    long untilNanos,
    BiConsumer<Integer, Issued> paid,
    Consumer<Map<Integer, Issued>> careful) {
  /** If their gateway is lost too, each round costs a look-up for each. */
  private static final Duration PAUSE = Duration.ofMillis(300);

  private static final PaymentReport PAID = PaymentReport.of(PaymentOutcome.PAID);

  /** Call it on the loop. */
  public void follow(SortedMap<Integer, Issued> payouts) {
    List<SlotId> slots =
        payouts.values().stream().map(it -> new SlotId(it.lane(), it.slot())).toList();
    gateways.follow(loop, slots, reports -> heard(payouts, reports));
  }

  private void heard(SortedMap<Integer, Issued> payouts, List<PaymentReport> reports) {
    SortedMap<Integer, Issued> atBanks = new TreeMap<>();
    SortedMap<Integer, Issued> others = new TreeMap<>();
    boolean inTime = loop.nanoTime() + PAUSE.toNanos() - untilNanos < 0;
    var each = reports.iterator();
    payouts.forEach(
        (place, payout) -> {
          PaymentReport report = each.next();
          if (report.equals(PAID)) {
            paid.accept(place, payout);
          } else {
            (inTime && report.outcome() == PaymentOutcome.AT_BANK ? atBanks : others)
                .put(place, payout);
          }
        });
    if (!others.isEmpty()) {
      careful.accept(others);
    }
    if (!atBanks.isEmpty()) {
      loop.schedule(PAUSE, () -> follow(atBanks));
    }
  }
}
