package org.tallyway.log.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.core.JsonGenerator;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.client.log.LogState;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.Control;
import org.tallyway.log.LogCore;
import org.tallyway.log.book.Origin;
import org.tallyway.log.brakes.BrakeRoutes;
import org.tallyway.log.brakes.StopRoutes;
import org.tallyway.log.intake.PayoutRoutes;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.replication.Replica;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.http.Routes.Access;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.rpc.CallerRoundTrips;
import org.tallyway.runtime.store.Act;

/** The engine's and the operator's HTTP API. */
public final class LogRoutes {
  public static final String DECISIONS_PATH = "/v1/decisions";

  /** How a request of decisions is read and answered. */
  public static final ListRequest.Form<Decision, DecisionResult> DECISIONS =
      new ListRequest.Form<>(
          "decisions", DecisionJson::read, DecisionResultJson::invalid, DecisionResultJson::write);

  private static final String LEADER_HEADER = "tallyway-leader";

  private LogRoutes() {}

  /** For a log that has no index. */
  public static void addTo(Routes routes, LogCore core, Operator operator) {
    addTo(
        routes,
        core,
        operator,
        call -> call.respond(Problem.unavailable("This log has no index.").response()));
  }

  static void addTo(Routes routes, LogCore core, Operator operator, Consumer<Exchange> search) {
    routes.get("/v1/keys", Access.CALLER, exchange -> exchange.respond(keys(operator)));
    routes.post(DECISIONS_PATH, Access.PAY, exchange -> decide(exchange, core));
    new PayoutRoutes(core.payouts(), core.acts(), search)
        .addTo(routes, exchange -> introducing(exchange, core));
    routes.get(
        "/v1/lanes",
        Access.CALLER,
        exchange -> answer(exchange, core.control().give(Control.Order.LOOK)));
    routes
        .taking(Act.REASON)
        .post(
            "/v1/pause",
            Access.MANAGE,
            exchange -> recordAndGive(Control.Order.PAUSE, exchange, core));
    routes
        .taking(Act.REASON)
        .post(
            "/v1/resume",
            Access.MANAGE,
            exchange -> recordAndGive(Control.Order.RESUME, exchange, core));
    new WriteOffRoutes(core.lane().number(), core.recovery().writeOffs(), core.acts())
        .addTo(routes);
    new BrakeRoutes(core.settings(), core.batches(), core.acts(), core::boardNow).addTo(routes);
    new StopRoutes(
            core.lane(),
            core.controls().payouts(),
            core.settings(),
            core.batches(),
            core.acts(),
            core.payouts().stopAnswers())
        .addTo(routes);
    routes
        .taking(Act.REASON)
        .post(
            "/v1/shutdown/begin",
            Access.MANAGE,
            exchange -> recordAndGive(Control.Order.BEGIN_SHUTDOWN, exchange, core));
    routes.post(
        "/v1/shutdown/end",
        Access.MANAGE,
        exchange ->
            answer(
                exchange,
                core.control().giveInTurn(Control.Order.END_SHUTDOWN, completedFuture(true))));
  }

  /** Lets a client on the node's own machine check receipts with no file of its own. */
  static void addTrust(Routes routes, Supplier<Trust> trust) {
    routes.get(
        "/v1/trust",
        Access.CALLER,
        exchange ->
            exchange.respond(Response.json(200, JsonFiles.text(trust.get()).getBytes(UTF_8))));
  }

  private static void decide(Exchange exchange, LogCore core) {
    exchange.leaveDoor();
    DECISIONS
        .handler(
            (decisions, done) -> {
              Urgency urgency = Priority.read(exchange, decisions.size()).urgencyOf(exchange);
              if (urgency.instant()) {
                core.payouts().front().noteCashOuts(decisions.size(), exchange.wasHeldBack());
              }
              exchange.pushBack(urgency.instant());
              core.payouts()
                  .front()
                  .decide(exchange.loop(), Origin.of(exchange.caller()), decisions, urgency, done);
            })
        .accept(introducing(exchange, core));
  }

  /** Lets the lead and the caller find each other. */
  private static Exchange introducing(Exchange exchange, LogCore core) {
    Replica<?> replica = core.lane().replica();
    exchange.instantWindow().ifPresent(core.payouts().front()::prepare);
    replica.noteCaller(
        Objects.requireNonNullElse(exchange.header(CallerRoundTrips.HEADER), ""),
        exchange.body().length);
    return exchange.amending(response -> namingLeader(response, replica));
  }

  /**
   * A follower tells the client who leads its lane, which saves the next request a hop. It looks as
   * it answers, since the request may have waited through an election.
   */
  private static Response namingLeader(Response response, Replica<?> replica) {
    if (replica.leading()) {
      return response;
    }
    return replica
        .successor()
        .or(replica::leader)
        .map(name -> response.withHeader(LEADER_HEADER, name))
        .map(named -> named.withHeader(Response.TERM_HEADER, "" + replica.standing().term()))
        .orElseGet(() -> response.withHeader(Response.NO_LEADER_HEADER, "true"));
  }

  /** A rotation waits until every node lists the new key. */
  private static Response keys(Operator operator) {
    return Response.json(200, Json.list("keys", operator.publicKeys(), JsonGenerator::writeString));
  }

  private static void recordAndGive(Control.Order order, Exchange exchange, LogCore core) {
    var recorded =
        core.acts().record(exchange.caller(), Codes.of(order), Act.reasonOf(exchange), _ -> {});
    answer(exchange, core.control().giveInTurn(order, recorded));
  }

  private static void answer(Exchange exchange, CompletableFuture<Optional<LogState>> given) {
    exchange.after(
        given,
        state ->
            exchange.respond(
                state
                    .map(all -> Response.json(all::writeFields))
                    .orElseGet(() -> Problem.unavailable("A lane has no leader.").response())));
  }
}
