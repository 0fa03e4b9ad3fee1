package org.tallyway.client.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentJson;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.Presented;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.testkit.ScriptedHttp;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;

class SenderTest {
  private static final URI A = URI.create("http://127.0.0.1:1");
  private static final URI B = URI.create("http://127.0.0.1:2");
  private static final URI C = URI.create("http://127.0.0.1:3");
  private static final PaymentResult PAID = new PaymentResult.Executed("R");
  private static final PaymentResult LATER =
      new PaymentResult.Retry(PaymentResult.Delay.BANK_DOWN, "", 100);
  private static final Optional<HttpResult> HEALTHY = answer(Response.json(_ -> {}));
  private static final Optional<HttpResult> SILENCE = Optional.empty();

  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedLoop loop = clock.newLoop();
  private final Map<URI, Function<Request, Optional<HttpResult>>> nodes = new HashMap<>();
  private final ScriptedHttp http =
      new ScriptedHttp(
          loop, request -> nodes.getOrDefault(request.server(), _ -> SILENCE).apply(request));

  @Test
  void onlyUnsettledItemsAreSentAgainAndResultsKeepTheirOrder() {
    var answers =
        new ArrayDeque<>(
            List.of(results(LATER, PAID), results(new PaymentResult.AlreadySpent("S"))));
    serve(A, answers::remove);

    assertThat(pay(sender(A), "first", "second"))
        .containsExactly(
            new Outcome.Answered<>(new PaymentResult.AlreadySpent("S")),
            new Outcome.Answered<>(PAID));
    assertThat(Json.parse(http.posts().getLast().body()).list("receipts", JsonValue::text))
        .containsExactly("first");
  }

  @Test
  void aDecisionThatAwaitsItsRefEndsAtOnceAndIsUnknownIfAnAnswerWasLost() {
    var later = new DecisionResult.Retry("r", DecisionResult.Delay.AWAITING_REF, "not yet", 1000);
    var retry =
        answer(Response.json(200, Json.list("results", List.of(later), DecisionResultJson::write)));
    var answers =
        new ArrayDeque<>(
            List.of(retry, Optional.<HttpResult>of(new HttpResult.Unknown("cut")), retry));
    serve(A, answers::remove);
    Sender sender = sender(A);
    var release = Decision.of("r", "w", Kind.CLAWBACK, 1, "EUR", "bank-3", "A1", "why", "p", null);

    for (Outcome<DecisionResult> wanted :
        List.<Outcome<DecisionResult>>of(
            new Outcome.Answered<>(later), new Outcome.Unknown<>("cut"))) {
      var collector = new Collector<DecisionResult>(1, () -> {});
      sender.decide(List.of(release), Duration.ofMinutes(1), collector);
      assertThat(clock.await(collector.all())).containsExactly(wanted);
    }
  }

  @Test
  void anAttemptOfItsOwnIsNamedInEveryLaterTry() {
    var doubt = new PaymentReply(new PaymentResult.InDoubt("R"), OptionalLong.of(7));
    byte[] own = Json.list("results", List.of(doubt), PaymentReply::write);
    var spent = new PaymentResult.AlreadySpent("R");
    var answers =
        new ArrayDeque<>(List.of(answer(Response.json(200, own)), results(LATER), results(spent)));
    serve(A, answers::remove);
    var collector = new Collector<PaymentResult>(1, () -> {});

    sender(A).pay(List.of("receipt"), Duration.ofSeconds(5), collector);

    assertThat(clock.await(collector.all())).containsExactly(new Outcome.Answered<>(spent));
    assertThat(collector.wasDoubted(0)).isTrue();
    assertThat(http.posts())
        .flatMap(post -> Json.parse(post.body()).list("receipts", Presented::read))
        .map(item -> item.attempt().orElse(0))
        .containsExactly(0L, 7L, 7L);
  }

  @Test
  void anOverloadedNodeIsAskedLessAndLessOftenButAtLeastEveryTwoSeconds() {
    serve(A, () -> results(new PaymentResult.Retry(PaymentResult.Delay.OVERLOADED, "", 100)));
    var collector = new Collector<PaymentResult>(1, () -> {});
    sender(A).pay(List.of("receipt"), Duration.ofMinutes(1), collector);
    clock.runFor(Duration.ofSeconds(10));
    assertThat(http.posts()).hasSizeBetween(5, 9);

    serve(A, () -> results(PAID));
    assertThat(clock.runUntil(collector.all()::isDone, Duration.ofMillis(2100))).isTrue();
    assertThat(collector.all().join()).containsExactly(new Outcome.Answered<>(PAID));
  }

