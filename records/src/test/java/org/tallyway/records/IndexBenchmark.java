package org.tallyway.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.records.LanePage;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.client.records.OpenList;
import org.tallyway.client.records.PayoutSearch;
import org.tallyway.client.records.PeriodTotals;
import org.tallyway.client.records.Query;
import org.tallyway.client.records.RecordQueries;
import org.tallyway.client.records.SearchPage;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Halt;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.IndexSettings;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.HttpServer;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.runtime.metrics.FreeDisk;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/**
 * Takes the place of a local cluster's index, with made-up lanes beside the real one. It times each
 * question through a log node, and checks each answer. {@code scripts/records-figures} runs it.
 */
final class IndexBenchmark {
  private static final int MADE_UP = 8;

  private final SplittableRandom dice = new SplittableRandom();
  private final long startMs =
      (System.currentTimeMillis() / MadeUpLane.DAY_MS - 32) * MadeUpLane.DAY_MS;
  private final List<MadeUpLane> madeUp;
  private final AtomicLong mostLagMs = new AtomicLong();
  private final String launcher;
  private final Path scratch;
  private final PartyDirectory files;
  private final Trust trust;
  private final String token;
  private final HttpClient http;
  private final RecordQueries library;

  private IndexBenchmark(String tallyway, Path scratch, long payouts, Loop loop) {
    this.scratch = scratch;
    launcher = tallyway;
    long each = payouts / MADE_UP / MadeUpLane.MIXED * MadeUpLane.MIXED;
    madeUp =
        IntStream.rangeClosed(1, MADE_UP)
            .mapToObj(lane -> new MadeUpLane(lane, MADE_UP + 1, each, startMs, startMs * lane))
            .toList();
    files = PartyDirectory.holding(scratch.resolve(".tallyway"), PartyDirectory::index);
    trust = Trust.read(files.trust());
    token = Tokens.read(files.token(Token.LOG)).newest();
    http = HttpClient.open(loop, HttpClient.Settings.DEFAULT);
    library =
        new RecordQueries(http, trust.nodes(Role.LOG).stream().map(Node::url).toList(), token);
  }

  /**
   * Takes the launcher, the cluster's parent folder, a number of payouts, a rate of real traffic,
   * its seconds, and formats. The payouts follow from the date, so an index can be used again that
   * day.
   */
  public static void main(String[] args) throws IOException {
    Halt.install();
    var loops = new EventLoops();
    var benchmark =
        new IndexBenchmark(
            args[0], Path.of(args[1]), Long.parseLong(args[2]), loops.newLoop("caller"));
    benchmark.serve(loops);
    benchmark.timeQuestions("calm");
    Process traffic =
        benchmark.start(
            "traffic",
            "bench",
            "--rate",
            args[3],
            "--batch",
            "500",
            "--seconds",
            args[4],
            "--json");
    var questions =
        CompletableFuture.runAsync(
            () -> benchmark.timeQuestions("busy"),
            CompletableFuture.delayedExecutor(15, TimeUnit.SECONDS, Thread.ofPlatform()::start));
    benchmark.timeExports(Duration.ofDays(1), List.of(args).subList(5, args.length));
    questions.join();
    traffic.onExit().join();
    List<String> ways = List.of("http", "library", "csv", "parquet");
    benchmark.timeExports(Duration.ofSeconds(1), ways);
    benchmark.timeExports(Duration.ofMinutes(20), ways);
    System.out.printf("traffic %.500s%n", Files.readString(benchmark.scratch.resolve("traffic")));
    Runtime.getRuntime().halt(0);
  }

