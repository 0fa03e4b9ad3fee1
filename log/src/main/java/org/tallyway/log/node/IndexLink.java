package org.tallyway.log.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tallyway.client.records.ExportPage;
import org.tallyway.client.records.LanePage;
import org.tallyway.client.records.OpenList;
import org.tallyway.client.records.Query;
import org.tallyway.client.records.RecordQueries;
import org.tallyway.log.LogCore;
import org.tallyway.log.intake.PayoutRoutes;
import org.tallyway.log.query.LanePages;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.IndexSettings;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.tls.NodeTrustManager;

/** A log node's side of the operator's index: it feeds the index, and passes questions on to it. */
final class IndexLink {
  private static final Duration TIMEOUT = Duration.ofSeconds(8);

  private record Target(URI url, String token) {}

  private final NodeContext context;
  private final LanePages pages;
  private final Supplier<Optional<IndexSettings>> settings;
  private final Supplier<Optional<Tokens>> tokens;
  private final HttpClient http;

  private IndexLink(NodeContext context, LanePages pages) {
    this.context = context;
    this.pages = pages;
    PartyDirectory files = context.config().files();
    Path tokenFile = files.token(Token.INDEX);
    settings = context.reloaded(files.index(), () -> IndexSettings.readIfPresent(files));
    tokens =
        context.reloaded(
            tokenFile, () -> Optional.of(tokenFile).filter(Files::exists).map(Tokens::read));
    http =
        HttpClient.open(
            context.newLoop("log-index"),
            HttpClient.Settings.DEFAULT.trusting(
                new NodeTrustManager(context::trust).only(IndexSettings.NAME)));
    context.reportConcerns(
        new IndexHealth(http, () -> settings.get().map(known -> known.address().url()))::concerns);
  }

  /** Adds the routes of its own, and gives the handler of searches. */
  static Consumer<Exchange> addTo(Routes routes, NodeContext context, LogCore core) {
    var link = new IndexLink(context, core.payouts().pages());
    routes
        .taking("lane", "slot", "events", "advance")
        .get(LanePage.PATH, Routes.Access.INDEX, link::givePage);
    routes
        .taking("lane", "slot")
        .get(LanePage.DECISIONS_PATH, Routes.Access.INDEX, link::giveDecisions);
    routes.get(
        LanePage.TRUST_PATH,
        Routes.Access.INDEX,
        call -> call.respond(Response.json(200, JsonFiles.text(context.trust()).getBytes(UTF_8))));
    for (String path : List.of(RecordQueries.TOTALS_PATH, RecordQueries.EXPORT_PATH)) {
      routes
          .taking("from", "to", "after")
          .get(path, Routes.Access.READ, call -> link.passOn(path, call));
    }
    for (String path :
        List.of(OpenList.OWED.path(), OpenList.HOLDS.path(), RecordQueries.BATCHES_PATH)) {
      // The index refuses those that do not apply.
      routes
          .taking("as_of", "cancelled", "from", "to", "limit", "after")
          .get(path, Routes.Access.READ, call -> link.passOn(path, call));
    }
    return call -> link.passOn(PayoutRoutes.PATH, call);
  }

  private void givePage(Exchange call) {
    give(
        call,
        pages.page(
            slotOf(call),
            Math.min(call.number("events"), Decoder.MAX_NUMBER),
            call.number("advance", 0) != 0),
        page -> page);
  }

  private void giveDecisions(Exchange call) {
    give(call, pages.decisions(slotOf(call)), found -> out -> out.list(found));
  }

  private long slotOf(Exchange call) {
    if (call.number("lane") != context.config().group()) {
      throw Problem.badRequest("This node holds only lane " + context.config().group() + ".");
    }
    return Math.min(call.number("slot"), Decoder.MAX_NUMBER);
  }

  private static <T> void give(
      Exchange call, CompletableFuture<Optional<T>> reading, Function<T, Wire> form) {
    reading.whenComplete(
        (_, _) ->
            call.guard(
                () -> {
                  T found =
                      reading
                          .join()
                          .orElseThrow(
                              () ->
                                  Problem.unavailable(
                                      "This replica has no leader, or lacks some of its history or a bank's key. See `tallyway status`."));
                  call.respond(Response.of(200, ExportPage.BYTES, form.apply(found).toBytes()));
                }));
  }

  private void passOn(String path, Exchange call) {
    Target index =
        settings
            .get()
            .flatMap(
                known -> tokens.get().map(its -> new Target(known.address().url(), its.newest())))
            .orElseThrow(
                () ->
                    new Problem(
                        400,
                        "no_index",
                        "This log node knows of no index. Start one with `tallyway up --index`, or set one up with `tallyway init index`."));
    var query = new Query(path);
    for (String name : call.queryNames()) {
      query = query.with(name, call.parameter(name));
    }
    Request request = Request.get(index.url(), query.text(), TIMEOUT).withToken(index.token());
    http.send(
        ExportPage.BYTES.equals(call.header("accept"))
            ? request.withHeader("accept", ExportPage.BYTES)
            : request,
        result -> call.respond(answerFor(result)));
  }

  private static Response answerFor(HttpResult result) {
    if (!(result instanceof HttpResult.Answered(Response answer))) {
      return Problem.unavailable(
              "The index does not answer. Start it with `tallyway up` or `tallyway node index`.")
          .response();
    } else if (answer.status() == 401) {
      return Problem.unavailable("The index refuses this log node's keys/index.token.").response();
    }
    return answer.status() == 200
        ? Response.of(
                200,
                Objects.requireNonNullElse(answer.header("content-type"), ExportPage.BYTES),
                answer.body())
            .withHeader("cache-control", "no-store")
        : Problem.from(answer).response();
  }
}