  @Test
  void aFrozenNodeCostsUnderASecondAndIsThenAvoided() {
    serve(A, () -> results(PAID));
    Sender sender = sender(A, B);

    for (int i = 0; i < 10; i++) {
      assertThat(pay(sender, "receipt")).containsExactly(new Outcome.Answered<>(PAID));
    }

    assertThat(Duration.ofNanos(clock.nanoTime())).isLessThan(Duration.ofSeconds(1));
    assertThat(http.posts()).filteredOn(request -> request.server().equals(B)).hasSize(1);
  }

  @Test
  void
      aNodeThatFreezesUnderLoadSoonGetsNoNewRequestsAndCostsTheOthersUnderThreeQuartersOfASecond() {
    payAllAt(A);
    payAllAt(B);
    Sender sender = sender(A, B);
    List<Duration> waits = new ArrayList<>();
    loop.every(
        Duration.ofMillis(10),
        () -> {
          long sentAt = clock.nanoTime();
          sender.pay(
              List.of("receipt"),
              Duration.ofSeconds(5),
              new Collector<>(1, () -> waits.add(Duration.ofNanos(clock.nanoTime() - sentAt))));
        });
    clock.runFor(Duration.ofMillis(35));
    nodes.remove(B);
    clock.runFor(Duration.ofSeconds(2));
    assertThat(waits)
        .allMatch(wait -> wait.toMillis() < 750)
        .filteredOn(wait -> wait.toMillis() > 100)
        .hasSizeBetween(1, 15);
  }

  @Test
  void retriesDoNotDialANodeThatIsKnownToBeDownAndGoOnOnceItIsBack() {
    nodes.put(A, _ -> Optional.of(new HttpResult.NotSent("refused")));
    var collector = new Collector<PaymentResult>(1, () -> {});
    sender(A).pay(List.of("receipt"), Duration.ofMinutes(1), collector);
    clock.runFor(Duration.ofSeconds(1));
    int dialled = http.posts().size();
    clock.runFor(Duration.ofSeconds(8));
    assertThat(http.posts()).hasSize(dialled);
    serve(A, () -> results(PAID));
    assertThat(clock.runUntil(collector.all()::isDone, Duration.ofMillis(400))).isTrue();
    assertThat(collector.all().join()).containsExactly(new Outcome.Answered<>(PAID));
  }

  @Test
  void aNodeThatTakesLongerToDialThanAProbeWaitsIsStillUsed() {
    Duration dial = Duration.ofMillis(900);
    HttpClient distant =
        new HttpClient() {
          @Override
          public void send(Request request, Consumer<HttpResult> done) {
            if (request.timeout().compareTo(dial) < 0) {
              loop.schedule(
                  request.timeout(), () -> done.accept(new HttpResult.NotSent("still dialling")));
            } else {
              loop.schedule(dial, () -> http.send(request, done));
            }
          }

          @Override
          public Loop loop() {
            return loop;
          }

          @Override
          public void close() {}
        };
    serve(A, () -> results(PAID));
    Sender sender = sender(distant, A);
    for (int i = 0; i < 3; i++) {
      assertThat(pay(sender, "receipt")).containsExactly(new Outcome.Answered<>(PAID));
      clock.runFor(Duration.ofSeconds(1));
    }
  }

  @Test
  void aSlowNodeThatIsAliveIsWaitedFor() {
    serve(A, () -> SILENCE);
    serve(B, () -> SILENCE);
    sender(A, B).pay(List.of("receipt"), Duration.ofMinutes(1), new Collector<>(1, () -> {}));

    clock.runFor(Duration.ofSeconds(20));

    assertThat(http.posts()).hasSize(1);
  }

