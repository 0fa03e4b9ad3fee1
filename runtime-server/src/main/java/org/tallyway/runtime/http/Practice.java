package org.tallyway.runtime.http;

import java.lang.System.Logger.Level;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Credentials;

/**
 * Made-up requests that a standby sends to itself, so that Java has compiled its handshakes, HTTP
 * and JSON when a full load first arrives. They go to a server of their own, on a loopback port
 * that the system picks, and touch nothing of the node's.
 *
 * @param path where the real requests go
 * @param bodies sent in turn
 * @param handler does what the real one does, under keys of its own
 */
public record Practice(String path, List<byte[]> bodies, Consumer<Exchange> handler) {
  private static final System.Logger LOG = System.getLogger(Practice.class.getName());

  /** A slow machine has better uses for its processors. */
  public static final Duration TIME_ALLOWED = Duration.ofSeconds(3);

  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final int CONNECTIONS = 8;
  private static final int REQUESTS_A_CONNECTION = 25;

  /**
   * Blocks until the requests are answered or time is up, and returns how many were answered.
   *
   * @param wanted asked after each round of requests.
   * @param node the node's own address, which its certificate names. It is never dialled.
   * @param credentials null if the node serves plain HTTP
   */
  public long run(
      long requests,
      BooleanSupplier wanted,
      URI node,
      @Nullable Credentials credentials,
      HttpClient.Settings settings) {
    if (requests == 0) {
      return 0;
    }
    long began = System.nanoTime();
    long answered = 0;
    try (var loops = new EventLoops()) {
      var port =
          new PracticePort(
              loops.newLoop("practice-server"),
              routes -> routes.post(path, Routes.Access.TOKEN, handler),
              node,
              credentials,
              settings.withConnections(CONNECTIONS));
      Loop loop = loops.newLoop("practice-client");
      List<Request> all =
          bodies.stream()
              .map(body -> port.post(path, body, TIMEOUT))
              .flatMap(plain -> Stream.of(plain, ListAnswer.streamed(plain)))
              .toList();
      int round = 0;
      while (answered < requests && hasTime(began)) {
        int count = (int) Math.min(requests - answered, CONNECTIONS * REQUESTS_A_CONNECTION);
        // A new client for each round makes new connections, and so handshakes.
        try (var client = port.client(loop, round++ % 2 == 0)) {
          Optional<HttpResult> failure = firstFailure(client, all, count);
          if (failure.isPresent()) {
            // On a machine that is only slow, time simply runs out.
            LOG.log(
                hasTime(began) ? Level.WARNING : Level.DEBUG,
                "The warm-up ended early, so the first requests may be slow: " + failure.get());
            break;
          }
        }
        answered += count;
        if (!wanted.getAsBoolean()) {
          break;
        }
      }
    }
    return answered;
  }

  private static boolean hasTime(long began) {
    return System.nanoTime() - began < TIME_ALLOWED.toNanos();
  }

  private static Optional<HttpResult> firstFailure(
      HttpClient client, List<Request> requests, int count) {
    List<CompletableFuture<HttpResult>> sent =
        IntStream.range(0, count)
            .mapToObj(i -> client.send(requests.get(i % requests.size())))
            .toList();
    return sent.stream()
        .map(CompletableFuture::join)
        .filter(
            result ->
                !(result instanceof HttpResult.Answered(var answer)
                    && (answer.status() == 200 || answer.status() == 429)))
        .findFirst();
  }
}
