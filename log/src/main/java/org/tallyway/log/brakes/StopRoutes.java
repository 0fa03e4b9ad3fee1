package org.tallyway.log.brakes;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tallyway.client.brakes.Stop;
import org.tallyway.client.brakes.Stop.Subject;
import org.tallyway.client.control.LogControls;
import org.tallyway.log.book.AmountCipher;
import org.tallyway.log.book.Calendar;
import org.tallyway.log.callers.Acts;
import org.tallyway.log.callers.LateOrders;
import org.tallyway.log.callers.SettingsExchange;
import org.tallyway.log.clearing.Stops;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.state.Banks;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.Operator;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.crypto.Domain;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.runtime.http.Caller;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.Routes.Access;
import org.tallyway.runtime.http.SameRelease;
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
  private final Operator operator;
  private final Calendar clock;
  private final SettingsExchange settings;
  private final Batches batches;
  private final Acts acts;
  private final StopAnswers answers;
  private volatile Optional<Reading> lastReading = Optional.empty();

  public StopRoutes(
      Lane lane,
      PayoutWorld world,
      SettingsExchange settings,
      Batches batches,
      Acts acts,
      StopAnswers answers) {
    operator = world.operator();
    clock = world.rules().clock();
    this.answers = answers;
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
    Stop asked = stopIn(call);
    long seen = LateOrders.seenIn(call.json());
    AmountCipher cipher = lane.amountCipher().orElseThrow(StopRoutes::keyMissing);
    Caller caller = call.caller();
    CompletableFuture<Stop> recorded =
        current()
            .thenCompose(
                stops -> {
                  Stop stop = named(asked, stops, cipher);
                  if (stops.unlifted(stop.id()).isEmpty()) {
                    LateOrders.requireSeen(
                        seen,
                        idsOf(asked, cipher)
                            .takeWhile(id -> !id.equals(stop.id()))
                            .mapToLong(stops::liftedAtMs));
                    makeRoom(stops);
                  }
                  return acts.record(caller, "stop", stop.reason(), detailsOf(stop))
                      .thenApply(_ -> stop);
                });
    // A repeat is written again, so that it outlasts an earlier order to lift whose fate is
    // unknown.
    call.after(
        everywhere(recorded.thenApply(stop -> Stops.ordering(stop, cipher)), "The stop is ordered")
            .thenCompose(_ -> inForce(recorded.join(), caller)),
        answer -> call.respond(Response.json(answer::writeFields)));
  }

  private CompletableFuture<Stop.InForce> inForce(Stop stop, Caller caller) {
    return SameRelease.isFinished()
        ? answers
            .notHeldBackBy(stop.id())
            .thenApply(
                left ->
                    new Stop.InForce(
                        stop, Optional.of(caller.has(Scope.READ) ? left : left.withoutIds())))
        : CompletableFuture.completedFuture(new Stop.InForce(stop, Optional.empty()));
  }

  /** Every node gives a repeat of an order the same id, until that stop has ended. */
  private Stop named(Stop asked, Stops stops, AmountCipher cipher) {
    String id =
        idsOf(asked, cipher).filter(each -> !stops.hasEnded(each, clock)).findFirst().orElseThrow();
    Stop first = stops.unlifted(id).orElse(asked);
    return new Stop(
        id,
        asked.subject(),
        asked.reason(),
        asked.caller(),
        first.atMs(),
        (first.endsAtMs() > asked.endsAtMs() ? first : asked).expiresAtMs());
  }

  /**
   * Those that like orders take in turn. They are not encrypted, so they must not give the name
   * away.
   */
  private static Stream<String> idsOf(Stop asked, AmountCipher cipher) {
    return LongStream.iterate(0, turn -> turn + 1)
        .mapToObj(
            turn ->
                cipher.encrypt(
                    out ->
                        out.text(asked.subject().kind())
                            .text(asked.subject().name())
                            .text(asked.caller())
                            .text(asked.reason())
                            .number(turn)))
        .map(order -> Domain.FREEZES.hash(order.toBytes()).hex().substring(0, ID_DIGITS));
  }

  /** It has no id yet. */
  private Stop stopIn(Exchange call) {
    JsonValue asked =
        call.json()
            .only(
                Set.of(
                    Subject.WORKER, Subject.ACCOUNT, Stop.EXPIRES, Act.REASON, LogControls.SEEN));
    if (asked.has(Subject.WORKER) == asked.has(Subject.ACCOUNT)) {
      throw Problem.badRequest("Give either a 'worker' or an 'account'.");
    }
    Subject subject = Subject.read(asked);
    StopSubjects.requireUsable(subject, accountForms());
    String reason = Act.reason(asked.get(Act.REASON));
    if (reason.isBlank()) {
      throw Problem.badRequest("Give a 'reason', for whoever must decide to lift the stop.");
    }

    OptionalLong until =
        asked.has(Stop.EXPIRES)
            ? OptionalLong.of(asked.number(Stop.EXPIRES))
            : OptionalLong.empty();
    if (until.orElse(Long.MAX_VALUE) <= clock.reachedMillis()) {
      throw Problem.badRequest("'expires_at_ms' has passed. It counts milliseconds since 1970.");
    }
    return new Stop("", subject, reason, call.caller().name(), clock.millis(), until);
  }

  /** Both the lane's and this node's, since one may be about to replace the other. */
  private List<AccountForm> accountForms() {
    Banks banks = operator.banksNow();
    Terms terms = lane.newestTerms().orElse(Terms.NONE);
    return banks.names().stream()
        .flatMap(
            bank ->
                Stream.concat(
                    Stream.of(banks.formUnder(terms.of(bank))),
                    banks.key(bank).map(BankKey::accounts).stream()))
        .distinct()
        .toList();
  }

  private void makeRoom(Stops stops) {
    if (stops.standing(clock).size() >= MOST_STANDING) {
      throw new Problem(
          409,
          "conflict",
          MOST_STANDING
              + " stops stand already, so this one is not ordered. Lift some, or freeze.");
    }
    Settings forgetting = stops.strikingOff(clock);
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
                    out -> {
                      Json.writeList(out, "stops", stops.standing(clock), Stop::write);
                      out.writeStringField(LogControls.SEEN, Long.toString(stops.lastLiftedAtMs()));
                    })));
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
            .thenApply(_ -> Stops.lifting(id, clock.millis()));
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
}
