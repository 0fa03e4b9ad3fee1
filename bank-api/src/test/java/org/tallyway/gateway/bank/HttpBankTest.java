package org.tallyway.gateway.bank;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.testkit.ScriptedHttp;
import org.tallyway.testkit.SimulatedClock;

/** How the HTTP adapter reads a bank's replies. Only proof may free a claim. */
class HttpBankTest {
  private static final Transfer TRANSFER =
      new Transfer(
          new Attempt("TW-1", 255),
          new Decision("d", "w", Kind.PAY, 5, "EUR", "bank", "A1", "trips", "Zoë \"Z\"", null));

  private final List<Request> sent = new ArrayList<>();
  private boolean fences = true;
  private boolean keyedRequests;
  private boolean neverResent;

  @Test
  void onlyARequestThatProvablyDidNothingIsNotExecuted() {
    assertThat(handOver(new HttpResult.NotSent("refused"))).isEqualTo(BankAnswer.NOT_EXECUTED);
    assertThat(handOver(answered(503, "{'reason':'not_taken','detail':'down'}")))
        .as("perhaps of a proxy's copy")
        .isEqualTo(BankAnswer.UNKNOWN);
    neverResent = true;
    assertThat(handOver(answered(503, "{'reason':'not_taken','detail':'down'}")))
        .isEqualTo(BankAnswer.NOT_EXECUTED);
  }

  @Test
  void everyOtherFailureIsUnknownAndNothingIsSentAgain() {
    List<HttpResult> failures =
        List.of(
            new HttpResult.Unknown("timed out"),
            answered(503, "<html>Service Unavailable</html>"),
            answered(503, "{'reason':'unavailable','detail':'busy'}"),
            answered(500, ""),
            answered(401, ""),
            answered(307, ""),
            answered(200, "{'results':[]}"),
            answered(200, "{'results':[{'status':'done'}]}"));
    assertThat(failures.stream().map(this::handOver)).containsOnly(BankAnswer.UNKNOWN);
    assertThat(sent).hasSameSizeAs(failures);
  }

  @Test
  void loopsThatShareOnePlaceHaveOneRequestOut() {
    var clock = new SimulatedClock();
    var http = new ScriptedHttp(clock.newLoop(), _ -> Optional.empty());
    var place = new Places(() -> 1, SharedPlaces.NOT_NEEDED);
    var answers = new ArrayList<BankAnswer>();
    Runnable sendFromAnotherLoop =
        () ->
            new HttpBank(
                    http,
                    new HttpBank.Terms(
                        "b", "r", URI.create("http://bank"), () -> "", Set.of(Kind.PAY), true),
                    new Capacity(1, 1),
                    place,
                    new RequestPacer(() -> Double.POSITIVE_INFINITY, http.loop().nanoTime()),
                    BankNews.UNHEARD,
                    new Refusals("b"))
                .handOver(
                    List.of(
                        new Transfer(
                            new Attempt("TW-1", 1),
                            new Decision(
                                "d", "w", Kind.PAY, 1, "EUR", "b", "A1", null, null, null))),
                    answers::addAll);

    sendFromAnotherLoop.run();
    sendFromAnotherLoop.run();
    clock.runFor(Bank.PATIENCE.plusSeconds(1));

    assertThat(http.posts()).hasSize(1);
    assertThat(answers).containsExactly(BankAnswer.NOT_EXECUTED, BankAnswer.UNKNOWN);
    sendFromAnotherLoop.run();
    clock.runFor(Duration.ofSeconds(1));
    assertThat(http.posts()).hasSize(2);
  }

  @Test
  void aRateLimitThatIsTrustedFreesTheTransfersAndNothingGoesUntilItIsOver() {
    var clock = new SimulatedClock();
    var limited =
        new HttpResult.Answered(new Response(429, Map.of("retry-after", "30"), new byte[0]));
    var http =
        new ScriptedHttp(
            clock.newLoop(),
            request -> Optional.<HttpResult>of(limited).filter(_ -> sent.add(request)));
    var bank =
        new HttpBank(
            http,
            new HttpBank.Terms(
                "b",
                "r",
                URI.create("http://bank"),
                () -> "",
                Set.of(Kind.PAY),
                false,
                false,
                true,
                Set.of()));
    var transfer =
        new Transfer(
            new Attempt("TW-1", 1),
            new Decision("d", "w", Kind.PAY, 1, "EUR", "b", "A1", null, null, null));
    var answers = new ArrayList<BankAnswer>();
    for (int i = 0; i < 2; i++) {
      bank.handOver(List.of(transfer), answers::addAll);
      clock.runFor(Duration.ofSeconds(14));
    }
    assertThat(answers).containsExactly(BankAnswer.NOT_EXECUTED, BankAnswer.NOT_EXECUTED);
    assertThat(sent).hasSize(1);
    assertThat(bank.isBusy()).isTrue();
    clock.runFor(Duration.ofSeconds(3));
    assertThat(bank.isBusy()).isFalse();
  }

  @Test
  void anEnquiryThatWasNeverTakenProvesNothingAboutItsAttempt() {
    var answers = new ArrayList<BankAnswer>();
    for (HttpResult result :
        List.of(
            new HttpResult.NotSent("refused"),
            answered(503, "{'reason':'not_taken','detail':'down'}"))) {
      bankAnswering(result).enquire(List.of(new Attempt("TW-1", 1)), true, answers::addAll);
    }
    assertThat(answers).containsExactly(BankAnswer.UNKNOWN, BankAnswer.UNKNOWN);
  }

