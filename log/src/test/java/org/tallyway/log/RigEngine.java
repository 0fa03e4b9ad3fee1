package org.tallyway.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.tallyway.client.brakes.BatchReport;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.client.brakes.Limits;
import org.tallyway.client.brakes.LimitsOrder;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.EventPage;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.payout.PayoutFilter;
import org.tallyway.client.payout.PayoutPage;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Origin;
import org.tallyway.log.brakes.BrakeRoutes;
import org.tallyway.log.intake.LookUps;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.Receipt;

/** An engine that uses the one-call API through one of a rig's nodes, and waits for each answer. */
record RigEngine(Rig rig, RigNode node) {
  static List<Decision> decisions(String bank, int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new Decision(
                    bank + "/" + i, "w", Kind.PAY, 100, "EUR", bank, "A" + i, null, null, null))
        .toList();
  }

  static boolean isWithheld(PayoutResult result) {
    return result instanceof PayoutResult.Logged logged
        && logged.isPending()
        && logged.equals(logged.withoutPrivatePart());
  }

  static boolean isWithheld(DecisionResult result) {
    return result instanceof DecisionResult.Pending(var logged, _, _)
        && logged.receipt().equals(Receipt.withoutPrivatePart(logged.receipt()));
  }

  List<PayoutResult> send(List<Decision> decisions) {
    return send(Origin.OPERATOR, decisions);
  }

  List<PayoutResult> send(Origin origin, List<Decision> decisions) {
    List<PayoutResult> results = new ArrayList<>();
    node.core
        .payouts()
        .pay(
            node.loop,
            origin,
            decisions,
            Priority.ofList(decisions.size()).urgency(),
            Duration.ofSeconds(1),
            (_, result) -> results.add(result));
    rig.run(1.5);
    assertThat(results).hasSameSizeAs(decisions);
    return results;
  }

  PayoutResult.Logged pay(Decision decision) {
    return (PayoutResult.Logged) send(List.of(decision)).getFirst();
  }

  void setLimits(Limits limits) {
    var routes =
        new BrakeRoutes(
            node.core.settings(), node.core.batches(), node.core.acts(), node.core::boardNow);
    var _ =
        rig.clock.await(routes.set(LimitsOrder.replacingAll(limits), () -> completedFuture(true)));
  }

  /**
   * Approves a batch of {@link #decisions}, and says how it stands once it has had time to be paid.
   */
  BatchReport approve(String batch, long count) {
    return approve(batch, new BatchSums(count, Map.of("EUR", 100 * count)));
  }

  BatchReport approve(String batch, BatchSums sums) {
    rig.clock.await(
        node.core.batches().approve(batch, "approver", sums, () -> completedFuture(true)));
    rig.run(3);
    return show(batch);
  }

  BatchReport show(String batch) {
    return rig.clock.await(node.core.batches().show(batch));
  }

  Payout lookUp(String id) {
    return rig.clock.await(lookUps().lookUp(id)).orElseThrow();
  }

  List<Payout> list(PayoutFilter filter) {
    List<Payout> all = new ArrayList<>();
    Optional<String> next = Optional.empty();
    do {
      PayoutPage page = rig.clock.await(lookUps().list(filter, next));
      all.addAll(page.payouts());
      next = page.next();
    } while (next.isPresent());
    return all;
  }

  List<Payout> needingPerson() {
    return list(PayoutFilter.NEEDING_PERSON);
  }

  List<PayoutEvent> events() {
    List<PayoutEvent> all = new ArrayList<>();
    for (EventPage page = rig.clock.await(lookUps().events(Optional.empty()));
        !page.events().isEmpty();
        page = rig.clock.await(lookUps().events(Optional.of(page.next())))) {
      all.addAll(page.events());
    }
    return all;
  }

  LookUps lookUps() {
    return new LookUps(node.core.payouts());
  }
}
