package org.tallyway.board.http;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.tallyway.board.serve.BoardService;
import org.tallyway.board.serve.Desk;
import org.tallyway.board.serve.Priority;
import org.tallyway.board.serve.Visit;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.json.CertifiedJson;
import org.tallyway.client.board.json.DemandJson;
import org.tallyway.client.board.json.EvidenceJson;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.ListRequest;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.json.Json;

/** The routes of the public port. None of a handler's work is done on the connection's loop. */
public final class BoardRoutes {
  private final BoardService service;
  private final Desk desk;
  private final Genesis genesis;

  public BoardRoutes(BoardService service, Genesis genesis) {
    this.service = service;
    this.desk = service.desk();
    this.genesis = genesis;
  }

  public void addTo(Routes routes) {
    get(
        routes,
        "/v1/status",
        Priority.STATUS,
        (visit, _) -> out -> StatusJson.status(out, visit.tip(), genesis));
    get(
        routes,
        "/v1/funds",
        Priority.STATUS,
        (visit, _) ->
            out -> StatusJson.funds(out, visit.status(), visit.tip().head().funds(), genesis));
    get(routes, "/v1/windows/{lane}/{window}", Priority.STATUS, RecordsJson::window);
    get(routes, "/v1/convictions", Priority.PAGES, RecordsJson::convictions);
    get(routes, "/v1/demands", Priority.PAGES, RecordsJson::openDemands);
    get(routes, "/v1/blocks", Priority.PAGES, RecordsJson::blocks);
    post(
        routes,
        "/v1/demands",
        DemandJson.FORM,
        (visit, request) -> service.submissions().demand(visit, request.items()));
    post(
        routes,
        "/v1/evidence",
        EvidenceJson.FORM,
        (visit, request) ->
            service.submissions().report(visit, EvidenceJson.reports(request, genesis)));
    for (BoardService.Endpoint<?, ?> endpoint : service.endpoints()) {
      endpoint
          .publicPriority()
          .ifPresent(
              priority ->
                  routes.post(
                      endpoint.call().path(),
                      Routes.Access.PUBLIC,
                      exchange ->
                          respond(
                              exchange,
                              service.handle(
                                  endpoint,
                                  priority.apply(exchange.body().length),
                                  Optional.of(exchange),
                                  exchange.body()),
                              "application/octet-stream")));
    }
  }

  private void get(
      Routes routes,
      String path,
      Priority priority,
      BiFunction<Visit, Exchange, Json.Fields> page) {
    (priority == Priority.PAGES ? routes.taking("from", "limit", "local") : routes.taking("local"))
        .get(
            path,
            Routes.Access.PUBLIC,
            exchange ->
                json(
                    exchange,
                    priority,
                    turn ->
                        visit(exchange, turn)
                            .thenApply(
                                visit ->
                                    CertifiedJson.object(
                                        visit.certify(page.apply(visit, exchange))))));
  }

  private <T> void post(
      Routes routes,
      String path,
      ListRequest.Form<T, Progress> form,
      BiFunction<Visit, ListRequest<T, Progress>, CompletableFuture<Certified<List<Progress>>>>
          submit) {
    routes
        .taking("local")
        .post(
            path,
            Routes.Access.PUBLIC,
            exchange -> {
              Priority priority = Priority.bySize(exchange.body().length);
              json(
                  exchange,
                  priority,
                  turn -> {
                    ListRequest<T, Progress> request = form.read(exchange);
                    return visit(exchange, turn)
                        .thenCompose(visit -> submit.apply(visit, request))
                        .thenApply(results -> CertifiedJson.results(form, request, results));
                  });
            });
  }

  private CompletableFuture<Visit> visit(Exchange exchange, Desk.Turn turn) {
    String local = exchange.parameter("local");
    if (local != null && !local.equals("0") && !local.equals("1")) {
      throw Problem.badRequest("'local' must be 0 or 1.");
    }
    return "1".equals(local) ? desk.local(turn) : desk.current(turn);
  }

  private void json(
      Exchange exchange, Priority priority, Function<Desk.Turn, CompletableFuture<byte[]>> work) {
    respond(
        exchange,
        desk.take(priority, Optional.of(exchange), exchange.body().length, work),
        "application/json");
  }

  private static void respond(
      Exchange exchange, CompletableFuture<byte[]> body, String contentType) {
    body.whenComplete(
        (bytes, failure) ->
            exchange.respond(
                failure instanceof Problem problem
                    ? problem.response()
                    : Response.of(200, contentType, bytes)
                        .withHeader("cache-control", "no-store")));
  }
}