  private void serve(EventLoops loops) {
    Tokens tokens = Tokens.read(files.token(Token.INDEX));
    var log = new HttpLanes(trust, loops.newLoop("lanes"), tokens::newest, new FreeDisk(scratch));
    long began = System.nanoTime();
    KeyValue store = RocksKeyValue.openCompressed(scratch.resolve("index"));
    var lanes =
        new Lanes(
            store,
            lane -> lane == 0 ? withMadeUp(log.source(0)) : madeUp.get(lane - 1),
            _ -> 0,
            Thread.ofPlatform().factory());
    while (lanes.obstacle().isPresent()) {
      LockSupport.parkNanos(100_000_000);
    }
    double readSeconds = (System.nanoTime() - began) / 1e9;
    lanes.readCurrent(
        (all, _) ->
            lanes.items().readJoined(all.size(), began + Duration.ofDays(1).toNanos(), () -> all));
    store.flush();
    long payouts = MADE_UP * madeUp.getFirst().payouts();
    System.out.printf(
        "filled %,d in %.0f s and joined after %.0f s, %.1f us of processor each%n",
        payouts,
        readSeconds,
        (System.nanoTime() - began) / 1e9,
        ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e3 / payouts);
    var server = new HttpServer(new Metrics(), 1, _ -> tokens::accepts);
    new IndexRoutes(new Answers(lanes, trust.genesis()), Executors.newCachedThreadPool())
        .addTo(server.routes());
    server.listen(IndexSettings.read(files).address(), null, List.of(loops.newLoop("index")));
  }

  private static LaneSource withMadeUp(LaneSource real) {
    return new LaneSource() {
      @Override
      public LanePage page(LanePage.Place from, boolean advance) {
        LanePage page = real.page(from, advance);
        return new LanePage(
            page.startCheck(),
            page.decisions(),
            page.lost(),
            page.unopened(),
            page.changes(),
            page.end(),
            page.closedBeforeMs(),
            MADE_UP + 1,
            page.fromLeader());
      }

      @Override
      public List<LoggedDecision> decisions(long slot) {
        return real.decisions(slot);
      }
    };
  }

  private void timeQuestions(String when) {
    for (String way : List.of("http", "library", "command")) {
      System.out.printf(
          "%s, %s: search %s; totals %s%n",
          when,
          way,
          figures(way.equals("command") ? 8 : 400, () -> search(way)),
          figures(5, () -> totals(way)));
    }
    for (String way : List.of("http", "command")) {
      System.out.printf(
          "%s, %s: owed %s; holds %s; holds as of a past time %s; rejected %s; batches %s%n",
          when,
          way,
          figures(8, () -> open(way, OpenList.OWED, false)),
          figures(8, () -> open(way, OpenList.HOLDS, false)),
          figures(8, () -> open(way, OpenList.HOLDS, true)),
          figures(8, () -> rejected(way)),
          figures(8, () -> batches(way)));
    }
    System.out.printf("%s: until at most %d ms old%n", when, mostLagMs.getAndSet(0));
  }

  /** The first page must have the payout, unless it is full of newer ones. */
  private long search(String way) {
    MadeUpLane lane = madeUp.get(dice.nextInt(MADE_UP));
    long number = dice.nextLong(lane.payouts());
    LoggedDecision wanted = lane.payout(number);
    Decision decision = wanted.decision();
    String reference = new Reference(lane.lane(), wanted.slot()).format(trust.genesis());
    int by = dice.nextInt(wanted.batch().isEmpty() ? 3 : 4);
    Map<String, String> terms =
        List.of(
                Map.of("worker", decision.worker(), "limit", "100"),
                Map.of("bank", decision.bank(), "account", decision.account(), "limit", "100"),
                Map.of("reference", reference),
                Map.of("batch", wanted.batch(), "limit", "100"))
            .get(by);
    PayoutSearch search =
        List.of(
                PayoutSearch.ofWorker(decision.worker()),
                PayoutSearch.ofAccount(decision.bank(), decision.account()),
                PayoutSearch.ofReference(reference),
                PayoutSearch.ofBatch(wanted.batch()))
            .get(by);
    long began = System.nanoTime();
    List<PayoutEvent> found =
        switch (way) {
          case "http" -> payoutsOf(SearchPage.read(get("/v1/payouts", terms)));
          case "library" -> payoutsOf(library.search(search, Optional.empty()));
          default -> run("search", terms).stream().map(PayoutEvent::read).toList();
        };
    long took = System.nanoTime() - began;
    Halt.check(
        found.stream()
                .anyMatch(
                    each ->
                        each.id().equals(decision.id())
                            && each.outcome() == MadeUpLane.outcomeOf(number))
            || (found.size() == 100
                && found.getLast().particulars().loggedAtMs() >= wanted.loggedAtMs()),
        "a search misses " + wanted);
    return took;
  }

