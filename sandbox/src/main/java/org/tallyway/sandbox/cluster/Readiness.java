package org.tallyway.sandbox.cluster;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.tallyway.runtime.Health;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * What one node said about itself.
 *
 * @param reachable whether it answered at all; if not, the health's detail says why
 * @param voters its group's, if it is a log or ledger node that has a log
 */
public record Readiness(
    Node node,
    boolean reachable,
    Health health,
    List<String> voters,
    long peerVersion,
    long activeVersion) {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Asks all the nodes at once, and waits for each to answer or time out. */
  public static List<Readiness> ask(HttpClient http, List<Node> nodes) {
    List<CompletableFuture<Readiness>> asked =
        nodes.stream()
            .map(
                node ->
                    http.send(Request.get(node.url(), "/health", TIMEOUT))
                        .thenApply(result -> of(node, result)))
            .toList();
    return asked.stream().map(CompletableFuture::join).toList();
  }

  public boolean ready() {
    return health.ready();
  }

  private static Readiness of(Node node, HttpResult result) {
    return switch (result) {
      case HttpResult.NotSent(String why) -> unreachable(node, why);
      case HttpResult.Unknown(String why) -> unreachable(node, why);
      case HttpResult.Answered(var response) -> {
        try {
          JsonValue body = Json.parse(response.body());
          String detail = body.peekText("detail").orElse("");
          List<String> concerns =
              body.has("concerns") ? body.list("concerns", JsonValue::text) : List.of();
          yield new Readiness(
              node,
              true,
              new Health(body.bool("ready"), body.bool("leader"), detail, concerns),
              body.has("voters") ? body.list("voters", JsonValue::text) : List.of(),
              body.has(SameRelease.FIELD) ? body.number(SameRelease.FIELD) : 0,
              body.has(SameRelease.ACTIVE_FIELD) ? body.number(SameRelease.ACTIVE_FIELD) : 0);
        } catch (JsonException e) {
          yield unreachable(
              node, "its answer, HTTP " + response.status() + ", was no health report");
        }
      }
    };
  }

  private static Readiness unreachable(Node node, String why) {
    return new Readiness(node, false, new Health(false, false, why), List.of(), 0, 0);
  }
}