  @Test
  void aBankThatPromisedNothingIsSentNoLeaveToResendAndIts429FreesNothing() {
    fences = false;

    assertThat(handOver(answered(429, ""))).isEqualTo(BankAnswer.UNKNOWN);
    assertThat(sent.getFirst().headers()).doesNotContainKey("idempotency-key");
  }

  @Test
  void aTransferCarriesItsAttemptAndAnIdempotencyKeyButNotTheReason() {
    keyedRequests = true;
    assertThat(handOver(answered(200, "{'results':[{'status':'executed'}]}")))
        .isEqualTo(BankAnswer.EXECUTED);
    assertThat(sent.getFirst().headers()).containsEntry("idempotency-key", "TW-1.00000000000000ff");
    JsonValue transfer = Json.parse(sent.getFirst().body()).get("transfers").list().getFirst();
    assertThat(transfer.names())
        .containsExactly(
            "reference",
            "attempt",
            "id",
            "kind",
            "amount_minor",
            "currency",
            "account",
            "payee_name");
    assertThat(transfer.text("payee_name")).isEqualTo("Zoë \"Z\"");
  }

  private BankAnswer handOver(HttpResult result) {
    var answers = new ArrayList<BankAnswer>();
    bankAnswering(result).handOver(List.of(TRANSFER), answers::addAll);
    return answers.getFirst();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachResultStandsAloneWhateverItsRemark(boolean streamed) {
    List<String> results =
        List.of(
            "{'status':'executed'}",
            "{'status':'executed','detail':'Müller\t'}",
            "{'status':7}",
            "{'status':'executed'}");
    String body =
        streamed
            ? IntStream.range(0, 4)
                .mapToObj(i -> "{'index':%s,'result':%s}".formatted(i, results.get(i)))
                .collect(Collectors.joining("\n"))
            : "{'results':" + results + "}";
    var answer =
        new Response(
            200,
            Map.of("content-type", streamed ? "application/x-ndjson" : "application/json"),
            body.replace('\'', '"').getBytes(ISO_8859_1));
    var answers = new ArrayList<BankAnswer>();

    bankAnswering(new HttpResult.Answered(answer))
        .handOver(Collections.nCopies(4, TRANSFER), answers::addAll);

    assertThat(answers)
        .containsExactly(
            BankAnswer.EXECUTED, BankAnswer.EXECUTED, BankAnswer.UNKNOWN, BankAnswer.EXECUTED);
  }

  @Test
  void anEnquiryIsSplitUntilTheAttemptThatSpoilsItsAnswerIsAlone() {
    Bank bank =
        bankAnsweringBy(
            request ->
                answered(
                    200,
                    "{'results':"
                        + Json.parse(request.body())
                            .list(
                                "attempts",
                                asked ->
                                    asked.text("reference").equals("TW-2")
                                        ? "{'status':'rejected','detail':'O'Neil'}"
                                        : "{'status':'executed'}")
                        + "}"));
    var answers = new ArrayList<BankAnswer>();

    bank.enquire(
        IntStream.range(0, 4).mapToObj(i -> new Attempt("TW-" + i, i)).toList(),
        true,
        answers::addAll);

    assertThat(answers)
        .containsExactly(
            BankAnswer.EXECUTED, BankAnswer.EXECUTED, BankAnswer.UNKNOWN, BankAnswer.EXECUTED);
  }

  private Bank bankAnswering(HttpResult result) {
    return bankAnsweringBy(_ -> result);
  }

  private Bank bankAnsweringBy(Function<Request, HttpResult> script) {
    var http =
        new HttpClient() {
          @Override
          public Loop loop() {
            return new SimulatedClock().newLoop();
          }

          @Override
          public void send(Request request, Consumer<HttpResult> done) {
            sent.add(request);
            done.accept(script.apply(request));
          }

          @Override
          public void close() {}
        };
    return new HttpBank(
        http,
        new HttpBank.Terms(
            "bank",
            "rail",
            URI.create("http://127.0.0.1"),
            () -> "token",
            Set.of(Kind.PAY),
            fences,
            keyedRequests,
            neverResent,
            Set.of()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"application/x-ndjson", "application/x-ndjson; charset=utf-8"})
  void aStreamThatEndsEarlyLeavesOnlyTheRestUnknown(String type) {
    var stream =
        new Response(
            200,
            Map.of("content-type", type),
            "{\"index\": 1, \"result\": {\"status\": \"executed\"}}\n".getBytes(UTF_8));
    Bank bank = bankAnswering(new HttpResult.Answered(stream));
    var answers = new ArrayList<String>();
    bank.handOverEach(List.of(TRANSFER, TRANSFER), (answer, at) -> answers.add(at + " " + answer));
    assertThat(answers).containsExactly("1 EXECUTED", "0 UNKNOWN");
    assertThat(bank.answersEach()).isTrue();
  }

  private static HttpResult answered(int status, String body) {
    return new HttpResult.Answered(Response.json(status, body.replace('\'', '"').getBytes(UTF_8)));
  }

  @Test
  void anAnswerOtherThan200IsLoggedOnceWithItsCode() {
    var lines = new ArrayList<String>();
    Logger logger = Logger.getLogger(TroubleLog.class.getName());
    logger.setFilter(line -> !lines.add(line.getMessage()));
    try {
      for (int status : new int[] {404, 429}) {
        Bank bank = bankAnswering(answered(status, ""));
        bank.probe(_ -> {});
        bank.probe(_ -> {});
      }
    } finally {
      logger.setFilter(null);
    }
    assertThat(lines)
        .satisfiesExactly(
            first -> assertThat(first).contains("HTTP 404"),
            second -> assertThat(second).contains("HTTP 429"));
  }
}
