package org.tallyway.runtime.http;

import java.net.URI;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.EventLoop;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.metrics.Metrics;

/**
 * A warm-up's own HTTP server, on a loopback port that the system picks, with a token that only
 * this process knows. It closes with its loop.
 */
public final class PracticePort {
  private final String token = Tokens.generate();
  private final URI url;
  private final HttpClient.Settings settings;
  private final Address port;

  /**
   * Call it on no loop.
   *
   * @param url the node's own address, which its certificate names. It is never dialled.
   * @param credentials null if the node serves plain HTTP
   */
  public PracticePort(
      Loop loop,
      Consumer<Routes> routes,
      URI url,
      @Nullable Credentials credentials,
      HttpClient.Settings settings) {
    this.url = url;
    this.settings = settings;
    var server = new HttpServer(new Metrics(), 1, _ -> token::equals);
    routes.accept(server.routes());
    port = server.listenPrivately(credentials, loop);
  }

  public URI url() {
    return url;
  }

  public String token() {
    return token;
  }

  public Request post(String path, byte[] body, Duration timeout) {
    return Request.post(url, path, body, timeout).withToken(token);
  }

  /** A new client that reaches this port, and no other, whatever address a request has. */
  public HttpClient client(Loop loop, boolean multiplexed) {
    return new PooledClient(
        EventLoop.of(loop), multiplexed ? settings.multiplexed() : settings, _ -> port);
  }
}
