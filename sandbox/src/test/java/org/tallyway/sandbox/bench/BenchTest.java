package org.tallyway.sandbox.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.ReceiptCheck;
import org.tallyway.client.engine.Sender;
import org.tallyway.client.gateway.PaymentJson;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionJson;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.testkit.ReceiptPrinter;
import org.tallyway.testkit.ScriptedHttp;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;

/** The generator against a scripted cluster in simulated time, where each hop takes 1 ms. */
class BenchTest {
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedLoop loop = clock.newLoop();
  private final ReceiptPrinter log = new ReceiptPrinter(1);
  private final Workload workload =
      new Workload(1, 2, 9_000_000, List.of("bank-0", "bank-1"), _ -> true);
  private final List<JsonValue> transfers = new ArrayList<>();
  private UnaryOperator<Long> slotOf = UnaryOperator.identity();
  private UnaryOperator<List<JsonValue>> bankRecords = UnaryOperator.identity();
  private long windowOpensNanos;
  private long issued;
  private Duration bankTime = Duration.ZERO;

  @Test
  void waitsAreCountedBySecondAndNeverRoundedDown() {
    var counts = new WaitCounts();
    var other = new WaitCounts();
    counts.note(0, 30_001);
    counts.note(0, 97_000);
    other.note(2 * SECOND.toNanos(), 100_000);
    other.note(0, 100_001);

    counts.add(other);

    assertThat(counts.byMillis())
        .isEqualTo(Map.of(31L, List.of(1L), 100L, List.of(1L, 0L, 1L), 104L, List.of(1L)));
  }

  @Test
  void anHonestClusterGetsACleanReport() {
    BenchReport report = run(OptionalDouble.of(200));

    assertThat(report.paymentsPerS()).isEqualTo(200);
    assertThat(report.maxMs()).isEqualTo(2);
    assertThat(report.hold().count()).isPositive();
    assertThat(List.of(report.refused(), report.wrong(), report.unfinished())).containsOnly(0L);
  }

  @Test
  void theAddedWaitLeavesOutTheBanksOwnTime() {
    bankTime = Duration.ofMillis(1);
    BenchReport report = run(OptionalDouble.of(200));
    assertThat(List.of(report.p99Ms(), report.addedP99Ms())).containsExactly(2.0, 1.0);
  }

  @Test
  void theHighestRateKeepsItsRequestsOut() {
    assertThat(run(OptionalDouble.empty()).sent()).isEqualTo(2 * 2 * 500);
  }

  @Test
  void aStallOfTheGeneratorCountsAgainstEveryPaymentThatWasDue() {
    loop.schedule(Duration.ofMillis(100), loop::pause);
    clock.newLoop().schedule(Duration.ofMillis(900), loop::resume);

    BenchReport report = run(OptionalDouble.of(200));

    assertThat(report.sent()).isEqualTo(200);
    assertThat(report.p50Ms()).isGreaterThan(250);
  }

  @Test
  void aRefusedPaymentCountsAsStillWaiting() {
    windowOpensNanos = Duration.ofMillis(500).toNanos();

    BenchReport report = run(OptionalDouble.of(200));

    assertThat(report.refusals()).isEqualTo(Map.of("no_window", 100L));
    assertThat(report.maxMs()).isGreaterThan(500);
    assertThat(report.maxMsBySecond().getFirst()).isGreaterThan(500);
    assertThat(report.unfinished()).isZero();
  }

  @Test
  void aSlotGivenTwiceIsWrong() {
    slotOf = number -> number == 7 ? 6 : number;

    assertThat(run(OptionalDouble.of(200)).faults())
        .isEqualTo(Map.of("two receipts share a slot", 1L));
  }

  @Test
  void aBankThatRepeatsAltersOrLosesATransferIsCaught() {
    bankRecords =
        honest -> {
          var records = new ArrayList<>(honest);
          records.set(0, records.get(1));
          Decision third = workload.decision(2);
          records.set(
              2,
              transfer(
                  new Decision(
                      third.id(),
                      "w",
                      third.kind(),
                      third.amountMinor() + 1,
                      "EUR",
                      third.bank(),
                      third.account(),
                      null,
                      null,
                      null),
                  records.get(2).text("reference")));
          return records;
        };

    assertThat(run(OptionalDouble.of(200)).faults())
        .containsOnlyKeys(
            "a bank executed a payment twice",
            "a bank executed something other than the decision",
            "no bank has a payment that was reported as executed");
  }

  @Test
  void aRunForOneLaneHasOnlyItsIdsAndStillKnowsEachByItsNumber() {
    Predicate<String> inLane = id -> (Decision.hashOfId(id).w3() & 7) == 5;
    var oneLane = new Workload(1, 2, 9_000_000, List.of("bank-0"), inLane);

    for (long number = 0; number < 100; number++) {
      String id = oneLane.decision(number).id();
      assertThat(id).matches(inLane);
      assertThat(oneLane.numberOf(id)).hasValue(number);
    }
  }

  private BenchReport run(OptionalDouble rate) {
    var plan =
        new Plan(
            rate,
            Duration.ZERO,
            SECOND,
            2,
            2,
            1,
            9_000_000,
            true,
            true,
            SECOND,
            Plan.Shedding.NONE,
            Optional.empty(),
            OptionalInt.empty());
    var http =
        new ScriptedHttp(loop, request -> Optional.of(new HttpResult.Answered(serve(request))));
    var service = new Endpoints.Service(List.of(URI.create("http://127.0.0.1:1")), "token");
    var sender =
        new Sender(
            loop, new Endpoints(Optional.empty(), service, service), http, http, new Random(1));
    var audit =
        new Audit(
            log.genesis(),
            workload,
            () -> new ReceiptCheck(Optional.of(log.genesis()), Optional.empty()),
            true,
            Runnable::run);
    CompletableFuture<Timings> done =
        new Driver(plan, new Driver.Share(0, 1), sender, workload, audit, _ -> bankTime).start(0);
    Timings timings = clock.await(done);
    bankRecords.apply(transfers).forEach(audit::bankRecorded);
    return BenchReport.of(plan, Instant.EPOCH, timings, audit.conclude());
  }

  private Response serve(Request request) {
    return Response.json(
        200,
        switch (request.path()) {
          case "/v1/decisions" ->
              Json.list(
                  "results",
                  Json.parse(request.body()).list("decisions", this::decide),
                  DecisionResultJson::write);
          case "/v1/payments" ->
              Json.list(
                  "results",
                  Json.parse(request.body()).list("receipts", this::pay),
                  PaymentJson::write);
          default -> new byte[0];
        });
  }

  private DecisionResult decide(JsonValue json) {
    Decision decision = DecisionJson.read(json);
    if (clock.nanoTime() < windowOpensNanos) {
      return new DecisionResult.Retry(decision.id(), DecisionResult.Delay.NO_WINDOW, "", 50);
    }
    long slot = slotOf.apply(issued++);
    return new DecisionResult.Issued(decision.id(), 0, slot, 0, log.print(decision, slot));
  }

  private PaymentResult pay(JsonValue json) {
    Receipt receipt = Receipt.parse(json.text());
    String reference = new Reference(0, receipt.publicPart().slot()).format(log.genesis());
    transfers.add(transfer(receipt.open(), reference));
    return new PaymentResult.Executed(reference);
  }

  private static JsonValue transfer(Decision decision, String reference) {
    return Json.parse(
        Json.object(
            out -> {
              out.writeStringField("reference", reference);
              DecisionJson.writeFields(out, decision);
            }));
  }
}
