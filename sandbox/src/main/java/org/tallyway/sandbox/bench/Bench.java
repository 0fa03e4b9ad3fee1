package org.tallyway.sandbox.bench;

import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.KnownStatus;
import org.tallyway.client.engine.ReceiptCheck;
import org.tallyway.client.engine.Sender;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.IdLanes;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.Problem;
import org.tallyway.sandbox.bank.Delays;

/** One run against a running cluster: the load, then the check of the banks' records. */
public final class Bench {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int MAX_DRIVERS = Math.clamp(2 * CORES / 3, 1, 8);
  private static final int CHECKERS = Math.clamp(CORES / 3, 1, 8);

  /** What one driver can send in a quarter of its time, so that it adds no queue of its own. */
  private static final double REQUESTS_PER_DRIVER = 3000;

  private static final double PAYMENTS_PER_DRIVER = 40_000;
  private static final Duration LIMBERING_ROUND = Duration.ofMillis(500);
  private static final long MAX_LIMBERING_ROUNDS = 10;

  /** Several times the calls after which the optimising compiler takes a method. */
  private static final long LIMBERING_REQUESTS = 30_000;

  private static final int LIMBERING_CONCURRENCY = 128;
  private static final double LIMBERING_RATE = 5000;
  private static final Duration LEAD_TIME = Duration.ofMillis(20);

  private static final int GREETING_ROUNDS = 20;
  private static final int GREETINGS_AT_ONCE = 32;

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
    workload =
        new Workload(
            plan.seed(),
            new SecureRandom().nextLong(),
            plan.accounts(),
            trust.openBankNames(),
            this::takes);
  }

  private boolean takes(String id) {
    return plan.lane().isEmpty()
        || IdLanes.laneOf(trust.genesis(), Decision.hashOfId(id), trust.lanes())
            == plan.lane().getAsInt();
  }

  /**
   * Runs the plan, and blocks until everything is checked.
   *
   * @throws Problem if a token is refused, or the banks' records cannot be read
   */
  public static BenchReport run(
      Plan plan, Endpoints endpoints, Endpoints.Service banks, Optional<Delays> delays) {
    try (var loops = new EventLoops()) {
      return new Bench(plan, endpoints, loops).run(banks, delays);
    } catch (CompletionException failed) {
      throw failed.getCause() instanceof Problem problem ? problem : failed;
    }
  }

  private Audit unreadAudit() {
    return new Audit(
        trust.genesis(),
        workload,
        () -> new ReceiptCheck(Optional.empty(), Optional.empty()),
        plan.receipts(),
        Runnable::run);
  }

  private BenchReport run(Endpoints.Service bankService, Optional<Delays> delays) {
    Loop aside = loops.newLoop("bench-aside");
    var status = new KnownStatus(aside, endpoints);
    HttpClient http = HttpClient.open(aside, endpoints.httpSettings());
    List<BankRecords> banks =
        bankService.urls().stream()
            .map(url -> new BankRecords(http, url, bankService.token()))
            .toList();
    List<Long> firstTransfers = banks.stream().map(BankRecords::end).toList();
    List<Sender> senders =
        IntStream.range(0, driverCount())
            .mapToObj(i -> Sender.open(loops.newLoop("bench-" + i), endpoints))
            .toList();
    status.firstRead().join();
    limberUp();
    plan.start()
        .ifPresent(
            at ->
                awaitClock(at.minus(plan.warmup()).minus(LEAD_TIME.multipliedBy(GREETING_ROUNDS))));
    connect(senders);

    Instant started;
    Audit audit;
    Timings timings;
    try (var speeds = new BankSpeeds(banks, trust.bankNames(), delays);
        ExecutorService checkers = checkers()) {
      started = Instant.now().plus(LEAD_TIME).plus(plan.warmup());
      audit = new Audit(trust.genesis(), workload, status::check, plan.receipts(), checkers);
      timings = drive(plan, senders, audit, speeds::timeOf);
    }
    for (int i = 0; i < banks.size(); i++) {
      readBank(banks.get(i), firstTransfers.get(i), audit);
    }
    return BenchReport.of(plan, started, timings, audit.conclude());
  }

  private static void awaitClock(Instant at) {
    while (Instant.now().isBefore(at)) {
      LockSupport.parkUntil(at.toEpochMilli() + 1);
    }
  }

  /** An engine holds its connections open and knows the leaders, so the run starts that way. */
  private static void connect(List<Sender> senders) {
    for (int round = 0; round < GREETING_ROUNDS; round++) {
      for (Sender sender : senders) {
        sender
            .loop()
            .execute(() -> IntStream.range(0, GREETINGS_AT_ONCE).forEach(_ -> sender.greet()));
      }
      LockSupport.parkNanos(LEAD_TIME.toNanos());
    }
  }

  /** Runs the generator's own code until it is compiled, without touching the cluster. */
  private void limberUp() {
    try (var own = new EventLoops()) {
      Endpoints treadmill = StubServer.start(List.of(own.newLoop("bench-treadmill")));
      List<Sender> sender = List.of(Sender.open(own.newLoop("bench-limber"), treadmill));
      Audit unread = unreadAudit();
      Plan flatOut = limbering(OptionalDouble.empty());
      long rounds = Math.min(MAX_LIMBERING_ROUNDS, plan.length().toSeconds());
      for (long requests = 0; requests < LIMBERING_REQUESTS && rounds > 0; rounds--) {
        requests += drive(flatOut, sender, unread, _ -> Duration.ZERO).accepted() / flatOut.batch();
      }
      if (plan.perSecond().isPresent()) {
        // Code compiled for one way of pacing is thrown away when it first meets the other.
        drive(limbering(OptionalDouble.of(LIMBERING_RATE)), sender, unread, _ -> Duration.ZERO);
      }
    }
  }

  private Plan limbering(OptionalDouble perSecond) {
    Duration length = LIMBERING_ROUND;
    return new Plan(
        perSecond,
        length.dividedBy(10),
        length,
        Math.min(plan.batch(), 100),
        LIMBERING_CONCURRENCY,
        plan.seed(),
        plan.accounts(),
        plan.twoCalls(),
        plan.receipts(),
        length,
        Plan.Shedding.NONE,
        Optional.empty(),
        plan.lane());
  }

  private Timings drive(
      Plan load, List<Sender> senders, Audit audit, Function<Decision, Duration> bankTime) {
    long start = System.nanoTime() + LEAD_TIME.toNanos();
    var runs = new ArrayList<CompletableFuture<Timings>>();
    for (Sender sender : senders) {
      sender
          .loop()
          .execute(
              () -> {
                sender.gatherAtMost(1);
                if (!load.receipts()) {
                  sender.declineReceipts();
                }
              });
      var share = new Driver.Share(runs.size(), senders.size());
      runs.add(new Driver(load, share, sender, workload, audit, bankTime).start(start));
    }
    var all = new Timings();
    runs.forEach(run -> all.add(run.join()));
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
