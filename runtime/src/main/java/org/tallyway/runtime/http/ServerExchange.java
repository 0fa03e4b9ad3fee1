package org.tallyway.runtime.http;

import io.netty.buffer.Unpooled;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;

/** One request on a server: admitted on its headers, read within limits, then handled. */
final class ServerExchange implements Exchange {
  /** What a request costs besides its body, so that empty ones are bounded too. */
  private static final int REQUEST_OVERHEAD_BYTES = 1024;

  private static final String BEARER = "Bearer ";

  private final HttpServerRequest request;
  private final Connection connection;
  private final Loop loop;
  private final IntConsumer answered;
  private final Body arriving = new Body();
  private volatile byte[] body = {};
  private RouteTable.@Nullable Route route;
  private Admission.@Nullable Budget budget;
  private long charged;
  private boolean responded;
  private boolean leaving;

  ServerExchange(
      HttpServerRequest request, Connection connection, Loop loop, IntConsumer answered) {
    this.request = request;
    this.connection = connection;
    this.loop = loop;
    this.answered = answered;
  }

  /** Throws the {@link Problem} that turns the request away, if there is one. */
  void start(RouteTable routes, Admission admission) {
    connection.begin(this::release);
    request.exceptionHandler(_ -> release());
    String path = request.path();
    RouteTable.Route found = routes.find(request.method().name(), path == null ? "" : path);
    route = found;
    if (found.access() != Routes.Access.PUBLIC) {
      requireToken(found);
      admission.tokenHolderCalled();
    } else if (!connection.allowance().tryRequest(loop.nanoTime())) {
      throw new Problem(429, "rate_limited", "Too many requests from this address; slow down.");
    }
    if (admission.draining()) {
      throw Problem.unavailable("This node is stopping; ask another.");
    }
    leaving = admission.leaving();
    String announced = request.getHeader("content-length");
    requireFits(announced == null ? 0 : Long.parseLong(announced));
    budget = admission.budget(found.access());
    requireRoom(REQUEST_OVERHEAD_BYTES);
    if ("100-continue".equalsIgnoreCase(request.getHeader("expect"))) {
      request.response().writeContinue();
    }
    request.handler(chunk -> guard(() -> receive(chunk)));
    request.endHandler(_ -> guard(() -> handle(found)));
  }

  private void requireToken(RouteTable.Route found) {
    String given = request.getHeader("authorization");
    if (given == null
        || !given.regionMatches(true, 0, BEARER, 0, BEARER.length())
        || !found.acceptsToken().test(given.substring(BEARER.length()).strip())) {
      throw new Problem(
          401, "unauthorized", "Send this API's token as 'Authorization: Bearer TOKEN'.");
    }
  }

  private static void requireFits(long bodyBytes) {
    if (bodyBytes > ListRequest.MAX_BYTES) {
      throw Problem.tooLarge("A request holds at most " + (ListRequest.MAX_BYTES >> 20) + " MiB.");
    }
  }

  private void requireRoom(long bytes) {
    if (!charge(bytes)) {
      throw new Problem(429, "overloaded", "The node has too many requests in hand; try again.");
    }
  }

  private boolean charge(long bytes) {
    charged += bytes;
    return budget == null || budget.take(bytes);
  }

  private void release() {
    if (budget != null) {
      budget.giveBack(charged);
      budget = null;
    }
  }

  /** The rest of a refused body is read and dropped, or its sender might never see the refusal. */
  private void receive(Buffer chunk) {
    if (!responded) {
      requireFits((long) arriving.size() + chunk.length());
      requireRoom(chunk.length());
      arriving.add(chunk.getBytes());
    }
  }

  private void handle(RouteTable.Route found) {
    if (!responded) {
      body = arriving.take();
      connection.enter(Connection.Phase.HANDLING);
      found.handler().accept(this);
    }
  }

  @Override
  public Loop loop() {
    return loop;
  }

  @Override
  public String remoteAddress() {
    return request.remoteAddress().hostAddress();
  }

  @Override
  public byte[] body() {
    return body;
  }

  @Override
  public @Nullable String parameter(String name) {
    String inPath = route == null ? null : route.parameter(name, request.path());
    try {
      return inPath != null ? inPath : request.getParam(name);
    } catch (IllegalArgumentException badEscape) {
      throw Problem.badRequest("The query is not properly percent-encoded.");
    }
  }

  @Override
  public @Nullable String header(String name) {
    List<String> lines = request.headers().getAll(name);
    return lines.isEmpty() ? null : String.join(", ", lines);
  }

  @Override
  public void respond(Response response) {
    loop.dispatch(() -> write(response));
  }

  private void write(Response response) {
    if (responded) {
      return;
    }
    responded = true;
    arriving.discard();
    body = new byte[0];
    answered.accept(response.status());
    HttpServerResponse out = request.response();
    if (out.closed()) {
      release();
      return;
    }
    // An answer is never withheld for its size, but while it is unread it keeps others out.
    charge(response.body().length);
    connection.enter(Connection.Phase.WRITING);
    out.setStatusCode(response.status()).putHeader("x-content-type-options", "nosniff");
    if (route != null && route.access() == Routes.Access.PUBLIC) {
      // So that the verifier page works from a saved file.
      out.putHeader("access-control-allow-origin", "*");
    }
    if (leaving) {
      out.putHeader(Response.LEAVING_HEADER, "1");
    }
    response.headers().forEach(out::putHeader);
    out.end(BufferInternal.buffer(Unpooled.wrappedBuffer(response.body())))
        .onComplete(
            _ -> {
              release();
              connection.written();
            });
  }
}
