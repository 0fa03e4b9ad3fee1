package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonValue;

/** Plain HTTP through the JDK's client, as an outside program would call. */
final class Web {
  /** Only a hang reaches this. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final Duration POLL = Duration.ofMillis(100);
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /**
   * @param status 0 if no answer came
   */
  record Reply(int status, String body) {
    JsonValue json() {
      return Json.parse(body.getBytes(UTF_8));
    }
  }

  private Web() {}

  /** An empty token sends no Authorization header. */
  static Reply get(URI server, String path, String token) {
    return send(HttpRequest.newBuilder(server.resolve(path)), token);
  }

  static Reply post(URI server, String path, String token, String json) {
    return send(
        HttpRequest.newBuilder(server.resolve(path))
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(json)),
        token);
  }

  static void until(String what, BooleanSupplier happened) throws InterruptedException {
    long began = System.nanoTime();
    while (!happened.getAsBoolean()) {
      if (System.nanoTime() - began > PATIENCE.toNanos()) {
        throw new AssertionError("gave up waiting until " + what);
      }
      Thread.sleep(POLL);
    }
  }

  private static Reply send(HttpRequest.Builder request, String token) {
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    return CLIENT
        .sendAsync(request.timeout(PATIENCE).build(), HttpResponse.BodyHandlers.ofString())
        .thenApply(response -> new Reply(response.statusCode(), response.body()))
        .exceptionally(failure -> new Reply(0, failure.toString()))
        .join();
  }
}
