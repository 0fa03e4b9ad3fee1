package org.tallyway.runtime.http;

import io.netty.handler.ssl.OpenSsl;
import io.vertx.core.http.Http2Settings;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.EventLoop;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.metrics.Metrics;
import org.tallyway.runtime.tls.Tls;

/**
 * An HTTP/1.1 and HTTP/2 server with tokens and limits. Add its routes, then listen. It ends with
 * its loops.
 */
public final class HttpServer {

  private static final String LOOPBACK = "127.0.0.1";

  /** Those without a token are bounded sooner, by {@code AnonymousConnections}. */
  private static final int MAX_CONNECTIONS_PER_LOOP = 32_768;

  /**
   * When a caller hangs up, each write that fails visits every stream, so the loop's work grows
   * with the square of this. Some clients fail at a low limit, instead of opening another
   * connection.
   */
  static final int MAX_STREAMS = 4096;

  /** HTTP/1.1's request line and headers together. */
  private static final int MAX_HEAD_BYTES = 12 << 10;

  private static final Duration NOTICE_STEP = Duration.ofMillis(100);
  private static final int MAX_NOTICE_STEPS = 10;
  private static final Duration DRAIN_LIMIT = Duration.ofSeconds(2);
  private static final Duration DRAIN_POLL = Duration.ofMillis(5);

  private final Metrics metrics;
  private final RouteTable routes;
  private final ServerLimits serverLimits;
  private final Map<Integer, Counter> answersByStatus = new ConcurrentHashMap<>();
  private final List<io.vertx.core.http.HttpServer> listeners = new CopyOnWriteArrayList<>();

  /** A server that heeds no pass. */
  public HttpServer(
      Metrics metrics,
      long publicRequestsPerSecond,
      Function<Routes.Access, Predicate<String>> tokens) {
    this(metrics, publicRequestsPerSecond, tokens, Passes.NONE);
  }

  /**
   * @param tokens gives the check of a presented token; asked once for each kind of access in use
   */
  public HttpServer(
      Metrics metrics,
      long publicRequestsPerSecond,
      Function<Routes.Access, Predicate<String>> tokens,
      Passes.Recogniser passes) {
    this.metrics = metrics;
    routes = new RouteTable(tokens);
    serverLimits = new ServerLimits(publicRequestsPerSecond, passes);
    metrics.gauge(
        "tallyway_http_bytes_in_hand",
        "Bytes of the requests and responses being handled.",
        () -> (double) serverLimits.bytesInHand());
  }

  public Routes routes() {
    return routes;
  }

  /**
   * Opens the port, and deals connections to the loops in turn. It blocks, so call it from none.
   *
   * @param credentials null for plain HTTP, which only a loopback address may serve
   */
  public void listen(Address address, @Nullable Credentials credentials, List<Loop> loops) {
    if (credentials == null && !address.loopback()) {
      throw new IllegalArgumentException("plain HTTP is for loopback only");
    }
    routes.names().forEach(metrics::endpoint);
    for (Loop loop : loops) {
      try {
        open(address.host(), address.port(), credentials, loop);
      } catch (CompletionException failed) {
        throw ConfigException.cannotListen(address, failed);
      }
    }
  }

  /** Opens a loopback port that the system picks. It blocks, so call it from no loop. */
  Address listenPrivately(@Nullable Credentials credentials, Loop loop) {
    return new Address(LOOPBACK, open(LOOPBACK, 0, credentials, loop));
  }

  private int open(String host, int port, @Nullable Credentials credentials, Loop loop) {
    var bound = new CompletableFuture<Integer>();
    var listener = new Listener(EventLoop.of(loop));
    listener.loop.context().runOnContext(_ -> listener.bind(host, port, credentials, bound));
    return bound.join();
  }

  /** Presents another certificate to new connections. */
  public void present(Credentials credentials) {
    listeners.forEach(
        server -> server.updateSSLOptions(options(credentials).getSslOptions(), true));
  }

