package org.tallyway.gateway.doubt;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.tallyway.client.gateway.ReportJson;
import org.tallyway.client.log.LockedKeys;
import org.tallyway.client.log.LoggedOutcome;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.flow.Countdown;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * Puts the payment side's questions to a lane's nodes. Any thread may call.
 *
 * @param token the gateways'
 */
public record LogKeys(HttpClient http, IntFunction<List<URI>> nodesOfLane, Supplier<String> token) {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** Empty if that is not known. One node may lag, so only all of them can say that it has none. */
  CompletableFuture<Optional<LockedKeys>> from(SlotId slot) {
    return ask(
        slot.lane(), LockedKeys.path(slot), LockedKeys::read, given -> !given.keys().isEmpty());
  }

  /** Empty if no node is known to have its lane's whole history. */
  CompletableFuture<Optional<PaymentOutcome>> outcomeOf(SlotId slot) {
    return ask(
        slot.lane(), LoggedOutcome.path(slot), json -> ReportJson.read(json).outcome(), _ -> true);
  }

  /** The first answer that is enough by itself, or else one of them if every node has answered. */
  private <T> CompletableFuture<Optional<T>> ask(
      int lane, String path, Function<JsonValue, T> reader, Predicate<T> enough) {
    var found = new CompletableFuture<Optional<T>>();
    List<URI> nodes = nodesOfLane.apply(lane);
    List<T> heard = new ArrayList<>();
    Runnable answered =
        Countdown.of(
            nodes.size() + 1,
            () ->
                found.complete(
                    heard.stream().findFirst().filter(_ -> heard.size() == nodes.size())));
    http.loop()
        .execute(
            () -> {
              for (URI node : nodes) {
                http.send(
                    Request.get(node, path, TIMEOUT).withToken(token.get()),
                    result -> {
                      Optional<T> given = read(result, reader);
                      given.ifPresent(heard::add);
                      if (given.filter(enough).isPresent()) {
                        found.complete(given);
                      }
                      answered.run();
                    });
              }
              answered.run();
            });
    return found;
  }

  private static <T> Optional<T> read(HttpResult result, Function<JsonValue, T> reader) {
    try {
      return result instanceof HttpResult.Answered(Response response) && response.status() == 200
          ? Optional.of(reader.apply(Json.parse(response.body())))
          : Optional.empty();
    } catch (JsonException | InvalidException garbled) {
      return Optional.empty();
    }
  }
}