  @Test
  void aGatewayThatSettlesNothingIsLeftThoughItAnswersAndSaysThatItIsReady() {
    serve(A, () -> answer(new Problem(429, "overloaded", "Too many.").response()));
    serve(B, () -> results(PAID));
    Sender sender = sender(A, B);

    for (int i = 0; i < 4; i++) {
      assertThat(pay(sender, "receipt")).containsExactly(new Outcome.Answered<>(PAID));
    }

    assertThat(http.posts()).anyMatch(request -> request.server().equals(A));
    assertThat(Duration.ofNanos(clock.nanoTime())).isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void aGatewayThatFallsBehindLosesItsTurns() {
    serve(A, () -> SILENCE);
    serve(B, () -> results(PAID));
    Sender sender = sender(A, B);

    for (int i = 0; i < 100; i++) {
      sender.pay(List.of("receipt"), Duration.ofMinutes(1), new Collector<>(1, () -> {}));
      clock.runFor(Duration.ofMillis(10));
    }

    assertThat(http.posts()).filteredOn(request -> request.server().equals(A)).hasSize(5);
  }

  @Test
  void aNodeThatSaysItIsLeavingIsSentNothingMore() {
    Response paid = Response.json(200, Json.list("results", List.of(PAID), PaymentJson::write));
    serve(A, () -> answer(paid.withHeader(Response.LEAVING_HEADER, "1")));
    serve(B, () -> results(PAID));
    Sender sender = sender(A, B);

    for (int i = 0; i < 10; i++) {
      assertThat(pay(sender, "receipt")).containsExactly(new Outcome.Answered<>(PAID));
    }

    assertThat(http.posts()).filteredOn(request -> request.server().equals(A)).hasSize(1);
  }

  @Test
  void onlyANodeWhoseRepeatsAreFreeIsLeftForSayingThatItIsNotReady() {
    Optional<HttpResult> unready = answer(Problem.unavailable("It is cut off.").response());
    nodes.put(A, request -> request.path().equals("/health") ? unready : Optional.empty());
    var log = new Server(A, loop, http, http, Duration.ofSeconds(1));
    log.leaveWhenUnready();
    var gateway = new Server(A, loop, http, http, Duration.ofSeconds(1));
    var ended = new ArrayList<Server>();
    for (Server server : List.of(log, gateway)) {
      server.send(
          Request.get(A, "/slow", Duration.ofSeconds(30)), () -> true, _ -> ended.add(server));
    }

    clock.runFor(Duration.ofSeconds(1));

    assertThat(ended).containsExactly(log);
  }

  @Test
  void aLogNodeThatStoppedWhileOthersWereUsedIsSentNoDecision() {
    var decision = new Decision("id", "w", Kind.PAY, 1, "EUR", "bank-0", "A1", null, null, null);
    var issued = new DecisionResult.Issued("id", 0, 0, 0, "receipt");
    byte[] body = Json.list("results", List.of(issued), DecisionResultJson::write);
    nodes.put(A, _ -> Optional.of(new HttpResult.NotSent("refused")));
    serve(B, () -> answer(Response.json(200, body)));
    serve(C, () -> answer(Response.json(200, body)));
    Sender sender = sender(A, B, C);

    for (int i = 0; i < 4; i++) {
      sender.decide(List.of(decision), Duration.ofSeconds(5), new Collector<>(1, () -> {}));
      clock.runFor(Duration.ofSeconds(1));
    }

    assertThat(http.posts()).extracting(Request::server).containsExactly(B, C, B, C);
  }

  @Test
  void aNodeThatPushesBackIsOverloadedAndNotDown() {
    var first =
        new ArrayDeque<HttpResult>(List.of(new HttpResult.NotSent(HttpResult.NotSent.PUSHED_BACK)));
    serve(A, () -> first.isEmpty() ? results(PAID) : Optional.of(first.remove()));
    var collector = new Collector<PaymentResult>(1, () -> {});

    sender(A).pay(List.of("receipt"), Duration.ofMinutes(1), collector);

    clock.runFor(Duration.ofMillis(40));
    assertThat(http.posts()).as("it is given a pause").hasSize(1);
    assertThat(clock.await(collector.all())).containsExactly(new Outcome.Answered<>(PAID));
  }

  @Test
  void aRetryNeverHidesAnEarlierUnknown() {
    var first = new ArrayDeque<>(List.of(Optional.<HttpResult>of(new HttpResult.Unknown("lost"))));
    serve(A, () -> first.isEmpty() ? results(LATER) : first.remove());

    assertThat(pay(sender(A), "receipt")).containsExactly(new Outcome.Unknown<>("lost"));
    assertThat(pay(sender(A), "receipt")).containsExactly(new Outcome.Answered<>(LATER));
  }

  @Test
  void onlyWhatNeverLeftOrWasTurnedAwayIsReportedAsNotSent() {
    serve(A, () -> Optional.of(new HttpResult.NotSent("refused")));
    assertThat(pay(sender(A), "receipt")).singleElement().isInstanceOf(Outcome.NotSent.class);

    serve(A, () -> answer(Problem.unavailable("stopping").response()));
    assertThat(pay(sender(A), "receipt")).singleElement().isInstanceOf(Outcome.NotSent.class);

    serve(A, () -> answer(Response.of(503, "text/html", new byte[0])));
    assertThat(pay(sender(A), "receipt")).singleElement().isInstanceOf(Outcome.Unknown.class);

    serve(A, () -> results(PAID, PAID));
    assertThat(pay(sender(A), "receipt")).singleElement().isInstanceOf(Outcome.Unknown.class);
  }

  @Test
  void aWrongTokenFailsAtOnce() {
    serve(A, () -> answer(new Problem(401, "unauthorized", "No.").response()));

    assertThatThrownBy(() -> pay(sender(A), "receipt")).hasCauseInstanceOf(Problem.class);
    assertThat(http.posts()).hasSize(1);
  }

  @Test
  void aTokenThatEndsDuringACallLeavesItsItemsUnknown() {
    var answers =
        new ArrayDeque<>(
            List.of(
                answer(new Problem(503, "unknown", "It may have taken effect.").response()),
                answer(new Problem(401, "unauthorized", "Revoked.").response())));
    serve(A, answers::remove);

    assertThat(pay(sender(A), "receipt"))
        .singleElement()
        .isInstanceOf(Outcome.Unknown.class)
        .asString()
        .contains("Revoked.");
  }

  @Test
  void aRefusedRepeatHidesNoResultOfItsCall() {
    var answers =
        new ArrayDeque<>(
            List.of(
                results(LATER, PAID),
                answer(new Problem(401, "unauthorized", "Revoked.").response())));
    serve(A, answers::remove);

    assertThat(pay(sender(A), "first", "second"))
        .containsExactly(new Outcome.NotSent<>(A + ": Revoked."), new Outcome.Answered<>(PAID));
  }

  @Test
  void aReceiptFindsTheGatewayThatServesItsBank() {
    var wrongBank = new PaymentResult.Refused(PaymentResult.Refusal.WRONG_BANK, "", true);
    serve(A, () -> results(wrongBank));
    serve(B, () -> results(PAID));
    Sender sender = sender(A, B);
    for (int i = 0; i < 4; i++) {
      assertThat(pay(sender, "receipt")).containsExactly(new Outcome.Answered<>(PAID));
    }
    assertThat(http.posts()).hasSize(5);

    serve(B, () -> results(wrongBank));
    assertThat(pay(sender, "receipt")).containsExactly(new Outcome.Answered<>(wrongBank));
  }

  @Test
  void aRefusalThatAnotherGatewayHasYetToConfirmEndsATripAsNotSent() {
    serve(A, () -> results(new PaymentResult.Refused(PaymentResult.Refusal.WRONG_BANK, "", true)));
    serve(B, () -> results(new PaymentResult.Refused(PaymentResult.Refusal.WRONG_BANK, "", true)));

    assertThat(tryOnce(sender(A, B), _ -> {})).isInstanceOf(Outcome.NotSent.class);
  }

  @Test
  void aReceiptThatOnlyADeadGatewayCouldTakeSaysSoAtEachTry() {
    serve(A, () -> results(new PaymentResult.Refused(PaymentResult.Refusal.WRONG_BANK, "", true)));
    nodes.put(B, _ -> Optional.of(new HttpResult.NotSent("refused")));
    Sender sender = sender(A, B);
    assertThat(pay(sender, "receipt")).singleElement().isInstanceOf(Outcome.NotSent.class);
    List<String> reasons = new ArrayList<>();
    tryOnce(sender, reasons::add);
    assertThat(reasons).containsExactly("no_gateway");

    serve(B, () -> results(PAID));
    assertThat(pay(sender, "receipt")).containsExactly(new Outcome.Answered<>(PAID));
  }

  @Test
  void aFarGatewayGetsTheNextTryIfTheNearOneCallsTheBankDown() {
    serve(A, () -> results(LATER));
    serve(B, () -> results(PAID));
    Sender sender = sender(farFrom(B), A, B);
    for (int i = 0; i < 10; i++) {
      tryOnce(sender, _ -> {});
      clock.runFor(Duration.ofSeconds(1));
    }

    assertThat(List.of(tryOnce(sender, _ -> {}), tryOnce(sender, _ -> {})))
        .contains(new Outcome.Answered<>(PAID));
  }

  @Test
  void aPaymentThatNoGatewayCanCarryLeavesThemAllInUse() {
    var wrongBank = new PaymentResult.Refused(PaymentResult.Refusal.WRONG_BANK, "", true);
    serve(A, () -> results(wrongBank));
    serve(B, () -> results(wrongBank));
    Sender sender = sender(A, B);
    assertThat(pay(sender, "uncarried")).containsExactly(new Outcome.Answered<>(wrongBank));

    for (URI able : List.of(A, B)) {
      serve(A, () -> results(able.equals(A) ? PAID : wrongBank));
      serve(B, () -> results(able.equals(B) ? PAID : wrongBank));
      assertThat(pay(sender, "sound")).containsExactly(new Outcome.Answered<>(PAID));
    }
  }

  @Test
  void aNodeThatAnswersProbesLateUnderLoadIsNotGivenUpOnAgainAndAgain() {
    var slow =
        new HttpClient() {
          @Override
          public void send(Request request, Consumer<HttpResult> done) {
            Duration taken = Duration.ofMillis(request.path().equals("/health") ? 300 : 700);
            boolean inTime = taken.compareTo(request.timeout()) < 0;
            loop.schedule(
                inTime ? taken : request.timeout(),
                () -> done.accept(inTime ? HEALTHY.orElseThrow() : new HttpResult.Unknown("late")));
          }

          @Override
          public Loop loop() {
            return loop;
          }

          @Override
          public void close() {}
        };
    var server = new Server(A, loop, slow, slow, Duration.ofMillis(250));
    List<Boolean> answered = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      server.send(
          Request.get(A, "/work", Duration.ofSeconds(5)),
          () -> true,
          result -> answered.add(result instanceof HttpResult.Answered));
      clock.runFor(Duration.ofSeconds(1));
    }

    assertThat(answered).containsExactly(false, true, true, true);
  }