  /** Goes on serving, but says that it is leaving, and blocks until token holders stop calling. */
  public void giveNotice() {
    serverLimits.startLeaving();
    int steps = 0;
    do {
      LockSupport.parkNanos(NOTICE_STEP.toNanos());
    } while (serverLimits.stillCalled() && ++steps < MAX_NOTICE_STEPS);
  }

  /** Answers new requests with 503, and blocks a moment for those in hand. */
  public void drain() {
    serverLimits.startDraining();
    long start = System.nanoTime();
    while (serverLimits.bytesInHand() > 0 && System.nanoTime() - start < DRAIN_LIMIT.toNanos()) {
      LockSupport.parkNanos(DRAIN_POLL.toNanos());
    }
  }

  private static HttpServerOptions options(@Nullable Credentials credentials) {
    var options =
        new HttpServerOptions()
            .setInitialSettings(
                new Http2Settings()
                    .setMaxConcurrentStreams(MAX_STREAMS)
                    .setMaxHeaderListSize(MAX_HEAD_BYTES)
                    .setInitialWindowSize(StreamConnection.STREAM_WINDOW_BYTES))
            .setHttp2ConnectionWindowSize(StreamConnection.CONNECTION_WINDOW_BYTES)
            .setPerFrameWebSocketCompressionSupported(false)
            .setPerMessageWebSocketCompressionSupported(false)
            .setMaxChunkSize(Body.CHUNK_BYTES);
    if (credentials != null) {
      options
          .setSsl(true)
          .setUseAlpn(true)
          .setKeyCertOptions(KeyCertOptions.wrap(Tls.presenting(credentials)));
      if (OpenSsl.isAvailable()) {
        options.setSslEngineOptions(new OpenSSLEngineOptions());
      }
    }
    return options;
  }

  private void count(int status) {
    answersByStatus
        .computeIfAbsent(
            status,
            code ->
                metrics.counter(
                    "tallyway_http_responses_total", "HTTP answers.", "code", code.toString()))
        .increment();
  }

  /** The connections of one loop. */
  private final class Listener {
    private final EventLoop loop;
    private final IdentityHashMap<HttpConnection, Connection> connections = new IdentityHashMap<>();

    Listener(EventLoop loop) {
      this.loop = loop;
    }

    void bind(
        String host,
        int port,
        @Nullable Credentials credentials,
        CompletableFuture<Integer> bound) {
      var server = loop.context().owner().createHttpServer(options(credentials));
      listeners.add(server);
      server
          .connectionHandler(this::opened)
          .exceptionHandler(_ -> {})
          .invalidRequestHandler(this::malformed)
          .requestHandler(this::requested)
          .listen(port, host)
          .onSuccess(open -> bound.complete(open.actualPort()))
          .onFailure(bound::completeExceptionally);
      loop.every(
          Duration.ofSeconds(1),
          () -> {
            List.copyOf(connections.values()).forEach(Connection::secondPassed);
            serverLimits.reviewDoors();
          });
    }

    private void opened(HttpConnection socket) {
      var connection = Connection.of(socket, serverLimits);
      connections.put(socket, connection);
      socket.exceptionHandler(_ -> {});
      socket.closeHandler(
          _ -> {
            connections.remove(socket);
            connection.closed();
          });
      if (connections.size() > MAX_CONNECTIONS_PER_LOOP) {
        socket.close();
      }
    }

    private void requested(HttpServerRequest request) {
      Connection connection = connections.get(request.connection());
      if (connection != null) {
        var exchange = new ServerExchange(request, connection, loop, HttpServer.this::count);
        exchange.guard(() -> exchange.start(routes, serverLimits));
      }
    }

    private void malformed(HttpServerRequest request) {
      Connection connection = connections.get(request.connection());
      if (connection != null) {
        new ServerExchange(request, connection, loop, HttpServer.this::count)
            .respond(Problem.badRequest("The HTTP is malformed, or its head too long.").response());
      }
      request.connection().close();
    }
  }
}