  private long open(String way, OpenList list, boolean inPast) {
    long asOfMs =
        startMs + (inPast ? dice.nextLong(30 * MadeUpLane.DAY_MS) : 31 * MadeUpLane.DAY_MS);
    Map<String, String> options = new HashMap<>(Map.of("limit", "100"));
    if (inPast) {
      options.put(way.equals("http") ? "as_of" : "as-of", "" + Instant.ofEpochMilli(asOfMs));
    }
    long began = System.nanoTime();
    JsonValue summary =
        way.equals("http") ? get(list.path(), options) : run(Codes.of(list), options).getLast();
    long took = System.nanoTime() - began;
    Halt.check(
        summary.list("totals", line -> line.number("rest_minor")).stream().reduce(0L, Long::sum)
            == madeUp.stream().mapToLong(lane -> lane.openMinor(list, asOfMs)).sum(),
        "a list has the wrong total");
    return took;
  }

  private long rejected(String way) {
    Map<String, String> terms = Map.of("outcome", "rejected", "limit", "100");
    long began = System.nanoTime();
    List<JsonValue> found =
        way.equals("http") ? get("/v1/payouts", terms).get("payouts").list() : run("search", terms);
    long took = System.nanoTime() - began;
    Halt.check(
        found.stream().allMatch(each -> each.text("outcome").equals("rejected"))
            && found.stream().anyMatch(each -> each.has("replaced_by")),
        "the rejected payouts are wrong");
    return took;
  }

  private long batches(String way) {
    long began = System.nanoTime();
    List<JsonValue> found =
        way.equals("http")
            ? get(RecordQueries.BATCHES_PATH, Map.of()).get("batches").list()
            : run("batch history", Map.of());
    long took = System.nanoTime() - began;
    Halt.check(found.getLast().text("name").startsWith("run-"), "the batches are wrong");
    return took;
  }

  private long totals(String way) {
    long fromMs = startMs + dice.nextLong(MadeUpLane.DAY_MS);
    long toMs = startMs + 29 * MadeUpLane.DAY_MS + dice.nextLong(MadeUpLane.DAY_MS);
    long began = System.nanoTime();
    PeriodTotals totals =
        switch (way) {
          case "http" -> PeriodTotals.read(get(RecordQueries.TOTALS_PATH, period(fromMs, toMs)));
          case "library" ->
              library.totals(Instant.ofEpochMilli(fromMs), Instant.ofEpochMilli(toMs));
          default -> PeriodTotals.read(run("totals", period(fromMs, toMs)).getFirst());
        };
    long took = System.nanoTime() - began;
    long paid =
        madeUp.stream()
            .mapToLong(
                lane ->
                    between(lane, lane::paidAtMs, fromMs, toMs)
                        .filter(number -> MadeUpLane.outcomeOf(number) == PaymentOutcome.PAID)
                        .map(lane::amountMinor)
                        .sum())
            .sum();
    Halt.check(
        paid
            == totals.totals().stream()
                .filter(line -> line.outcome() == PaymentOutcome.PAID)
                .mapToLong(line -> line.amountMinor().longValueExact())
                .sum(),
        "the totals are wrong");
    return took;
  }

