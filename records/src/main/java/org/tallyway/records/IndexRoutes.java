package org.tallyway.records;

import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tallyway.client.records.ExportPage;
import org.tallyway.client.records.RecordQueries;
import org.tallyway.client.records.SearchPage;
import org.tallyway.client.records.Times;
import org.tallyway.runtime.http.Exchange;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Routes;
import org.tallyway.runtime.store.DamagedException;

/** The index's HTTP side. Only log nodes call it, once they have checked their own caller. */
record IndexRoutes(Answers answers, Executor threads) {
  private static final int USUAL_IN_PAGE = 100;
  private static final int MOST_IN_PAGE = 1000;

  /** About 1.5 MB, and 13 MB of the longest decisions. */
  private static final int ROWS_IN_BYTES = 8192;

  private static final long END_OF_TIME_MS = Instant.parse("9999-12-31T00:00:00Z").toEpochMilli();

  void addTo(Routes routes) {
    serve(
        routes,
        "/v1/payouts",
        this::search,
        "worker",
        "bank",
        "account",
        "reference",
        "batch",
        "from",
        "to",
        "limit",
        "after");
    serve(routes, RecordQueries.TOTALS_PATH, this::totals, "from", "to");
    serve(routes, RecordQueries.EXPORT_PATH, this::export, "from", "to", "after");
  }

  private void serve(
      Routes routes, String path, Function<Exchange, Response> answer, String... query) {
    routes
        .taking(query)
        .get(
            path,
            Routes.Access.INDEX,
            call ->
                threads.execute(
                    () ->
                        call.guard(
                            () -> {
                              try {
                                call.respond(answer.apply(call));
                              } catch (DamagedException damage) {
                                // The guard would answer 500, and go on with the same files.
                                Thread.currentThread()
                                    .getUncaughtExceptionHandler()
                                    .uncaughtException(Thread.currentThread(), damage);
                                throw damage;
                              }
                            })));
  }

  private Response search(Exchange call) {

    List<String> given =
        Stream.of("worker", "account", "reference", "batch")
            .filter(name -> call.parameter(name) != null)
            .toList();
    String bank = call.parameter("bank");
    if (given.size() != 1 || given.contains("account") != (bank != null)) {
      throw Problem.badRequest(
          "Give one of 'worker', 'reference', 'batch', and 'bank' with 'account'.");
    }
    long limit = call.number("limit", USUAL_IN_PAGE);
    if (limit < 1 || limit > MOST_IN_PAGE) {
      throw Problem.badRequest("'limit' must be from 1 to " + MOST_IN_PAGE + ".");
    }
    String text = Objects.requireNonNull(call.parameter(given.getFirst()));
    if (text.isEmpty()) {
      throw Problem.badRequest("'" + given.getFirst() + "' must not be empty.");
    }
    long toMs = end(call).orElse(END_OF_TIME_MS);
    OptionalLong fromMs = time(call, "from");
    RowKey below = cursor(call).map(RowKey.firstAt(toMs)::orEarlier).orElse(RowKey.firstAt(toMs));
    Function<Term, SearchPage> by = term -> answers.search(term, fromMs, below, (int) limit);
    SearchPage page =
        switch (given.getFirst()) {
          case "worker" -> by.apply(Term.worker(text));
          case "batch" -> by.apply(Term.batch(text));
          case "account" -> by.apply(Term.account(Objects.requireNonNull(bank), text));
          default -> answers.searchReference(text, fromMs, below);
        };
    return Response.json(page::writeFields);
  }

  private Response totals(Exchange call) {

    Supplier<Problem> missing = () -> Problem.badRequest("Give 'from' and 'to'.");
    return Response.json(
        answers.totals(time(call, "from").orElseThrow(missing), end(call).orElseThrow(missing))
            ::writeFields);
  }

  private Response export(Exchange call) {

    if (call.parameter("from") == null && cursor(call).isEmpty()) {
      throw Problem.badRequest("Give 'from' or 'after'.");
    }
    RowKey start = RowKey.firstAt(time(call, "from").orElse(0));

    long toMs = end(call).orElse(END_OF_TIME_MS);
    boolean asBytes = ExportPage.BYTES.equals(call.header("accept"));
    ExportPage page =
        answers.export(start, cursor(call), toMs, asBytes ? ROWS_IN_BYTES : MOST_IN_PAGE);

    return asBytes
        ? Response.of(200, ExportPage.BYTES, page.toBytes())
        : Response.json(page::writeFields);
  }

  private static OptionalLong end(Exchange call) {
    OptionalLong toMs = time(call, "to");
    if (toMs.orElse(Long.MAX_VALUE) < time(call, "from").orElse(0)) {
      throw Problem.badRequest("'to' must not be before 'from'.");
    }
    return toMs;
  }

  /** The first whole millisecond that is not before it, since rows have no finer times. */
  private static OptionalLong time(Exchange call, String name) {
    String text = call.parameter(name);
    return text == null
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(0, Times.parse(name, text).plusNanos(999_999).toEpochMilli()));
  }

  private static Optional<RowKey> cursor(Exchange call) {
    return Optional.ofNullable(call.parameter("after")).map(RowKey::ofCursor);
  }
}
