package org.tallyway.log.intake;

import com.fasterxml.jackson.core.JsonGenerator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.tallyway.client.brakes.BatchReport;
import org.tallyway.client.gateway.PaymentJson;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutFilter;
import org.tallyway.client.payout.PayoutJson;
import org.tallyway.client.payout.PayoutQueries;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.client.payout.Spelling;
import org.tallyway.log.book.Origin;
import org.tallyway.log.callers.Acts;
import org.tallyway.log.query.Feed;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.ResultSink;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.Scope;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.store.Act;

/** The HTTP side of the one-call API. */
public final class PayoutRoutes {
  public static final String PATH = "/v1/payouts";

  private static final long USUAL_WAIT_MS = 10_000;
  private static final long LONGEST_WAIT_MS = 60_000;

  /** By default HAProxy gives an answer 50 s and nginx 60, and then counts the node as failed. */
  private static final long ANSWERED_WITHIN_MS = 45_000;

  private static final long USUAL_EVENT_WAIT_MS = 10_000;
  private static final long LONGEST_AGE_S = Duration.ofDays(36_500).toSeconds();

  private static final ListRequest.Form<Decision, PayoutResult> PAYOUTS =
      new ListRequest.Form<>(
          "decisions",
          Set.of("wait_ms", "priority", "receipts", "batch"),
          DecisionJson::read,
          (item, detail) -> new PayoutResult.NotLogged(DecisionResultJson.invalid(item, detail)),
          PayoutJson::write);

  private static final ListRequest.Form<String, PaymentResult> CANCELLATIONS =
      new ListRequest.Form<>(
          "ids",
          Set.of(Act.REASON, PayoutQueries.EXACT),
          id -> Decision.checkId(id.text()),
          (_, detail) ->
              new PaymentResult.Refused(PaymentResult.Refusal.INVALID_RECEIPT, detail, true),
          PaymentJson::write);

  private final Payouts payouts;
  private final Acts acts;
  private final Consumer<Exchange> search;

  /** {@code search} answers what only the index can. */
  public PayoutRoutes(Payouts payouts, Acts acts, Consumer<Exchange> search) {
    this.search = search;
    this.acts = acts;
    this.payouts = payouts;
  }

  /** {@code amended} gives each answer to a payout its last touches. */
  public void addTo(Routes routes, UnaryOperator<Exchange> amended) {
    routes.post(PATH, Routes.Access.PAY, call -> pay(amended.apply(call)));
    routes
        .taking(
            "id",
            "outcome",
            "needs_person",
            "older_than_s",
            "bank",
            "worker",
            "account",
            "reference",
            "batch",
            "ref",
            "replaces",
            "kind",
            "from",
            "to",
            "limit",
            "after")
        .get(PATH, Routes.Access.READ, this::look);
    routes.post(PATH + "/resume", Routes.Access.APPROVE, this::resume);
    routes.post(PATH + "/logged", Routes.Access.CALLER, this::logged);
    routes.post(PATH + "/spellings", Routes.Access.PAY, this::spellings);
    routes.taking(Act.REASON).post("/v1/cancellations", Routes.Access.CANCEL, this::cancel);
    routes
        .taking("after", "lane", "limit", "wait_ms")
        .get("/v1/events", Routes.Access.READ, this::events);
  }

  private void pay(Exchange call) {
    ListRequest<Decision, PayoutResult> request = PAYOUTS.read(call);
    List<Decision> decisions = request.items();
    JsonValue waitMs = request.option("wait_ms");
    Duration wait = waitOf(waitMs.isPresent() ? waitMs.number() : USUAL_WAIT_MS);
    Priority priority = Priority.read(request.option("priority"), call, decisions.size());
    boolean declined = request.option("receipts").isPresent() && !request.option("receipts").bool();
    JsonValue batch = request.option("batch");
    var origin =
        new Origin(
            call.caller().name(), batch.isPresent() ? BatchReport.checkName(batch.text()) : "");
    if (decisions.isEmpty()) {
      request.respond(List.of());
    } else {
      if (priority == Priority.INSTANT) {
        payouts.front().noteCashOuts(decisions.size(), call.wasHeldBack());
      }
      request.pushBack(priority == Priority.INSTANT);
      ResultSink<PayoutResult> sink =
          request.sink(call.loop(), declined ? PayoutJson::writeWithoutReceipt : PayoutJson::write);
      payouts
          .front()
          .pay(call.loop(), origin, decisions, priority.urgencyOf(call), wait, !declined, sink);
    }
  }

  private void cancel(Exchange call) {
    ListRequest<String, PaymentResult> request = CANCELLATIONS.read(call);
    String reason = Act.reason(request.option(Act.REASON), call);
    JsonValue exactly = request.option(PayoutQueries.EXACT);
    boolean exact = exactly.isPresent() && exactly.bool();
    call.after(
        acts.record(call.caller(), "cancel", reason, request.items())
            .thenComposeAsync(_ -> payouts.cancel(call.loop(), request.items(), exact), call.loop())
            .thenCompose(acts::whenSettled),
        request::respond);
  }

  private void resume(Exchange call) {
    JsonValue body =
        Json.parseKeyed(call.body())
            .only(Set.of("ids", PayoutQueries.SEEN, "bank", "over_limit", Act.REASON));
    if (body.has("bank") || body.has("over_limit")) {
      throw Problem.badRequest(
          "Name what is to be paid: list it with GET /v1/payouts?needs_person=1&bank=BANK, and give those 'ids'.");
    }
    List<String> ids = idsIn(body);
    Map<String, Long> seenAtMs = seenIn(body, Set.copyOf(ids));
    call.after(
        acts.record(call.caller(), "resume_payouts", Act.reason(body.get(Act.REASON)), ids)
            .thenComposeAsync(
                _ -> payouts.resuming().ids(call.caller().name(), ids, seenAtMs), call.loop()),
        resumed -> call.respond(Response.json(resumed::writeFields)));
  }

