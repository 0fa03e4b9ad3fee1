package org.tallyway.sandbox.bench;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.KnownStatus;
import org.tallyway.client.engine.Sender;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Problem;

/** One run against a running cluster: the load, then the check of the banks' records. */
public final class Bench {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int MAX_DRIVERS = Math.clamp(CORES / 4, 1, 8);
  private static final int CHECKERS = Math.clamp(CORES / 3, 1, 8);

  /** What one driver can send with time to spare. */
  private static final double REQUESTS_PER_DRIVER = 10_000;

  private static final double PAYMENTS_PER_DRIVER = 60_000;
  private static final Duration LEAD_TIME = Duration.ofMillis(20);

  private final Plan plan;
  private final Endpoints endpoints;
  private final Trust trust;
  private final EventLoops loops;
  private final Workload workload;

  private Bench(Plan plan, Endpoints endpoints, EventLoops loops) {
    this.plan = plan;
    this.endpoints = endpoints;
    this.loops = loops;
    trust = endpoints.trust().orElseThrow();
    workload = new Workload(plan.seed(), new SecureRandom().nextLong(), trust.bankNames());
  }

  /**
   * Runs the plan, and blocks until everything is checked.
   *
   * @throws Problem if a token is refused, or the banks' records cannot be read
   */
  public static BenchReport run(Plan plan, Endpoints endpoints, Endpoints.Service banks) {
    try (var loops = new EventLoops()) {
      return new Bench(plan, endpoints, loops).run(banks);
    } catch (CompletionException failed) {
      throw failed.getCause() instanceof Problem problem ? problem : failed;
    }
  }

  private BenchReport run(Endpoints.Service bankService) {
    Loop aside = loops.newLoop("bench-aside");
    var status = new KnownStatus(aside, endpoints);
    HttpClient http = HttpClient.open(aside, endpoints.httpSettings());
    List<BankRecords> banks =
        bankService.urls().stream()
            .map(url -> new BankRecords(http, url, bankService.token()))
            .toList();
    List<Long> firstTransfers = banks.stream().map(BankRecords::end).toList();
    status.firstRead().join();

    Audit audit;
    Timings timings;
    try (ExecutorService checkers = checkers()) {
      audit = new Audit(trust.genesis(), workload, status::check, checkers);
      timings = drive(audit);
    }
    for (int i = 0; i < banks.size(); i++) {
      readBank(banks.get(i), firstTransfers.get(i), audit);
    }
    return BenchReport.of(plan, timings, audit.conclude());
  }

  private Timings drive(Audit audit) {
    int count = driverCount();
    var drivers = new ArrayList<Driver>();
    for (int i = 0; i < count; i++) {
      Sender sender = Sender.open(loops.newLoop("bench-" + i), endpoints);
      drivers.add(new Driver(plan, new Driver.Share(i, count), sender, workload, audit));
    }
    long start = System.nanoTime() + LEAD_TIME.toNanos();
    var all = new Timings();
    drivers.stream()
        .map(driver -> driver.start(start))
        .toList()
        .forEach(run -> all.add(run.join()));
    return all;
  }

  private int driverCount() {
    if (plan.perSecond().isEmpty()) {
      return Math.min(MAX_DRIVERS, plan.concurrency());
    }
    double rate = plan.perSecond().getAsDouble();
    double needed = Math.max(rate / plan.batch() / REQUESTS_PER_DRIVER, rate / PAYMENTS_PER_DRIVER);
    return Math.clamp((long) Math.ceil(needed), 1, MAX_DRIVERS);
  }

  private static void readBank(BankRecords bank, long from, Audit audit) {
    long count = bank.end() - from;
    try (ExecutorService readers = checkers()) {
      IntStream.range(0, CHECKERS)
          .mapToObj(
              part ->
                  CompletableFuture.runAsync(
                      () ->
                          bank.read(
                              from + count * part / CHECKERS,
                              from + count * (part + 1) / CHECKERS,
                              audit::bankRecorded),
                      readers))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static ExecutorService checkers() {
    return Executors.newFixedThreadPool(
        CHECKERS, Thread.ofPlatform().daemon().name("bench-check-", 0).factory());
  }
}
