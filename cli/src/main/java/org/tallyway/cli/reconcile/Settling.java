package org.tallyway.cli.reconcile;

import java.util.NavigableSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.tallyway.cli.doubts.GatewayQueries;
import org.tallyway.client.gateway.PaymentState;
import org.tallyway.gateway.doubt.DoubtPage;
import org.tallyway.gateway.doubt.Ruling;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.spend.AttemptNumber;

/** Rules payments executed on the word of their bank's statement. */
record Settling(GatewayQueries gateways, GatewayQueries asAdmin) {
  private static final int AT_ONCE = 32;

  /**
   * Gives the reference of each that is executed now. One that a rollback has put in doubt is left
   * to a person.
   */
  void settle(NavigableSet<SlotId> booked, Consumer<String> settled) {
    Stream.<Function<SlotId, DoubtPage>>of(gateways::atBank, gateways::doubts)
        .forEach(
            list -> {
              SlotId from = booked.ceiling(SlotId.FIRST);
              while (from != null) {
                DoubtPage page = list.apply(from);
                page.doubts().stream()
                    .filter(
                        held ->
                            booked.contains(held.doubt().slot())
                                && !held.doubt().cameBack()
                                && !AttemptNumber.isForgotten(held.doubt().attempt()))
                    .gather(
                        Gatherers.mapConcurrent(
                            AT_ONCE,
                            held ->
                                asAdmin.rule(
                                    held.doubt().slot(),
                                    held.attempt(),
                                    Ruling.EXECUTED,
                                    false,
                                    null)))
                    .filter(state -> state.status() == PaymentState.Status.EXECUTED)
                    .forEach(state -> settled.accept(state.reference()));
                from = page.more() ? booked.higher(page.doubts().getLast().doubt().slot()) : null;
              }
            });
  }
}
