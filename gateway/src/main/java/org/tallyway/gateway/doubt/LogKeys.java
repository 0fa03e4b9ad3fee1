package org.tallyway.gateway.doubt;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.tallyway.client.log.LockedKeys;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;

/**
 * Asks a lane's nodes for the locked key to a decision. Any thread may call.
 *
 * @param token the gateways'
 */
public record LogKeys(HttpClient http, IntFunction<List<URI>> nodesOfLane, Supplier<String> token) {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Empty if that is not known. One node may lag, so only all of them can say that it has none. */
  CompletableFuture<Optional<LockedKeys>> from(SlotId slot) {
    var found = new CompletableFuture<Optional<LockedKeys>>();
    List<URI> nodes = nodesOfLane.apply(slot.lane());
    var unsure = new AtomicBoolean(nodes.isEmpty());
    Runnable answered =
        Countdown.of(
            nodes.size() + 1,
            () ->
                found.complete(Optional.of(new LockedKeys(List.of())).filter(_ -> !unsure.get())));
    http.loop()
        .execute(
            () -> {
              for (URI node : nodes) {
                http.send(
                    Request.get(node, LockedKeys.path(slot), TIMEOUT).withToken(token.get()),
                    result -> {
                      Optional<LockedKeys> given = read(result);
                      if (given.isEmpty()) {
                        unsure.set(true);
                      } else if (!given.get().keys().isEmpty()) {
                        found.complete(given);
                      }
                      answered.run();
                    });
              }
              answered.run();
            });
    return found;
  }

  private static Optional<LockedKeys> read(HttpResult result) {
    try {
      return result instanceof HttpResult.Answered(Response response) && response.status() == 200
          ? Optional.of(LockedKeys.read(Json.parse(response.body())))
          : Optional.empty();
    } catch (JsonException | InvalidException garbled) {
      return Optional.empty();
    }
  }
}