  private void serve(URI gateway, Supplier<Optional<HttpResult>> payments) {
    nodes.put(gateway, request -> request.path().equals("/health") ? HEALTHY : payments.get());
  }

  private void payAllAt(URI gateway) {
    nodes.put(
        gateway,
        request ->
            request.path().equals("/health")
                ? HEALTHY
                : results(
                    Json.parse(request.body())
                        .list("receipts", _ -> PAID)
                        .toArray(PaymentResult[]::new)));
  }

  private Sender sender(URI... urls) {
    return sender(http, urls);
  }

  private Sender sender(HttpClient client, URI... urls) {
    var service = new Endpoints.Service(List.of(urls), "token");
    return new Sender(
        loop, new Endpoints(Optional.empty(), service, service), client, client, new Random(1));
  }

  private Outcome<PaymentResult> tryOnce(Sender sender, Consumer<String> reasons) {
    var ending = new CompletableFuture<Outcome<PaymentResult>>();
    sender.pay(
        List.of("receipt"),
        Priority.INSTANT,
        Duration.ofSeconds(5),
        new Progress<>() {
          @Override
          public void ended(int index, Outcome<PaymentResult> outcome) {
            ending.complete(outcome);
          }

          @Override
          public void rejected(Problem problem) {
            ending.completeExceptionally(problem);
          }

          @Override
          public boolean keepsTrying(int index, String reason) {
            reasons.accept(reason);
            return false;
          }
        });
    return clock.await(ending);
  }

  private HttpClient farFrom(URI far) {
    return new HttpClient() {
      @Override
      public void send(Request request, Consumer<HttpResult> done) {
        loop.schedule(
            Duration.ofMillis(request.server().equals(far) ? 60 : 0),
            () -> http.send(request, done));
      }

      @Override
      public Loop loop() {
        return loop;
      }

      @Override
      public void close() {}
    };
  }

  private List<Outcome<PaymentResult>> pay(Sender sender, String... receipts) {
    var collector = new Collector<PaymentResult>(receipts.length, () -> {});
    sender.pay(List.of(receipts), Duration.ofSeconds(5), collector);
    return clock.await(collector.all());
  }

  private static Optional<HttpResult> results(PaymentResult... results) {
    return answer(Response.json(200, Json.list("results", List.of(results), PaymentJson::write)));
  }

  private static Optional<HttpResult> answer(Response response) {
    return Optional.of(new HttpResult.Answered(response));
  }
}
