package org.tallyway.log.brakes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.brakes.Stop;
import org.tallyway.client.brakes.Stop.Subject;
import org.tallyway.log.book.AmountCipher;
import org.tallyway.log.callers.Acts;
import org.tallyway.log.callers.SettingsExchange;
import org.tallyway.log.clearing.Stops;
import org.tallyway.log.state.Lane;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Ibans;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.runtime.http.Caller;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.Routes.Access;
import org.tallyway.runtime.http.Scope;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;
import org.tallyway.runtime.store.Settings;

/** Stops one worker or account, lists the stops, and lifts one. Any log node may do each. */
public final class StopRoutes {
  /** Nodes compare all settings several times a second. */
  static final int MOST_STANDING = 2000;

  private static final int ID_DIGITS = 16;

  /** Reading decrypts every stop, so the orders that find the same settings share it. */
  private record Reading(Settings settings, Stops stops) {}

  private final Lane lane;
  private final SettingsExchange settings;
  private final Batches batches;
  private final Acts acts;
  private volatile Optional<Reading> lastReading = Optional.empty();

  public StopRoutes(Lane lane, SettingsExchange settings, Batches batches, Acts acts) {
    this.lane = lane;
    this.settings = settings;
    this.batches = batches;
    this.acts = acts;
  }

  public void addTo(Routes routes) {
    routes.post(Stop.PATH, Access.FREEZE, this::order);
    routes.get(Stop.PATH, Access.CALLER, this::list);
    routes.taking(Act.REASON).delete(Stop.PATH + "/{id}", Access.APPROVE, this::lift);
  }

  private void order(Exchange call) {
    Stop stop = stopIn(call);
    AmountCipher cipher = lane.amountCipher().orElseThrow(StopRoutes::keyMissing);
    Caller caller = call.caller();
    CompletableFuture<Map<String, Bytes>> recorded =
        current()
            .thenCompose(
                stops -> {
                  makeRoom(stops);
                  return acts.record(caller, "stop", stop.reason(), detailsOf(stop));
                })
            .thenApply(_ -> Stops.ordering(stop, cipher));
    call.after(
        everywhere(recorded, "The stop is ordered"),
        _ -> call.respond(Response.json(stop::writeFields)));
  }

  private Stop stopIn(Exchange call) {
    JsonValue asked =
        call.json().only(Set.of(Subject.WORKER, Subject.ACCOUNT, Stop.EXPIRES, Act.REASON));
    if (asked.has(Subject.WORKER) == asked.has(Subject.ACCOUNT)) {
      throw Problem.badRequest("Give either a 'worker' or an 'account'.");
    }
    Subject subject = Subject.read(asked);
    requireUsable(subject);
    String reason = Act.reason(asked.get(Act.REASON));
    if (reason.isBlank()) {
      throw Problem.badRequest("Give a 'reason', for whoever must decide to lift the stop.");
    }
    long now = nowMs();
    OptionalLong until =
        asked.has(Stop.EXPIRES)
            ? OptionalLong.of(asked.number(Stop.EXPIRES))
            : OptionalLong.empty();
    if (until.orElse(Long.MAX_VALUE) <= now) {
      throw Problem.badRequest("'expires_at_ms' has passed. It counts milliseconds since 1970.");
    }
    byte[] unique =
        new Encoder()
            .text(subject.name())
            .text(call.caller().name())
            .i64(now)
            .i64(batches.loop().nanoTime())
            .toArray();
    String id = Domain.FREEZES.hash(unique).hex().substring(0, ID_DIGITS);
    return new Stop(id, subject, reason, call.caller().name(), now, until);
  }

  /** A name that no decision can have would stop nothing, and pass for success. */
  private static void requireUsable(Subject subject) {
    String name = subject.name();
    if (name.getBytes(UTF_8).length > Decision.MAX_ID_BYTES
        || name.chars().anyMatch(Character::isISOControl)
        || (subject.isAccount() ? Stops.plain(name) : name).isEmpty()) {
      throw Problem.badRequest("No decision can have that '" + subject.kind() + "'.");
    }
    Optional<String> slip = subject.isAccount() ? slipIn(name.strip()) : Optional.empty();
    if (slip.isPresent()) {
      throw Problem.badRequest("Nothing is stopped, since " + slip.get() + ".");
    }
  }

  /** One word may be a bank's own token, which only looks like an IBAN once it is made plain. */
  private static Optional<String> slipIn(String account) {
    return Ibans.faultOf(Stops.plain(account))
        .filter(_ -> account.contains(" ") || Ibans.faultOf(account).isPresent());
  }

  private void makeRoom(Stops stops) {
    if (stops.standing(nowMs()).size() >= MOST_STANDING) {
      throw new Problem(
          409,
          "conflict",
          MOST_STANDING
              + " stops stand already, so this one is not ordered. Lift some, or freeze.");
    }
    Settings forgetting = stops.strikingOff(nowMs());
    if (!forgetting.isEmpty()) {
      var _ = settings.spread(forgetting);
    }
  }

  private void list(Exchange call) {
    if (!call.caller().has(Scope.FREEZE) && !call.caller().has(Scope.APPROVE)) {
      call.caller().require(Scope.READ);
    }
    call.after(
        current(),
        stops ->
            call.respond(
                Response.json(
                    out -> Json.writeList(out, "stops", stops.standing(nowMs()), Stop::write))));
  }

  private void lift(Exchange call) {
    String id = String.valueOf(call.parameter("id"));
    String reason = Act.reasonOf(call);
    Caller caller = call.caller();
    CompletableFuture<Map<String, Bytes>> recorded =
        current()
            .thenCompose(
                stops -> {
                  if (!stops.knows(id)) {
                    throw Problem.notFound("No stop has that id.");
                  }
                  return stops
                      .unlifted(id)
                      .map(
                          stop ->
                              acts.record(caller, "unstop", reason, detailsOf(stop))
                                  .thenRun(() -> {}))
                      .orElse(CompletableFuture.completedFuture(null));
                })
            .thenApply(_ -> Stops.lifting(id, nowMs()));
    call.after(
        everywhere(recorded, "The stop is lifted"),
        _ -> call.respond(Response.json(out -> out.writeStringField("id", id))));
  }

  private static Json.Fields detailsOf(Stop stop) {
    return out -> {
      out.writeStringField("stop", stop.id());
      stop.subject().writeFields(out);
      if (stop.expiresAtMs().isPresent()) {
        out.writeNumberField(Stop.EXPIRES, stop.endsAtMs());
      }
    };
  }

  private CompletableFuture<?> everywhere(
      CompletableFuture<Map<String, Bytes>> recorded, String done) {
    return batches.whenEverywhere(settings.change(recorded), done);
  }

  private CompletableFuture<Stops> current() {
    return settings.current().thenApply(this::stopsIn);
  }

  private Stops stopsIn(Settings known) {
    Reading reading =
        lastReading.filter(last -> last.settings().equals(known)).orElseGet(() -> read(known));
    lastReading = Optional.of(reading);
    return reading.stops();
  }

  private Reading read(Settings known) {
    return lane.machine()
        .map(machine -> new Stops(known, machine.store().amountKeys()))
        .filter(Stops::isWhole)
        .map(stops -> new Reading(known, stops))
        .orElseThrow(StopRoutes::keyMissing);
  }

  private static Problem keyMissing() {
    return Problem.unavailable("This node has yet to get its lane's keys. Ask another.");
  }

  private long nowMs() {
    return batches.clock().millis();
  }
}
