package org.tallyway.cli.stores;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.log.node.ObjectStoreRoutes;
import org.tallyway.objects.StorePlan;
import org.tallyway.objects.StoreUrl;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** Asks the log's nodes about their object stores, and changes those. Calls block. */
public final class LogStores {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY = Duration.ofMillis(100);

  private final HttpClient http;
  private final List<URI> nodes;
  private final String token;

  public LogStores(HttpClient http, List<URI> nodes, String token) {
    this.http = http;
    this.nodes = nodes;
    this.token = token;
  }

  /** The plan that a user has written, or a {@link Failure} that says what is wrong with it. */
  public static StorePlan planOf(List<String> urls, boolean dropLocalCopies) {
    try {
      return StorePlan.NONE.changedTo(urls.stream().map(StoreUrl::parse).toList(), dropLocalCopies);
    } catch (InvalidException refused) {
      throw new Failure(
          Exit.USAGE, "these object stores cannot be used", String.valueOf(refused.getMessage()));
    }
  }

  /**
   * Returns once lane 0 has the plan in its replicated log.
   *
   * @param mayRemove says which of the stores in use the plan may leave out
   */
  public void set(StorePlan plan, Predicate<StoreUrl> mayRemove, Duration patience)
      throws InterruptedException {
    long began = System.nanoTime();
    do {
      for (URI node : nodes) {
        if (viewOf(node)
            .flatMap(now -> send(change(node, versionIfKept(now, plan, mayRemove), plan)))
            .isPresent()) {
          return;
        }
      }
      Thread.sleep(RETRY);
    } while (System.nanoTime() - began < patience.toNanos());
    throw new Failure(
        Exit.UNKNOWN,
        "the log is out of reach, or lane 0 has no leader",
        "Check `tallyway status`, then run the command again.");
  }

  /** The log takes a change only to the version that was checked here. */
  private static long versionIfKept(JsonValue now, StorePlan plan, Predicate<StoreUrl> mayRemove) {
    for (StoreUrl store : now.list("stores", url -> StoreUrl.parse(url.text()))) {
      if (plan.stores().stream().noneMatch(kept -> kept.place().equals(store.place()))
          && !mayRemove.test(store)) {
        throw new Failure(
            Exit.REFUSED,
            "this would stop copying history to " + store.place(),
            "Nothing was changed. List that store too, or name it with `tallyway stores set --remove`.");
      }
    }
    return now.number("version");
  }

  /** Empty if the node does not answer. */
  Optional<JsonValue> viewOf(URI node) {
    return send(Request.get(node, ObjectStoreRoutes.PATH, REQUEST_TIMEOUT));
  }

  private static Request change(URI node, long version, StorePlan plan) {
    byte[] body =
        Json.object(
            json -> {
              json.writeNumberField("version", version);
              ObjectStoreRoutes.writeChoice(json, plan);
            });
    return Request.post(node, ObjectStoreRoutes.PATH, body, REQUEST_TIMEOUT);
  }

  private Optional<JsonValue> send(Request request) {
    if (!(http.send(request.withToken(token)).join() instanceof HttpResult.Answered(Response reply))
        || reply.status() >= 500) {
      return Optional.empty();
    }
    if (reply.status() != 200) {
      throw new Failure(
          Exit.USAGE, "the log answered HTTP " + reply.status(), Problem.from(reply).detail());
    }
    return Optional.of(Json.parse(reply.body()));
  }
}
