package org.tallyway.log.brakes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.brakes.BatchReport;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.client.brakes.Brakes;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.Routes.Access;
import org.tallyway.runtime.json.JsonValue;

/** The HTTP side of {@link Batches}. */
public record BatchRoutes(Batches batches) {
  private static final String PATH = Brakes.BATCHES_PATH + "{name}";

  public void addTo(Routes routes) {
    routes.get(PATH, Access.READ, call -> answer(call, batches.show(nameIn(call))));
    routes.post(PATH + "/approve", Access.APPROVE, this::approve);
    routes.post(PATH + "/cancel", Access.CANCEL, this::cancel);
  }

  private void approve(Exchange call) {
    JsonValue body = call.json().only(Set.of("count", "totals", "reason"));
    answer(
        call,
        batches.approve(
            nameIn(call), call.caller().name(), BatchSums.read(body), () -> completedFuture(true)));
  }

  private void cancel(Exchange call) {
    answer(call, batches.cancel(nameIn(call), () -> completedFuture(true)));
  }

  private static String nameIn(Exchange call) {
    return BatchReport.checkName(String.valueOf(call.parameter("name")));
  }

  private static void answer(Exchange call, CompletableFuture<BatchReport> report) {
    call.after(report, its -> call.respond(Response.json(its::writeFields)));
  }
}