  /** Of the start of the busy day, one after another. */
  private void timeExports(Duration period, List<String> formats) {
    long fromMs = startMs + 29 * MadeUpLane.DAY_MS;
    long toMs = fromMs + period.toMillis();
    long expected =
        madeUp.stream()
            .mapToLong(
                lane ->
                    between(lane, lane::loggedAtMs, fromMs, toMs).count()
                        + between(lane, lane::paidAtMs, fromMs, toMs).count())
            .sum();
    var line = new StringJoiner(", ", "export of %,d rows: ".formatted(expected), "");
    for (String format : formats) {
      long began = System.nanoTime();
      Halt.check(export(format, fromMs, toMs) == expected, "an export has the wrong count");
      line.add("%s %.2f s".formatted(format, (System.nanoTime() - began) / 1e9));
    }
    System.out.println(line);
  }

  private long export(String format, long fromMs, long toMs) {
    Map<String, String> options = period(fromMs, toMs);
    if (format.equals("library")) {
      return library
          .export(Instant.ofEpochMilli(fromMs), Instant.ofEpochMilli(toMs), Optional.empty())
          .mapToLong(page -> page.rows().size())
          .sum();
    } else if (!format.equals("http")) {
      options.put("out", "day." + format);
      return run("export", options).getFirst().number("rows");
    }
    for (long rows = 0; ; ) {
      JsonValue page = get(RecordQueries.EXPORT_PATH, options);
      rows += page.get("rows").list().size();
      options.put("after", page.text("next"));
      if (!page.bool("more")) {
        return rows;
      }
    }
  }

  private static LongStream between(
      MadeUpLane lane, LongUnaryOperator time, long fromMs, long toMs) {
    return LongStream.range(0, lane.payouts())
        .filter(number -> time.applyAsLong(number) >= fromMs && time.applyAsLong(number) < toMs);
  }

  private static Map<String, String> period(long fromMs, long toMs) {
    return new HashMap<>(
        Map.of("from", "" + Instant.ofEpochMilli(fromMs), "to", "" + Instant.ofEpochMilli(toMs)));
  }

  private JsonValue get(String path, Map<String, String> parameters) {
    var query = new Query(path);
    for (Map.Entry<String, String> each : parameters.entrySet()) {
      query = query.with(each.getKey(), each.getValue());
    }
    Request request =
        Request.get(trust.nodes(Role.LOG).getLast().url(), query.text(), Duration.ofSeconds(30));
    Response response =
        ((HttpResult.Answered) http.send(request.withToken(token)).join()).response();
    if (response.status() != 200) {
      throw Problem.from(response);
    }
    return Json.parse(response.body());
  }

  private List<JsonValue> run(String command, Map<String, String> options) {
    String output = options.getOrDefault("out", command) + ".out";
    try {
      Stream<String> given =
          options.entrySet().stream().map(each -> "--" + each.getKey() + "=" + each.getValue());
      if (start(
                  output,
                  Stream.concat(Stream.of((command + " --json").split(" ")), given)
                      .toArray(String[]::new))
              .onExit()
              .join()
              .exitValue()
          != 0) {
        throw Problem.unavailable(Files.readString(scratch.resolve(output + ".err")));
      }
      return Files.readAllLines(scratch.resolve(output)).stream()
          .map(line -> Json.parse(line.getBytes(UTF_8)))
          .toList();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private Process start(String output, String... arguments) throws IOException {
    return new ProcessBuilder(Stream.concat(Stream.of(launcher), Stream.of(arguments)).toList())
        .directory(scratch.toFile())
        .redirectOutput(scratch.resolve(output).toFile())
        .redirectError(scratch.resolve(output + ".err").toFile())
        .start();
  }

  private List<PayoutEvent> payoutsOf(SearchPage page) {
    mostLagMs.accumulateAndGet(System.currentTimeMillis() - page.until().toEpochMilli(), Math::max);
    return page.payouts();
  }

  /** An index that falls behind refuses, which is a result too. */
  private static String figures(int times, LongSupplier nanos) {
    try {
      long[] took = LongStream.generate(nanos).limit(times).sorted().toArray();
      return "p50 %.0f ms, p99 %.0f ms"
          .formatted(took[times / 2] / 1e6, took[times * 99 / 100] / 1e6);
    } catch (Problem refused) {
      return "refused with " + refused.status();
    }
  }
}
