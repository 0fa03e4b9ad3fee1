package org.tallyway.runtime.http;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.net.URI;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.EventLoop;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.Timeouts;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.tls.NodeTrustManager;
import org.tallyway.runtime.tls.SystemAuthorities;
import org.tallyway.runtime.tls.Tls;

/** HTTP on one loop, with a pool of connections for each server. */
final class PooledClient implements HttpClient {
  private final EventLoop loop;
  private final Timeouts timeouts;
  private final Settings settings;
  private final UnaryOperator<Address> route;
  private final Function<URI, Optional<String>> passes;
  private final Map<URI, Pool> pools = new HashMap<>();

  /** Bulk work has HTTP/2 connections of its own, or others would wait behind its bytes. */
  private final Map<URI, Pool> bulkPools = new HashMap<>();

  /** Made on first use, because TLS takes long to load. */
  private final Map<Boolean, SslContext> tlsByOfferOfHttp2 = new HashMap<>();

  private final ServerCertificates certificates;
  private boolean closed;

  /** {@code route} gives the address to dial for a server's. */
  PooledClient(EventLoop loop, Settings settings, UnaryOperator<Address> route) {
    this(loop, settings, route, _ -> Optional.empty());
  }

  PooledClient(
      EventLoop loop,
      Settings settings,
      UnaryOperator<Address> route,
      Function<URI, Optional<String>> passes) {
    this.passes = passes;
    this.route = route;
    this.loop = loop;
    timeouts = new Timeouts(loop);
    this.settings = settings;
    certificates = new ServerCertificates(settings.trust());
  }

  @Override
  public void send(Request request, Consumer<HttpResult> done) {
    send(request, () -> true, done);
  }

  @Override
  public void send(Request request, BooleanSupplier wanted, Consumer<HttpResult> done) {
    start(request, wanted, null, done);
  }

  @Override
  public void send(
      Request request,
      BooleanSupplier wanted,
      Consumer<Response> parts,
      Consumer<HttpResult> done) {
    start(request, wanted, parts, done);
  }

  private void start(
      Request request,
      BooleanSupplier wanted,
      @Nullable Consumer<Response> parts,
      Consumer<HttpResult> done) {
    loop.dispatch(
        () -> {
          var call = new Call(loop, withPass(request), wanted, parts, done);
          timeouts.start(call, request.timeout());
          if (closed) {
            call.fail("the client is closed");
            return;
          }
          certificates.closeRetired();
          try {
            (settings.multiplexes() && request.isBulk() ? bulkPools : pools)
                .computeIfAbsent(request.server(), this::openPool)
                .submit(call);
          } catch (IllegalArgumentException unsendable) {
            call.fail(unsendable);
          }
        });
  }

  @Override
  public boolean isBackedUp(URI server, boolean bulk, Runnable cleared) {
    Pool pool = (bulk ? bulkPools : pools).get(server);
    return pool != null && pool.isBackedUp(cleared);
  }

  @Override
  public void prepare(URI server) {
    if (!closed) {
      pools.computeIfAbsent(server, this::openPool).prepare();
    }
  }

  @Override
  public long pushedBackNanos() {
    return Stream.concat(pools.values().stream(), bulkPools.values().stream())
        .mapToLong(Pool::pushedBackNanos)
        .max()
        .orElse(0);
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public void close() {
    loop.execute(
        () -> {
          closed = true;
          pools.values().forEach(Pool::close);
          bulkPools.values().forEach(Pool::close);
        });
  }

  private Request withPass(Request request) {
    Optional<String> pass = passes.apply(request.server());
    return pass.isEmpty() ? request : request.withHeader(Pass.HEADER, pass.get());
  }

  private Pool openPool(URI url) {
    boolean https = "https".equals(url.getScheme());
    if (url.getHost() == null || !(https || "http".equals(url.getScheme()))) {
      throw new IllegalArgumentException("this is not an http or https URL");
    }
    var address = new Address(url.getHost(), url.getPort() > 0 ? url.getPort() : https ? 443 : 80);
    if (!https && !address.loopback()) {
      throw new IllegalArgumentException("plain HTTP is for loopback only; use https");
    }
    Function<Boolean, Destination> way =
        http2 ->
            new Destination(
                loop,
                url,
                address,
                route.apply(address),
                https ? tlsFor(url, http2) : null,
                certificates);
    var serial = new ServerPool(loop, settings, way.apply(false));
    return settings.multiplexes()
        ? new StreamPool(loop, settings, way.apply(true), serial)
        : serial;
  }

  /** A URL's user is the node that the caller means. */
  private SslContext tlsFor(URI url, boolean offersHttp2) {
    return url.getUserInfo() != null && settings.trust() instanceof NodeTrustManager nodes
        ? tls(offersHttp2, nodes.only(url.getUserInfo()))
        : tlsByOfferOfHttp2.computeIfAbsent(offersHttp2, _ -> tls(offersHttp2, settings.trust()));
  }

  private SslContext tls(boolean offersHttp2, @Nullable TrustManager trust) {
    var builder =
        SslContextBuilder.forClient()
            .sslProvider(Tls.provider())
            .endpointIdentificationAlgorithm("HTTPS");
    if (offersHttp2) {
      builder.applicationProtocolConfig(Tls.EITHER_HTTP);
    }
    Optional.ofNullable(trust).or(SystemAuthorities::get).ifPresent(builder::trustManager);
    if (settings.credentials() != null) {
      builder.keyManager(Tls.presenting(settings.credentials()));
    }
    try {
      return builder.build();
    } catch (SSLException unusable) {
      throw new IllegalArgumentException("cannot set up TLS", unusable);
    }
  }
}