  private static Map<String, Long> seenIn(JsonValue body, Set<String> ids) {
    Map<String, Long> times = new HashMap<>();
    JsonValue seen = body.get(PayoutQueries.SEEN);
    if (seen.isPresent()) {
      seen.names().forEach(id -> times.put(id, seen.number(id)));
    }
    if (!ids.containsAll(times.keySet())
        || times.values().stream().anyMatch(ms -> ms < 0 || ms > Decoder.MAX_NUMBER)) {
      throw Problem.badRequest("'seen_at_ms' may only give the outcome_at_ms of some of 'ids'.");
    }
    return times;
  }

  private void logged(Exchange call) {
    // Paying a table starts with this call.
    if (!call.caller().has(Scope.PAY)) {
      call.caller().require(Scope.READ);
    }
    List<String> ids = idsIn(Json.parse(call.body()).only(Set.of("ids")));
    call.after(
        payouts.heldAmong(ids),
        found ->
            respondWith(
                call,
                ids.stream().filter(found.payouts()::containsKey).toList(),
                ids.stream().filter(found.barred()::contains).toList()));
  }

  private void spellings(Exchange call) {
    List<Spelling> rows = Json.parse(call.body()).only(Set.of("rows")).list("rows", Spelling::read);
    if (rows.size() > ListRequest.MAX_ITEMS) {
      throw Problem.badRequest("Give at most " + ListRequest.MAX_ITEMS + " rows.");
    }
    call.after(
        payouts.respeltAmong(rows), found -> call.respond(Response.json(found::writeFields)));
  }

  private static void respondWith(Exchange call, List<String> ids, List<String> barred) {
    call.respond(
        Response.json(
            out -> {
              Json.writeList(out, "ids", ids, JsonGenerator::writeString);
              if (!barred.isEmpty()) {
                Json.writeList(out, "barred", barred, JsonGenerator::writeString);
              }
            }));
  }

  private static List<String> idsIn(JsonValue body) {
    List<String> ids = body.list("ids", JsonValue::text);
    if (ids.size() > ListRequest.MAX_ITEMS) {
      throw Problem.badRequest("Give at most " + ListRequest.MAX_ITEMS + " ids.");
    }
    return ids;
  }

  private void look(Exchange call) {
    if (Stream.of("worker", "account", "reference", "batch", "ref", "replaces", "kind")
            .anyMatch(name -> call.parameter(name) != null)
        || (call.parameter("needs_person") == null
            && Stream.of("rejected", "returned", "cancelled")
                .anyMatch(failure -> failure.equals(call.parameter("outcome"))))) {
      Optional.ofNullable(call.parameter("bank")).ifPresent(payouts::knownBank);
      search.accept(call);
      return;
    }
    String id = call.parameter("id");
    if (id == null) {
      call.takesOnly("outcome", "needs_person", "older_than_s", "bank", "after");
      call.after(
          payouts.questions().list(filter(call), cursor(call), call::isAbandoned),
          page -> call.respond(Response.json(out -> page.writeFields(out, payouts.nowMs()))));
      return;
    }
    call.takesOnly("id");
    call.after(
        payouts.questions().lookUp(id),
        found -> {
          Payout payout = found.orElse(null);
          call.respond(
              payout == null
                  ? new Problem(404, PayoutQueries.NO_SUCH_ID, "No decision has this id.")
                      .response()
                  : Response.json(out -> payout.writeFields(out, payouts.nowMs())));
        });
  }

  private PayoutFilter filter(Exchange call) {
    Optional<PaymentOutcome> outcome =
        Optional.ofNullable(call.parameter("outcome")).map(PaymentOutcome::of);
    boolean needsPerson = call.number("needs_person", 0) != 0;
    if (outcome.isEmpty() && !needsPerson) {
      throw Problem.badRequest(
          "Give 'id', 'worker', 'bank' with 'account', 'reference', 'batch', 'outcome' or 'needs_person=1'.");
    }
    return new PayoutFilter(
        outcome,
        needsPerson,
        Duration.ofSeconds(Math.min(call.number("older_than_s", 0), LONGEST_AGE_S)),
        Optional.ofNullable(call.parameter("bank")).map(payouts::knownBank));
  }

  private void events(Exchange call) {
    long limit = call.number("limit", Feed.MOST_EVENTS);
    if (limit < 1 || limit > Feed.MOST_EVENTS) {
      throw Problem.badRequest("'limit' must be from 1 to " + Feed.MOST_EVENTS + ".");
    }
    var wish =
        new Feed.Wish(
            cursor(call),
            call.parameter("lane") == null
                ? OptionalInt.empty()
                : OptionalInt.of((int) Math.min(call.number("lane", 0), Genesis.MAX_LANES)),
            (int) limit,
            waitOf(call.number("wait_ms", USUAL_EVENT_WAIT_MS)));
    call.after(
        payouts.questions().feed().page(wish, call::isAbandoned),
        page -> call.respond(Response.json(200, page)));
  }

  private static Optional<String> cursor(Exchange call) {
    return Optional.ofNullable(call.parameter("after"));
  }

  private static Duration waitOf(long millis) {
    if (millis < 0 || millis > LONGEST_WAIT_MS) {
      throw Problem.badRequest("'wait_ms' must be from 0 to " + LONGEST_WAIT_MS + ".");
    }
    return Duration.ofMillis(Math.min(millis, ANSWERED_WITHIN_MS));
  }
}
