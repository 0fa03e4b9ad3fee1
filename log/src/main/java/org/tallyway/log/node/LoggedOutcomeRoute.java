package org.tallyway.log.node;

import java.util.List;
import java.util.concurrent.Executor;
import org.tallyway.client.gateway.ReportJson;
import org.tallyway.client.log.LoggedOutcome;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;

/** Gives the payment side a slot's outcome as the book has it, which a rollback does not undo. */
public record LoggedOutcomeRoute(Lane lane, Executor readers) {
  public void addTo(Routes routes) {
    routes.taking("lane", "slot").get(LoggedOutcome.PATH, Routes.Access.GATEWAY, this::give);
  }

  private void give(Exchange call) {
    long slot = LockedKeyRoute.slotIn(lane, call);
    lane.whenCurrentAndLasting()
        .thenCompose(
            current ->
                lane.readBook(
                        book -> book.get(List.of(slot)).getFirst(),
                        (_, had) ->
                            had.map(LoggedOutcomeRoute::reportOf).orElse(PaymentReport.UNKNOWN),
                        readers)
                    .thenApply(report -> report.filter(_ -> current)))
        .thenAccept(
            report ->
                call.respond(
                    report
                        .map(its -> Response.json(out -> ReportJson.writeFields(out, its)))
                        .orElseGet(
                            () ->
                                Problem.unavailable(
                                        "This node may lack some of its lane's history.")
                                    .response())));
  }

  /** The ledger may have told of a cancellation, and lost it before its fact came here. */
  private static PaymentReport reportOf(Tracked had) {
    return had.cancelling() && !had.isFinished()
        ? PaymentReport.of(PaymentOutcome.CANCELLED)
        : had.report();
  }
}
