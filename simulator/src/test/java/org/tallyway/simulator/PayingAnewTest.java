package org.tallyway.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.simulator.clients.Employer;

/** An engine pays anew on every word that invites it, and no worker is paid twice. */
class PayingAnewTest {
  private static final int SEEDS = 12;

  @Test
  void noWorkerIsPaidTwiceUnderFaults() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, SEEDS)
            .parallel()
            .mapToObj(seed -> Simulation.runPayingAnew(seed, seed % 3 == 0, _ -> {}))
            .toList();

    assertThat(results)
        .allSatisfy(
            result ->
                assertThat(result.breaches())
                    .as(
                        "scripts/simulate %d --anew%s --trace",
                        result.seed(), result.seed() % 3 == 0 ? " --keys" : "")
                    .isEmpty());
    assertThat(results.stream().flatMap(result -> result.counts().keySet().stream()))
        .contains(
            "paid anew on returned",
            "paid anew on rejected",
            "paid anew on cancelled",
            "paid anew on barred",
            "paid anew on spendable: false",
            "paid anew on a refusal with no receipt",
            "paid anew on the list for a person",
            "resumed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"returned", "rejected", "cancelled"})
  void aFalseOutcomeIsCaught(String word) {
    assertCaught(
        (client, request, done) ->
            client.send(
                request,
                result ->
                    done.accept(
                        request.path().startsWith("/v1/events")
                                && result instanceof HttpResult.Answered(Response page)
                                && page.status() == 200
                            ? answer(
                                new String(page.body(), UTF_8)
                                    .replaceFirst("\"paid\"", "\"" + word + "\""))
                            : result)));
  }

  @Test
  void aBarThatIsNotKeptIsCaught() {
    assertCaught(answeringUnasked("/v1/cancellations", "{'results': [{'status': 'barred'}]}"));
  }

  @Test
  void aReceiptThatIsCalledUnspendableAndIsNotIsCaught() {
    assertCaught(
        answeringUnasked(
            "/v1/cancellations", "{'results': [{'status': 'refused', 'spendable': false}]}"));
  }

  @Test
  void aRefusalOfWhatWasLoggedIsCaught() {
    HttpResult refusal = answer("{'results': [{'status': 'refused', 'reason': 'invalid'}]}");
    assertCaught(
        (client, request, done) ->
            client.send(
                request,
                result ->
                    done.accept(
                        new String(request.body(), UTF_8).contains("-0\"")
                                && request.path().equals("/v1/payouts")
                            ? refusal
                            : result)));
  }

  @Test
  void aListOfPayoutsThatAreStillBeingSentIsCaught() {
    assertCaught(
        (client, request, done) ->
            client.send(
                request.path().contains("needs_person")
                    ? Request.get(
                        request.server(),
                        "/v1/payouts?outcome=not_sent&older_than_s=0",
                        request.timeout())
                    : request,
                done));
  }

  /** Stands between the employer and the network. */
  private interface Lie {
    void send(HttpClient client, Request request, Consumer<HttpResult> done);
  }

  private static Lie answeringUnasked(String path, String json) {
    return (client, request, done) -> {
      if (request.path().equals(path) && new String(request.body(), UTF_8).contains("\"ids\"")) {
        client.loop().execute(() -> done.accept(answer(json)));
      } else {
        client.send(request, done);
      }
    };
  }

  private static HttpResult answer(String json) {
    return new HttpResult.Answered(Response.json(200, json.replace('\'', '"').getBytes(UTF_8)));
  }

  private static void assertCaught(Lie lie) {
    var defect =
        new Simulation.PayingAnew() {
          @Override
          public HttpClient http(String host, HttpClient client) {
            return host.equals(Employer.HOST)
                ? DefectsTest.around(client, (request, done) -> lie.send(client, request, done))
                : client;
          }
        };
    assertThat(Simulation.runPlanted(1, defect, Duration.ofSeconds(10), _ -> {}).breaches())
        .extracting(Journal.Breach::promise)
        .contains(Promise.WAGE_PAID_ONCE);
  }
}
