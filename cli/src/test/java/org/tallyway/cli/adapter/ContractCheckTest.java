package org.tallyway.cli.adapter;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.cli.shell.Exit;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.testkit.ScriptedHttp;

class ContractCheckTest {
  private final Map<String, String> statuses = new HashMap<>();
  private final List<String> paid = new ArrayList<>();
  private String flaw = "";

  @ParameterizedTest
  @CsvSource({
    "true, none, DONE",
    "true, pays repeats, REFUSED",
    "true, rejects repeats, REFUSED",
    "true, misspells a part, REFUSED",
    "true, lists nothing, UNKNOWN",
    "false, none, DONE",
    "false, pays repeats, REFUSED"
  })
  void onlyABankThatIsSeenToPayOncePasses(boolean keys, String given, Exit expected) {
    flaw = given;
    try (var loops = new EventLoops()) {
      var http =
          new ScriptedHttp(
              loops.newLoop("bank"),
              request ->
                  Optional.of(
                      new HttpResult.Answered(
                          Response.json(
                              200,
                              answer(request)
                                  .replace('\'', '"')
                                  .getBytes(StandardCharsets.UTF_8)))));
      Decision payment = Decision.of("id", "w", Kind.PAY, 1, "EUR", "b", "A1", null, null, null);
      var check =
          new ContractCheck(
              new TrialBank(http, URI.create("http://127.0.0.1"), "token", payment), _ -> {});

      assertThat(keys ? check.ofKeys() : check.ofFences()).isEqualTo(expected);
    }
  }

  private synchronized String answer(Request request) {
    String path = request.path();
    if (path.startsWith("/v1/transfers")) {
      return flaw.equals("lists nothing")
          ? ""
          : "{'transfers': %s, 'next': 9}".formatted(path.endsWith("=0") ? paid : List.of());
    } else if (path.contains("/returns")) {
      return "{'returns': [{'reference': 'r', %s}], 'next': ''}"
          .formatted(
              flaw.equals("misspells a part")
                  ? "'amount': 1"
                  : "'returned_minor': 1, 'paid_minor': 2");
    } else if (path.contains("attempt=")) {
      return status(statuses.getOrDefault(path.replaceAll(".*=", ""), "not_seen"));
    }
    JsonValue body = Json.parse(request.body());
    if (path.endsWith("/enquiries")) {
      String attempt = body.get("attempts").list().getFirst().text("attempt");
      if (body.bool("fence")) {
        statuses.putIfAbsent(attempt, "fenced");
      }
      return "{'results': [%s]}".formatted(status(statuses.getOrDefault(attempt, "not_seen")));
    }
    return path.endsWith("/orders")
        ? take(body)
        : "{'results': [%s]}".formatted(take(body.get("transfers").list().getFirst()));
  }

  private String take(JsonValue transfer) {
    String earlier = statuses.putIfAbsent(transfer.text("attempt"), "executed");
    if (earlier == null || flaw.equals("pays repeats")) {
      paid.add("{'reference': '%s'}".formatted(transfer.text("reference")));
    }
    return status(
        earlier != null && flaw.equals("rejects repeats")
            ? "rejected"
            : Objects.requireNonNullElse(earlier, "executed"));
  }

  private static String status(String word) {
    return "{'status': '%s'}".formatted(word);
  }
}
