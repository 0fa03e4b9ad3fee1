package org.tallyway.runtime.http;

import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.EventLoop;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.tls.NodeTrustManager;

/**
 * Sends each request at most once. It never resends and never follows a redirect, because a silent
 * resend to a bank is a second payment. Connections are kept and reused. It speaks plain HTTP only
 * to loopback addresses.
 */
public interface HttpClient extends AutoCloseable {
  /**
   * @param trust whom to believe over TLS, or null for the system's authorities
   * @param credentials the certificate to present, if the server wants one
   * @param connectionsPerServer how many requests may be out at once over HTTP/1.1; others wait
   *     their turn
   * @param maxIdle after which a connection is not used again, since a request that crosses the
   *     server's close ends unknown
   * @param multiplexes whether to use HTTP/2 with a server that has it
   */
  record Settings(
      @Nullable TrustManager trust,
      @Nullable Credentials credentials,
      int connectionsPerServer,
      int maxResponseBytes,
      Duration maxIdle,
      boolean multiplexes,
      boolean resetsOnClose,
      boolean readsOnBeat) {
    /** Common servers close an idle connection after as little as 5 s. */
    private static final Duration ANY_SERVER_IDLE = Duration.ofSeconds(4);

    /** A node waits 75 s. Spare connections absorb a burst, and a handshake costs ten requests. */
    private static final Duration NODE_IDLE = Duration.ofSeconds(60);

    /** For servers outside the deployment, and for loopback. */
    public static final Settings DEFAULT =
        new Settings(null, null, 256, 64 << 20, ANY_SERVER_IDLE, false, false, false);

    /** For a deployment's own nodes. */
    public static Settings forNodes(Supplier<Trust> trust) {
      return new Settings(
          new NodeTrustManager(trust),
          null,
          DEFAULT.connectionsPerServer,
          DEFAULT.maxResponseBytes,
          NODE_IDLE,
          false,
          false,
          false);
    }

    public Settings trusting(TrustManager believed) {
      return new Settings(
          believed,
          credentials,
          connectionsPerServer,
          maxResponseBytes,
          maxIdle,
          multiplexes,
          resetsOnClose,
          readsOnBeat);
    }

    public Settings withConnections(int connections) {
      return new Settings(
          trust,
          credentials,
          connections,
          maxResponseBytes,
          maxIdle,
          multiplexes,
          resetsOnClose,
          readsOnBeat);
    }

    public Settings withMaxIdle(Duration idle) {
      return new Settings(
          trust,
          credentials,
          connectionsPerServer,
          maxResponseBytes,
          idle,
          multiplexes,
          resetsOnClose,
          readsOnBeat);
    }

    /**
     * For requests that must not arrive after they have been given up, or their process has died.
     * The kernel otherwise goes on sending what it has buffered, for minutes. Not with {@link
     * #multiplexed}, which leaves such a request's connection open.
     */
    public Settings resettingOnClose() {
      return new Settings(
          trust,
          credentials,
          connectionsPerServer,
          maxResponseBytes,
          maxIdle,
          multiplexes,
          true,
          readsOnBeat);
    }

    /**
     * For answers that come thickly and one by one, as a bank's do. An HTTP/2 connection with many
     * open calls is then read once in 5 ms, which saves most wake-ups. It is off by default because
     * an answer waits 2.5 ms on average. See journal/http-on-netty.md.
     */
    public Settings readingOnBeat() {
      return new Settings(
          trust,
          credentials,
          connectionsPerServer,
          maxResponseBytes,
          maxIdle,
          multiplexes,
          resetsOnClose,
          true);
    }

    /** For many requests that each wait long. */
    public Settings multiplexed() {
      return new Settings(
          trust,
          credentials,
          connectionsPerServer,
          maxResponseBytes,
          maxIdle,
          true,
          resetsOnClose,
          readsOnBeat);
    }
  }

  /** A client whose I/O and callbacks run on a real loop. It never blocks. */
  static HttpClient open(Loop loop, Settings settings) {
    return new PooledClient(EventLoop.of(loop), settings, address -> address);
  }

  /** The same, for a gateway's or a watch's own calls: it shows each node a {@link Pass}. */
  static HttpClient open(Loop loop, Settings settings, OwnPasses passes) {
    return new PooledClient(EventLoop.of(loop), settings, address -> address, passes::shownTo);
  }

  /**
   * Sends a request, from any thread. The callback runs exactly once, on this client's loop, never
   * inside this call.
   */
  void send(Request request, Consumer<HttpResult> done);

  /**
   * The same, but a request that has had to wait for a connection may end as not sent if it is no
   * longer {@code wanted}. That is asked on this client's loop.
   */
  default void send(Request request, BooleanSupplier wanted, Consumer<HttpResult> done) {
    send(request, done);
  }

  /**
   * The same, but pieces of a {@link Response#isStreamed streamed} answer may go to {@code parts}
   * as they arrive. The result comes after them, and its body is whatever they did not hold.
   */
  default void send(
      Request request,
      BooleanSupplier wanted,
      Consumer<Response> parts,
      Consumer<HttpResult> done) {
    send(request, wanted, done);
  }

  /** Sends a request. The future never fails. */
  default CompletableFuture<HttpResult> send(Request request) {
    var result = new CompletableFuture<HttpResult>();
    send(request, result::complete);
    return result;
  }

  /**
   * Whether a request to this server would wait behind another for an HTTP/2 connection with room.
   * If so, {@code cleared} runs once none waits. So a caller can keep its own queue. On the loop.
   */
  default boolean isBackedUp(URI server, boolean bulk, Runnable cleared) {
    return false;
  }

  /** Opens an HTTP/2 connection for instant requests, unless there is one. On the loop. */
  default void prepare(URI server) {}

  /** For how long a server's flow control has kept the oldest request waiting. On the loop. */
  default long pushedBackNanos() {
    return 0;
  }

  /** The loop that its callbacks run on. */
  Loop loop();

  @Override
  void close();
}
