package org.tallyway.client.board;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Retirements;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;

/** Publishes and reads retired TLS certificates. Board nodes keep them apart from the blocks. */
public record RetirementCalls(HttpClient http) {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /**
   * Gives them to every board node, and returns how many then say that they have them. It blocks.
   */
  public long publish(Retirements own, Trust trust) {
    return trust.nodes(Role.BOARD).stream()
        .map(node -> call(Request.post(node.url(), Retirements.PATH, own.toJson(), TIMEOUT)))
        .toList()
        .stream()
        .filter(held -> own.retirements().stream().allMatch(held.join()::covers))
        .count();
  }

  /** What one board node has, unchecked. None if it gives no answer that can be read. */
  CompletableFuture<Retirements> read(Node node) {
    return call(Request.get(node.url(), Retirements.PATH, TIMEOUT));
  }

  private CompletableFuture<Retirements> call(Request request) {
    return http.send(request)
        .thenApply(
            result ->
                result instanceof HttpResult.Answered(Response reply) && reply.status() == 200
                    ? Retirements.parse(reply.body())
                    : Retirements.NONE)
        .exceptionally(_ -> Retirements.NONE);
  }
}
