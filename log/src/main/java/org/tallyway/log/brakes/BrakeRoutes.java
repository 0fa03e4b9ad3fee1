package org.tallyway.log.brakes;

import com.fasterxml.jackson.core.JsonGenerator;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.tallyway.client.brakes.BatchReport;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.client.brakes.Brakes;
import org.tallyway.client.brakes.Limits;
import org.tallyway.log.callers.Acts;
import org.tallyway.log.callers.SettingsExchange;
import org.tallyway.log.clearing.Clearing;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.Routes.Access;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.store.Act;

/** The HTTP side of limits and batches. */
public record BrakeRoutes(SettingsExchange settings, Batches batches, Acts acts) {
  private static final String BATCH = Brakes.BATCHES_PATH + "{name}";

  public void addTo(Routes routes) {
    routes.get(Brakes.LIMITS_PATH, Access.READ, this::showLimits);
    routes.put(Brakes.LIMITS_PATH, Access.MANAGE, this::setLimits);
    routes.get(
        Brakes.OPEN_PATH,
        Access.READ,
        call ->
            call.after(
                batches.open(),
                names ->
                    call.respond(
                        Response.json(
                            out ->
                                Json.writeList(out, "open", names, JsonGenerator::writeString)))));
    routes.get(BATCH, Access.READ, call -> answer(call, batches.show(nameIn(call))));
    routes.post(BATCH + "/approve", Access.APPROVE, this::approve);
    routes.taking(Act.REASON).post(BATCH + "/cancel", Access.CANCEL, this::cancel);
  }

  private void showLimits(Exchange call) {
    call.after(
        settings.refresh(),
        current -> {
          if (!current) {
            throw Problem.unavailable(
                "No lane has a leader that is known to have its whole history.");
          }
          call.respond(Response.json(Clearing.limitsIn(settings.known())::writeFields));
        });
  }

  private void setLimits(Exchange call) {
    Limits limits = Limits.read(call.json().only(Set.of("limits", Act.REASON)));
    var recorded =
        acts.record(
            call.caller(),
            "set_limits",
            Act.reason(call.json().get(Act.REASON)),
            limits::writeFields);
    call.after(set(limits, recorded), _ -> call.respond(Response.json(limits::writeFields)));
  }

  /** Completes once every lane has them, and no restore could lose them. */
  public CompletableFuture<?> set(Limits limits, CompletableFuture<?> recorded) {
    return settings
        .change(Clearing.LIMITS, Clearing.asSetting(limits), recorded)
        .thenCompose(
            everywhere -> {
              if (!everywhere) {
                throw SettingsExchange.unknown();
              }
              return batches.whenAllIsLasting("The limits are set");
            });
  }

  private void approve(Exchange call) {
    BatchSums sums = BatchSums.read(call.json().only(Set.of("count", "totals", Act.REASON)));
    answer(
        call,
        batches.approve(
            nameIn(call),
            call.caller().name(),
            sums,
            recording(
                call,
                "approve_batch",
                Act.reason(call.json().get(Act.REASON)),
                sums::writeFields)));
  }

  private void cancel(Exchange call) {
    answer(
        call,
        batches.cancel(nameIn(call), recording(call, "cancel_batch", Act.reasonOf(call), _ -> {})));
  }

  private Supplier<CompletableFuture<?>> recording(
      Exchange call, String action, String reason, Json.Fields more) {
    String name = nameIn(call);

    return () ->
        acts.record(
            call.caller(),
            action,
            reason,
            out -> {
              out.writeStringField("batch", name);
              more.write(out);
            });
  }

  private static String nameIn(Exchange call) {
    // Of a name's characters, clients escape only the colon.
    return BatchReport.checkName(String.valueOf(call.parameter("name")).replaceAll("%3[aA]", ":"));
  }

  private static void answer(Exchange call, CompletableFuture<BatchReport> report) {
    call.after(report, its -> call.respond(Response.json(its::writeFields)));
  }
}
