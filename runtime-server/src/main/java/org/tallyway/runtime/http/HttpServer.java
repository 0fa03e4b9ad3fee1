package org.tallyway.runtime.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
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

  /**
   * When a caller hangs up, each write that fails visits every stream, so the loop's work grows
   * with the square of this. Some clients fail at a low limit, instead of opening another
   * connection.
   */
  static final int MAX_STREAMS = 4096;

  private static final Duration NOTICE_STEP = Duration.ofMillis(100);
  private static final int MAX_NOTICE_STEPS = 10;
  private static final Duration DRAIN_LIMIT = Duration.ofSeconds(2);
  private static final Duration DRAIN_POLL = Duration.ofMillis(5);

  private final Metrics metrics;
  private final RouteTable routes;
  private final ServerLimits serverLimits;
  private int requestsForHelper = HelpingLoops.USUAL_REQUESTS_IN_SPELL;
  private final Map<Integer, Counter> answersByStatus = new ConcurrentHashMap<>();
  private volatile @Nullable SslContext tls;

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
    this(metrics, publicRequestsPerSecond, tokens, passes, System::nanoTime);
  }

  /**
   * @param clock must agree with the loops that it will listen on
   */
  public HttpServer(
      Metrics metrics,
      long publicRequestsPerSecond,
      Function<Routes.Access, Predicate<String>> tokens,
      Passes.Recogniser passes,
      LongSupplier clock) {
    this.metrics = metrics;
    routes = new RouteTable(tokens);
    serverLimits = new ServerLimits(publicRequestsPerSecond, passes, clock);
    metrics.gauge(
        "tallyway_http_bytes_in_hand",
        "Bytes of the requests and responses being handled.",
        () -> (double) serverLimits.bytesInHand());
    metrics.gauge(
        "tallyway_http_instant_bytes",
        "Bytes of the instant payouts that have yet to leave for their banks.",
        () -> (double) serverLimits.inFlight(true).heldBytes());
    metrics.gauge(
        "tallyway_http_instant_limit_bytes",
        "Bytes of instant requests that the node takes in before it pushes back.",
        () -> (double) serverLimits.inFlight(true).limitBytes());
  }

  /** From now on, a caller on loopback is the last address in its {@code X-Forwarded-For}. */
  public void believeProxy() {
    serverLimits.believeProxy();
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
    ChannelFuture bound = open(address.host(), address.port(), credentials, loops);
    if (!bound.awaitUninterruptibly().isSuccess()) {
      throw ConfigException.cannotListen(address, bound.cause());
    }
  }

  /** Opens a loopback port that the system picks. It blocks, so call it from no loop. */
  Address listenPrivately(@Nullable Credentials credentials, Loop loop) {
    Channel port = open(LOOPBACK, 0, credentials, List.of(loop)).syncUninterruptibly().channel();
    return new Address(LOOPBACK, ((InetSocketAddress) port.localAddress()).getPort());
  }

  /** For a test, before it listens: see {@link HelpingLoops}. */
  void helpFrom(int requestsInSpell) {
    requestsForHelper = requestsInSpell;
  }

  private ChannelFuture open(
      String host, int port, @Nullable Credentials credentials, List<Loop> loops) {
    if (credentials != null) {
      tls = tlsOf(credentials);
    }
    var inTurn = new ArrayDeque<ServerLoop>();
    loops.forEach(
        loop ->
            inTurn.add(
                new ServerLoop(loop, loops, requestsForHelper, routes, serverLimits, this::count)));
    return EventLoop.of(loops.getFirst())
        .listen(
            host,
            port,
            channel -> {
              ServerLoop next = inTurn.remove();
              inTurn.add(next);
              SslContext secure = credentials == null ? null : tls;
              EventLoop.of(next.loop).adopt(channel, () -> setUp(channel, secure, next));
            });
  }

  private static void setUp(Channel channel, @Nullable SslContext tls, ServerLoop server) {
    if (tls != null) {
      channel.pipeline().addLast(tls.newHandler(channel.alloc()));
    }
    channel.pipeline().addLast(new VersionChoice(server));
  }

  /** Presents another certificate to new connections. */
  public void present(Credentials credentials) {
    if (tls != null) {
      tls = tlsOf(credentials);
    }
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

  private static SslContext tlsOf(Credentials credentials) {
    try {
      return SslContextBuilder.forServer(Tls.presenting(credentials))
          .sslProvider(Tls.provider())
          .applicationProtocolConfig(Tls.EITHER_HTTP)
          .build();
    } catch (SSLException unusable) {
      throw new IllegalArgumentException("cannot set up TLS", unusable);
    }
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
}
