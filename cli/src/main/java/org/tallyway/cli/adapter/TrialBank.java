package org.tallyway.cli.adapter;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.tallyway.gateway.bank.Attempt;
import org.tallyway.gateway.bank.Bank;
import org.tallyway.gateway.bank.HttpBank;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.bank.keyed.HttpProvider;
import org.tallyway.gateway.bank.keyed.Provider;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * Single requests of the two HTTP protocols. Each gives the bank's status, or else words for what
 * came in its place.
 */
record TrialBank(HttpClient http, URI url, String token, Decision payment) {
  CompletableFuture<String> order(Attempt attempt) {
    return statusOf(
        post("/orders", Json.write(attempt, this::write))
            .withHeader("idempotency-key", Provider.keyOf(attempt)),
        json -> json);
  }

  String lookUp(Attempt attempt) {
    return statusOf(
            get("/orders?reference=" + attempt.reference() + "&attempt=" + attempt.numberInHex()),
            json -> json)
        .join();
  }

  /** It gives {@code listed} for a sound page. */
  String listReturns() {
    return ask(
            get("/returns?after="),
            page -> {
              var unclear = HttpProvider.returnsIn(page, "").unclear();
              if (!unclear.isEmpty()) {
                throw new JsonException(unclear.getFirst().why());
              }
              return "listed";
            })
        .join();
  }

  String transfer(Attempt attempt) {
    return statusOf(
            post("/transfers", Json.list("transfers", List.of(attempt), this::write)),
            TrialBank::onlyResult)
        .join();
  }

  String enquire(Attempt attempt, boolean fence) {
    return statusOf(
            post("/enquiries", HttpBank.enquiry(List.of(attempt), fence)), TrialBank::onlyResult)
        .join();
  }

  /**
   * How often each reference with this beginning was executed, if the bank lists its transfers as
   * the sandbox does.
   */
  Optional<Map<String, Long>> executions(String prefix) {
    Map<String, Long> counts = new TreeMap<>();
    for (String from = "", next = "0"; !next.equals(from); ) {
      from = next;
      next =
          ask(
                  Request.get(url, "/v1/transfers?from=" + from, Bank.PATIENCE),
                  page -> {
                    page.list("transfers", each -> each.text("reference")).stream()
                        .filter(each -> each.startsWith(prefix))
                        .forEach(each -> counts.merge(each, 1L, Long::sum));
                    return String.valueOf(page.number("next"));
                  })
              .join();
      if (!next.matches("[0-9]+") || Long.parseLong(next) < Long.parseLong(from)) {
        return Optional.empty();
      }
    }
    return Optional.of(counts);
  }

  private void write(JsonGenerator out, Attempt attempt) throws IOException {
    var own =
        Decision.of(
            attempt.reference(),
            payment.worker(),
            Kind.PAY,
            1,
            payment.currency(),
            payment.bank(),
            payment.account(),
            null,
            payment.payeeName(),
            null);
    HttpBank.writeTransfer(out, new Transfer(attempt, own), Set.of(Kind.PAY));
  }

  private Request get(String path) {
    return Request.get(url, "/v1/banks/" + payment.bank() + path, Bank.PATIENCE);
  }

  private Request post(String path, byte[] body) {
    return Request.post(url, "/v1/banks/" + payment.bank() + path, body, Bank.PATIENCE);
  }

  private static JsonValue onlyResult(JsonValue answer) {
    List<JsonValue> results = answer.get("results").list();
    if (results.size() != 1) {
      throw new JsonException("'results' must have one for each item.");
    }
    return results.getFirst();
  }

  private CompletableFuture<String> statusOf(Request request, UnaryOperator<JsonValue> result) {
    return ask(request, answer -> result.apply(answer).text("status"));
  }

  private CompletableFuture<String> ask(Request request, Function<JsonValue, String> read) {
    var ended = new CompletableFuture<HttpResult>();
    http.send(request.withToken(token), ended::complete);
    return ended.thenApply(
        result -> {
          try {
            return switch (result) {
              case HttpResult.Answered(Response response) ->
                  response.status() == 200
                      ? read.apply(Json.parse(response.body()))
                      : "HTTP " + response.status();
              case HttpResult.NotSent(String why) -> "no connection (" + why + ")";
              case HttpResult.Unknown(String why) -> "no answer (" + why + ")";
            };
          } catch (JsonException unreadable) {
            return "an unreadable answer (" + unreadable.detail() + ")";
          }
        });
  }
}
