package org.tallyway.records;

import java.time.Duration;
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
import org.tallyway.client.records.OpenList;
import org.tallyway.client.records.RecordQueries;
import org.tallyway.client.records.Times;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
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

  /**
   * A question that has waited this long for a thread waits for no lane. Or else the queue would
   * grow until every caller had given up before it was told why the index is behind.
   */
  private static final long QUEUED_NANOS = Duration.ofSeconds(1).toNanos();

  static final long END_OF_TIME_MS = Instant.parse("9999-12-31T00:00:00Z").toEpochMilli();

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
        "ref",
        "replaces",
        "outcome",
        "kind",
        "from",
        "to",
        "limit",
        "after");
    serve(routes, RecordQueries.TOTALS_PATH, this::totals, "from", "to");
    serve(routes, RecordQueries.EXPORT_PATH, this::export, "from", "to", "after");
    serve(routes, OpenList.OWED.path(), this::owed, "as_of", "cancelled", "limit", "after");
    serve(
        routes,
        OpenList.HOLDS.path(),
        call -> open(OpenList.HOLDS, call),
        "as_of",
        "limit",
        "after");
    serve(routes, RecordQueries.BATCHES_PATH, this::batches, "from", "to", "limit", "after");
  }

  private void serve(
      Routes routes, String path, Function<Exchange, Response> answer, String... query) {
    routes
        .taking(query)
        .get(
            path,
            Routes.Access.INDEX,
            call -> {
              long cameAt = System.nanoTime();
              threads.execute(() -> call.guard(() -> respond(call, answer, cameAt)));
            });
  }

  private void respond(Exchange call, Function<Exchange, Response> answer, long cameAt) {
    if (System.nanoTime() - cameAt >= QUEUED_NANOS) {
      answers.lanes().requireCurrent();
    }
    try {
      call.respond(answer.apply(call));
    } catch (DamagedException damage) {
      // The guard would answer 500, and go on with the same files.
      Thread.currentThread()
          .getUncaughtExceptionHandler()
          .uncaughtException(Thread.currentThread(), damage);
      throw damage;
    }
  }

  private Response search(Exchange call) {
    List<String> given =
        Stream.of("worker", "account", "reference", "batch", "ref", "replaces")
            .filter(name -> call.parameter(name) != null)
            .toList();
    var filter =
        new Filter(
            Optional.ofNullable(call.parameter("outcome")).map(PaymentOutcome::of),
            Optional.ofNullable(call.parameter("kind")).map(Kind::of),
            Optional.ofNullable(call.parameter("bank")));
    if (given.size() > 1 || (given.contains("account") && filter.bank().isEmpty())) {
      throw Problem.badRequest(
          "Give one of 'worker', 'reference', 'batch', 'ref', 'replaces', and 'bank' with 'account'.");
    }
    int limit = limit(call);
    String by = given.isEmpty() ? "" : given.getFirst();
    String text = given.isEmpty() ? "" : Objects.requireNonNull(call.parameter(by));
    if (text.isEmpty() && !given.isEmpty()) {
      throw Problem.badRequest("'" + by + "' must not be empty.");
    }
    long toMs = end(call).orElse(END_OF_TIME_MS);
    OptionalLong fromMs = time(call, "from");
    RowKey below = cursor(call).map(RowKey.firstAt(toMs)::orEarlier).orElse(RowKey.firstAt(toMs));
    if (by.equals("reference")) {
      call.takesOnly("reference", "from", "to", "limit", "after");
      return Response.json(answers.searchReference(text, fromMs, below)::writeFields);
    }
    return Response.json(
        answers.search(termFor(by, text, filter), filter, fromMs, below, limit)::writeFields);
  }

  private static Term termFor(String by, String text, Filter filter) {
    Optional<Term> failure = filter.outcome().flatMap(outcome -> Term.failure(outcome, text));
    return switch (by) {
      case "worker" -> Term.worker(text);
      case "account" -> Term.account(filter.bank().orElseThrow(), text);
      case "ref" -> Term.ref(text);
      case "replaces" -> Term.replaces(text);
      case "batch" -> failure.orElseGet(() -> Term.batch(text));
      default ->
          failure
              .or(() -> filter.kind().flatMap(Term::kind))
              .orElseThrow(
                  () ->
                      Problem.badRequest(
                          "Alone, 'outcome' finds only rejected, returned and cancelled, and 'kind' does not find pay. Add a worker, account or batch, or use an export."));
    };
  }

  private Response owed(Exchange call) {
    String cancelled = Objects.requireNonNullElse(call.parameter("cancelled"), "0");
    return switch (cancelled) {
      case "0", "false" -> open(OpenList.OWED, call);
      case "1", "true" -> open(OpenList.CANCELLED, call);
      default -> throw Problem.badRequest("'cancelled' must be 1 or 0.");
    };
  }

  private Response open(OpenList list, Exchange call) {
    long asOfMs = Math.min(END_OF_TIME_MS, time(call, "as_of").orElse(END_OF_TIME_MS));
    return Response.json(
        new WorkLists(answers)
                .open(list, asOfMs, Optional.ofNullable(call.parameter("after")), limit(call))
            ::writeFields);
  }

  private Response batches(Exchange call) {
    return Response.json(
        new WorkLists(answers)
                .batches(
                    time(call, "from").orElse(0),
                    end(call).orElse(END_OF_TIME_MS),
                    Optional.ofNullable(call.parameter("after")),
                    limit(call))
            ::writeFields);
  }

  private static int limit(Exchange call) {
    long limit = call.number("limit", USUAL_IN_PAGE);
    if (limit < 1 || limit > MOST_IN_PAGE) {
      throw Problem.badRequest("'limit' must be from 1 to " + MOST_IN_PAGE + ".");
    }
    return (int) limit;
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
