package org.tallyway.simulator.load;

import java.net.URI;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;

/** A client that sees each request before another sends it. */
abstract class AmendingClient implements HttpClient {
  private final HttpClient inner;

  AmendingClient(HttpClient inner) {
    this.inner = inner;
  }

  abstract Request leaving(Request request);

  /** Where {@link #leaving} sends a server's requests. */
  URI addressOf(URI server) {
    return server;
  }

  @Override
  public final boolean isBackedUp(URI server, boolean bulk, Runnable cleared) {
    return inner.isBackedUp(addressOf(server), bulk, cleared);
  }

  @Override
  public final void send(Request request, Consumer<HttpResult> done) {
    inner.send(leaving(request), done);
  }

  @Override
  public final void send(Request request, BooleanSupplier wanted, Consumer<HttpResult> done) {
    inner.send(leaving(request), wanted, done);
  }

  @Override
  public final void send(
      Request request,
      BooleanSupplier wanted,
      Consumer<Response> parts,
      Consumer<HttpResult> done) {
    inner.send(leaving(request), wanted, parts, done);
  }

  @Override
  public final void prepare(URI server) {
    inner.prepare(addressOf(server));
  }

  @Override
  public final long pushedBackNanos() {
    return inner.pushedBackNanos();
  }

  @Override
  public final Loop loop() {
    return inner.loop();
  }

  @Override
  public final void close() {
    inner.close();
  }
}
