package org.tallyway.runtime.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.util.TrustManagerFactoryWrapper;
import io.vertx.core.AsyncResult;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.internal.buffer.BufferInternal;
import io.vertx.core.net.KeyCertOptions;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.TrustOptions;
import java.net.URI;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.EventLoop;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.tls.Tls;

/** HTTP/1.1 over pooled connections on one loop, one request at a time on each. */
final class PooledClient implements HttpClient {
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;
  private static final int MAX_WAITING_REQUESTS = 1 << 16;
  private static final int MAX_KNOWN_SERVERS = 1024;

  /** Well under any server's patience, so that a request rarely meets a closing connection. */
  private static final int KEEP_ALIVE_SECONDS = 30;

  private record Server(HttpClientAgent pool, Address address, String pathPrefix) {}

  private final EventLoop loop;
  private final Settings settings;
  private final Map<URI, Server> servers = new HashMap<>();

  /** By whether it speaks TLS. Each is made on first use: TLS takes long to load. */
  private final Map<Boolean, HttpClientAgent> pools = new HashMap<>();

  private boolean closed;

  PooledClient(EventLoop loop, Settings settings) {
    this.loop = loop;
    this.settings = settings;
  }

  @Override
  public void send(Request request, Consumer<HttpResult> done) {
    loop.dispatch(() -> loop.context().dispatch(new Attempt(request, done)::start));
  }

  @Override
  public void close() {
    loop.execute(
        () -> {
          closed = true;
          pools.values().forEach(HttpClientAgent::close);
        });
  }

  private Server locate(URI url) {
    boolean tls = "https".equals(url.getScheme());
    if (url.getHost() == null || !(tls || "http".equals(url.getScheme()))) {
      throw new IllegalArgumentException("this is not an http or https URL");
    }
    var address = new Address(url.getHost(), url.getPort() > 0 ? url.getPort() : tls ? 443 : 80);
    if (!tls && !address.loopback()) {
      throw new IllegalArgumentException("plain HTTP is for loopback only; use https");
    }
    return new Server(
        pools.computeIfAbsent(tls, this::openPool), address, url.getRawPath().replaceAll("/$", ""));
  }

  private HttpClientAgent openPool(boolean tls) {
    var options =
        new HttpClientOptions()
            .setConnectTimeout(CONNECT_TIMEOUT_MILLIS)
            .setKeepAliveTimeout(KEEP_ALIVE_SECONDS)
            .setMaxChunkSize(Body.CHUNK_BYTES)
            .setSsl(tls);
    if (tls && OpenSsl.isAvailable()) {
      options.setSslEngineOptions(new OpenSSLEngineOptions());
    }
    if (tls && settings.trust() != null) {
      // Vert.x's own wrapper for a bare trust manager needs SLF4J.
      options.setTrustOptions(TrustOptions.wrap(new TrustManagerFactoryWrapper(settings.trust())));
    }
    if (tls && settings.credentials() != null) {
      options.setKeyCertOptions(KeyCertOptions.wrap(Tls.presenting(settings.credentials())));
    }
    var limits =
        new PoolOptions()
            .setHttp1MaxSize(settings.connectionsPerServer())
            .setMaxWaitQueueSize(MAX_WAITING_REQUESTS);
    return loop.context().owner().createHttpClient(options, limits);
  }

  /** One request, from asking for a connection until its only result. */
  private final class Attempt {
    private final Request request;
    private final Consumer<HttpResult> done;
    private final Loop.Timer timeout;
    private @Nullable HttpClientRequest sent;
    private boolean finished;

    Attempt(Request request, Consumer<HttpResult> done) {
      this.request = request;
      this.done = done;
      timeout = loop.schedule(request.timeout(), () -> fail("no answer in time"));
    }

    void start() {
      try {
        if (closed) {
          throw new IllegalStateException("the client is closed");
        }
        if (servers.size() > MAX_KNOWN_SERVERS) {
          servers.clear();
        }
        Server server = servers.computeIfAbsent(request.server(), PooledClient.this::locate);
        var options =
            new RequestOptions()
                .setMethod(HttpMethod.valueOf(request.method()))
                .setHost(server.address().host())
                .setPort(server.address().port())
                .setURI(server.pathPrefix() + request.path())
                .setFollowRedirects(false);
        request.headers().forEach(options::putHeader);
        server.pool().request(options).onComplete(this::connected);
      } catch (IllegalArgumentException | IllegalStateException unsendable) {
        fail(String.valueOf(unsendable.getMessage()));
      }
    }

    private void connected(AsyncResult<HttpClientRequest> lease) {
      if (lease.failed()) {
        fail(lease.cause());
        return;
      }
      HttpClientRequest out = lease.result().exceptionHandler(this::fail);
      if (finished) {
        // It was reported as not sent, so it must not go now.
        out.reset();
        return;
      }
      sent = out;
      out.response().onSuccess(this::receive).onFailure(this::fail);
      if (request.body().length == 0) {
        out.end();
      } else {
        out.end(BufferInternal.buffer(Unpooled.wrappedBuffer(request.body())));
      }
    }

    private void receive(HttpClientResponse response) {
      var body = new Body();
      response.exceptionHandler(this::fail);
      response.handler(
          chunk -> {
            if (body.size() + chunk.length() > settings.maxResponseBytes()) {
              fail("the answer is too large");
            } else {
              body.add(chunk.getBytes());
            }
          });
      response.endHandler(
          _ -> {
            var headers = new HashMap<String, String>();
            response
                .headers()
                .forEach((name, value) -> headers.put(name.toLowerCase(Locale.ROOT), value));
            finish(
                new HttpResult.Answered(new Response(response.statusCode(), headers, body.take())));
          });
    }

    private void fail(Throwable failure) {
      Throwable root = failure;
      while (root.getCause() != null) {
        root = root.getCause();
      }
      fail(root.getMessage() == null ? root.toString() : root.getMessage());
    }

    private void fail(String why) {
      if (finished) {
        return;
      }
      String reason = request.server() + ": " + why;
      finish(sent == null ? new HttpResult.NotSent(reason) : new HttpResult.Unknown(reason));
      if (sent != null) {
        sent.connection().close();
      }
    }

    private void finish(HttpResult result) {
      if (!finished) {
        finished = true;
        timeout.cancel();
        loop.execute(() -> done.accept(result));
      }
    }
  }
}
