package org.tallyway.log.brakes;

import com.fasterxml.jackson.core.JsonGenerator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.tallyway.client.brakes.BatchReport;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.client.brakes.Brakes;
import org.tallyway.client.brakes.HourUsed;
import org.tallyway.client.brakes.Limits;
import org.tallyway.client.brakes.LimitsOrder;
import org.tallyway.log.callers.Acts;
import org.tallyway.log.callers.SettingsExchange;
import org.tallyway.log.clearing.LimitSettings;
import org.tallyway.protocol.board.Status;
import org.tallyway.runtime.http.Caller;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.Routes.Access;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;

/** The HTTP side of limits and batches. */
public record BrakeRoutes(
    SettingsExchange settings, Batches batches, Acts acts, Supplier<Optional<Status>> board) {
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
        currentLimits().thenCompose(this::withUsed), fields -> call.respond(Response.json(fields)));
  }

  /** The hour is the board's. Without that or a lane, only how much is used is left out. */
  private CompletableFuture<Json.Fields> withUsed(Limits limits) {
    return board
        .get()
        .map(now -> batches.shares().used(now.timeMs()))
        .orElse(CompletableFuture.completedFuture(Optional.empty()))
        .thenApply(
            used ->
                out -> {
                  limits.writeFields(out);
                  if (used.isPresent()) {
                    Json.writeList(out, HourUsed.FIELD, used.get(), HourUsed::write);
                  }
                });
  }

  private CompletableFuture<Limits> currentLimits() {
    return settings.current().thenApply(LimitSettings::in);
  }

  /** It passes over what is used, so that a program can send back what it was shown. */
  private void setLimits(Exchange call) {
    JsonValue body =
        call.json()
            .only(
                Set.of(
                    "limits",
                    LimitsOrder.LIFT,
                    LimitsOrder.KEEP_OTHERS,
                    Act.REASON,
                    HourUsed.FIELD));
    LimitsOrder order = LimitsOrder.read(body);
    String reason = Act.reason(body.get(Act.REASON));
    Caller caller = call.caller();
    call.after(
        set(order, () -> acts.record(caller, "set_limits", reason, order::writeFields)),
        limits -> call.respond(Response.json(limits::writeFields)));
  }

  /** Gives the limits in force, once every lane has them and no restore could lose them. */
  public CompletableFuture<Limits> set(
      LimitsOrder order, Supplier<CompletableFuture<?>> recording) {
    CompletableFuture<Boolean> changed =
        settings.change(
            currentLimits()
                .thenCompose(
                    now -> {
                      refuseUnnamedLosses(order, now);
                      return recording.get().thenApply(_ -> LimitSettings.of(order.changesTo(now)));
                    }));
    return batches
        .whenEverywhere(changed, "The limits are set")
        .thenApply(_ -> LimitSettings.in(settings.known()));
  }

  private static void refuseUnnamedLosses(LimitsOrder order, Limits now) {
    List<String> losses = order.unnamedLosses(now);
    if (!losses.isEmpty()) {
      throw new Problem(
          409,
          Brakes.WOULD_LIFT,
          "This would remove %s. Give each an amount, or lift it by name."
              .formatted(String.join(", ", losses)));
    }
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
