package org.tallyway.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.http.SameRelease;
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
  record Reply(int status, String type, String body, boolean forAnyOrigin) {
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

  static Reply call(URI server, String method, String path, String token, byte[] body) {
    return call(server, method, path, token, body, Map.of());
  }

  static Reply call(
      URI server,
      String method,
      String path,
      String token,
      byte[] body,
      Map<String, String> headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(server.resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    headers.forEach(request::header);
    return send(request, token);
  }

  /** Each series that a node reports, by its name and labels. */
  static Map<String, Double> metrics(URI server) {
    Reply reply = get(server, "/metrics", "");
    assertThat(reply.status()).as("the metrics of %s", server).isEqualTo(200);
    return reply
        .body()
        .lines()
        .filter(line -> !line.startsWith("#"))
        .collect(
            Collectors.toMap(
                line -> line.substring(0, line.lastIndexOf(' ')),
                line -> Double.valueOf(line.substring(line.lastIndexOf(' ') + 1))));
  }

  static double metric(URI server, String series) {
    return Objects.requireNonNull(metrics(server).get(series), series);
  }

  /** All that a node serves, as in {@code GET /health} and {@code peer raft.message}. */
  static List<String> endpoints(URI server) {
    return metrics(server).keySet().stream()
        .filter(series -> series.startsWith("tallyway_endpoint_info"))
        .map(series -> series.substring(series.indexOf('"') + 1, series.lastIndexOf('"')))
        .sorted()
        .toList();
  }

  /** A bare connection, whose reads give up only at a hang. */
  static Socket connect(Address server) throws IOException {
    var socket = new Socket(server.host(), server.port());
    socket.setSoTimeout((int) PATIENCE.toMillis());
    return socket;
  }

  /** Reads until the other side ends the connection, or a read times out. */
  static boolean hasEnded(Socket socket) throws IOException {
    try {
      socket.getInputStream().transferTo(OutputStream.nullOutputStream());
      return true;
    } catch (SocketTimeoutException stillOpen) {
      return false;
    } catch (SocketException reset) {
      return true;
    }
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
      request.header(
          "Authorization", token.startsWith(SameRelease.scheme()) ? token : "Bearer " + token);
    }
    return CLIENT
        .sendAsync(request.timeout(PATIENCE).build(), HttpResponse.BodyHandlers.ofString())
        .thenApply(
            response ->
                new Reply(
                    response.statusCode(),
                    response.headers().firstValue("content-type").orElse(""),
                    response.body(),
                    response.headers().firstValue("access-control-allow-origin").isPresent()))
        .exceptionally(failure -> new Reply(0, "", failure.toString(), false))
        .join();
  }
}
