package org.tallyway.client.gateway;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/**
 * Asks the nodes of one role one after another, until one answers. It starts with the one that
 * answered last. It blocks, and is thread-safe.
 *
 * <p>A node gets the request only once it has shown that it is awake. A request left with a frozen
 * node could take effect when it wakes, after whatever the caller has done since.
 */
public final class InTurn {
  private static final Duration SIGN_OF_LIFE = Duration.ofSeconds(1);

  /** Refusals at the door, which say nothing of what an earlier try did. */
  private static final Set<Integer> TURNED_AWAY = Set.of(401, 403, 429);

  private final HttpClient http;
  private final List<URI> nodes;
  private final String token;
  private volatile int first;

  public InTurn(HttpClient http, List<URI> nodes, String token) {
    this.http = http;
    this.nodes = List.copyOf(nodes);
    this.token = token;
  }

  /**
   * Throws a {@link Problem} if a node refuses the request, or with every node's reason if none can
   * answer.
   */
  public JsonValue ask(Function<URI, Request> request, String ifSilent) {
    return Json.parse(askForBytes(request, ifSilent));
  }

  /**
   * For heavy reading: begins from now on with a node that is ready and does not lead, if there is
   * one.
   */
  public void startWithFollower() {
    for (int i = 0; nodes.size() > 1 && i < nodes.size(); i++) {
      if (health(nodes.get(i)) instanceof HttpResult.Answered(Response health)
          && health.status() == 200
          && !Json.parse(health.body()).bool("leader")) {
        first = i;
        return;
      }
    }
  }

  /** As {@link #ask}, for an answer in any form. */
  public byte[] askForBytes(Function<URI, Request> request, String ifSilent) {
    Problem last = Problem.unavailable(ifSilent);
    var reasons = new LinkedHashSet<String>();
    boolean mayHaveHappened = false;
    var order = new ArrayList<>(nodes);
    Collections.rotate(order, -first);
    for (int turn = 0; turn < order.size(); turn++) {
      URI node = order.get(turn);
      if (nodes.size() > 1 && turn < nodes.size() && isSilent(node)) {
        // It may only be slow, so it is asked if no other answers.
        order.add(node);
        continue;
      }
      Request sent = request.apply(node).withToken(token);
      HttpResult result = http.send(sent).join();
      mayHaveHappened |= result instanceof HttpResult.Unknown && !sent.method().equals("GET");
      if (result instanceof HttpResult.Answered(Response response)) {
        if (response.status() < 500) {
          first = nodes.indexOf(node);
        }
        if (response.status() == 200) {
          return response.body();
        }
        last = Problem.from(response);
        if (mayHaveHappened && TURNED_AWAY.contains(response.status())) {
          throw new Problem(
              503,
              Results.UNKNOWN,
              "The request may have taken effect, and its repeat was refused: " + last.detail());
        }
        if (response.status() < 500) {
          break;
        }
        mayHaveHappened |= last.reason().equals(Results.UNKNOWN);
        reasons.add(last.detail());
        last =
            new Problem(
                last.status(),
                mayHaveHappened ? Results.UNKNOWN : last.reason(),
                String.join(" Another node says: ", reasons));
      }
    }
    throw last;
  }

  private boolean isSilent(URI node) {
    return !(health(node) instanceof HttpResult.Answered);
  }

  private HttpResult health(URI node) {
    return http.send(Request.get(node, "/health", SIGN_OF_LIFE)).join();
  }
}
