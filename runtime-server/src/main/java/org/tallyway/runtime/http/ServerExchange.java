package org.tallyway.runtime.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Exception;
import io.vertx.core.MultiMap;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.internal.buffer.BufferInternal;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Stage;
import org.tallyway.runtime.flow.Urgency;

/** One request on a server: admitted on its headers, read within limits, then handled. */
final class ServerExchange implements Exchange {
  /** What a request costs besides its body, so that empty ones are bounded too. */
  static final int OVERHEAD_BYTES = 1024;

  /** What one that only waits is charged, so that a node that is stopping sees it in hand. */
  private static final int WAITING_BYTES = 64;

  private static final String BEARER = "Bearer ";

  private final HttpServerRequest request;
  private final Connection connection;
  private final Connection.Turn turn;
  private final Loop loop;
  private final IntConsumer answered;
  private final Body arriving = new Body();
  private volatile byte[] body = {};
  private RouteTable.@Nullable Route route;
  private volatile Charge charge = Charge.NONE;
  private @Nullable Requester requester;
  private boolean responded;
  private boolean unsent;
  private boolean leaving;
  private volatile boolean abandoned;

  /** From the handler's start to its answer. Its work goes on if the caller leaves meanwhile. */
  private boolean handling;

  private final AtomicReference<@Nullable Runnable> freePlaces = new AtomicReference<>();

  private long unsentPartBytes;

  ServerExchange(
      HttpServerRequest request, Connection connection, Loop loop, IntConsumer answered) {
    this.request = request;
    this.connection = connection;
    this.loop = loop;
    this.answered = answered;
    turn = connection.begin(request, this::abandoned);
  }

  /** Throws the {@link Problem} that turns the request away, if there is one. */
  void start(RouteTable routes, ServerLimits serverLimits) {
    request.exceptionHandler(this::failed);
    String path = request.path();
    RouteTable.Route found = routes.find(request.method().name(), path == null ? "" : path);
    route = found;
    charge = admit(found, serverLimits);
    if (serverLimits.draining()) {
      throw Problem.unavailable("This node is stopping; ask another.");
    }
    leaving = serverLimits.leaving();
    String announced = request.getHeader("content-length");
    requireFits(announced == null ? 0 : Long.parseLong(announced));
    requireRoom(0);
    if ("100-continue".equalsIgnoreCase(request.getHeader("expect"))) {
      request.response().writeContinue();
    }
    if (found.method().equals("POST")) {
      request.handler(chunk -> guard(() -> receive(chunk)));
    }
    request.endHandler(_ -> guard(() -> arrived(found, serverLimits)));
  }

  private Charge admit(RouteTable.Route found, ServerLimits serverLimits) {
    return switch (found.access()) {
      case PROBE -> Charge.NONE;
      case PUBLIC -> admitPublic(serverLimits);
      case TOKEN, GATEWAY, ADMIN, SANDBOX -> {
        requireToken(found);
        serverLimits.tokenHolderCalled();
        connection.recognise();
        yield serverLimits.chargeTokenHolder();
      }
    };
  }

  private Charge admitPublic(ServerLimits serverLimits) {
    Requester sender = requester();
    String pass = request.getHeader(Pass.HEADER);
    Requester payer =
        pass == null ? sender : serverLimits.passes().recognise(pass, sender, loop).orElse(sender);
    requester = payer;
    if (payer.known()) {
      connection.countAgainst(payer);
    } else if (!connection.allowance().tryRequest(loop.nanoTime())) {
      throw new Problem(429, "rate_limited", "Too many requests from this address; slow down.");
    }
    return serverLimits.charge(payer, () -> loop.execute(this::makeWay));
  }

  /** Its share has gone to a lighter caller. Half an answer can only be broken off. */
  private void makeWay() {
    if (!responded) {
      write(Problem.overloaded().response());
    } else if (unsent) {
      turn.breakOff();
    }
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
    if (!charge.resize(overheadBytes() + bytes)) {
      throw Problem.overloaded();
    }
    turn.paid(charge instanceof Charge.OfShare);
  }

  private int overheadBytes() {
    return connection.isStranger() ? connection.strangersOverheadBytes() : OVERHEAD_BYTES;
  }

  /**
   * Each further frame that breaks the protocol would cost an exception, and no limit counts it.
   */
  private void failed(Throwable failure) {
    abandoned();
    if (failure instanceof Http2Exception && connection.isStranger()) {
      connection.cut();
    }
  }

  private void abandoned() {
    abandoned = true;
    if (!handling) {
      release();
    }
  }

  private void release() {
    unsent = false;
    charge.release();
    turn.paid(false);
  }

  /** The rest of a refused body is read and dropped, or its sender might never see the refusal. */
  private void receive(Buffer chunk) {
    if (!responded) {
      requireFits((long) arriving.size() + chunk.length());
      requireRoom((long) arriving.size() + chunk.length());
      arriving.add(chunk.getBytes());
    }
  }

  private void arrived(RouteTable.Route found, ServerLimits serverLimits) {
    if (responded) {
      return;
    }
    body = arriving.take();
    turn.enter(Phase.HANDLING);
    charge.handling();
    if (!(charge instanceof Charge.OfTokenHolder)) {
      handle(found);
      return;
    }
    Stage door = serverLimits.doorOf(found);
    int places = ServerLimits.placesFor(body.length);
    Runnable free = () -> door.finished(Urgency.INSTANT, places);
    if (door.tryStart(Urgency.INSTANT, places)) {
      freePlaces.set(free);
      handle(found);
      return;
    }
    Runnable afterWaiting =
        () -> {
          freePlaces.set(free);
          // Unread answers may have used the budget up meanwhile.
          requireRoom(body.length);
          handle(found);
        };
    door.offer(
        new Urgency(true, this::isAbandoned),
        new Stage.Job(
            places,
            () -> loop.execute(() -> guard(afterWaiting)),
            () -> respond(Problem.overloaded().response())));
  }

  private void handle(RouteTable.Route found) {
    handling = true;
    found.handler().accept(this);
  }

  @Override
  public boolean isAbandoned() {
    return abandoned;
  }

  @Override
  public void leaveDoor() {
    Runnable free = freePlaces.getAndSet(null);
    if (free != null) {
      free.run();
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
  public Requester requester() {
    return requester != null
        ? requester
        : Requester.behind(connection.peer(), header("x-forwarded-for"));
  }

  @Override
  public String routeName() {
    return route == null ? "" : String.join("/", route.segments());
  }

  @Override
  public void reserve(long answerBytes) {
    if (charge instanceof Charge.OfShare share
        && !share.reserve(Math.max(overheadBytes(), body.length + answerBytes))) {
      throw Problem.overloaded();
    }
  }

  @Override
  public byte[] body() {
    return body;
  }

  @Override
  public @Nullable String parameter(String name) {
    String inPath = route == null ? null : route.parameter(name, request.path());
    return inPath != null ? inPath : query().get(name);
  }

  @Override
  public List<String> queryNames() {
    return query().entries().stream().map(Map.Entry::getKey).toList();
  }

  private MultiMap query() {
    try {
      return request.params();
    } catch (IllegalArgumentException badEscape) {
      throw Problem.badRequest("The query is not properly percent-encoded.");
    }
  }

  @Override
  public @Nullable String header(String name) {
    List<String> lines = request.headers().getAll(name);
    return lines.isEmpty() ? null : String.join(", ", lines);
  }

  /** The public's answers are paid for whole. */
  @Override
  public boolean canRespondInParts() {
    return charge instanceof Charge.OfTokenHolder;
  }

  @Override
  public void forgetBody() {
    leaveDoor();
    body = new byte[0];
    if (canRespondInParts()) {
      loop.dispatch(() -> chargeForParts(0));
    }
  }

  @Override
  public void respondInPart(Response part) {
    loop.dispatch(() -> writePart(part));
  }

  private void writePart(Response part) {
    HttpServerResponse out = request.response();
    if (responded || out.closed()) {
      return;
    }
    if (!out.headWritten()) {
      writeHead(part);
      out.setChunked(true);
    }
    int bytes = part.body().length;
    chargeForParts(bytes);
    out.write(bufferOf(part)).onComplete(_ -> chargeForParts(-bytes));
  }

  private void chargeForParts(long moreBytes) {
    unsentPartBytes += moreBytes;
    if (!responded) {
      var _ = charge.resize(WAITING_BYTES + unsentPartBytes);
    }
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
    handling = false;
    leaveDoor();
    arriving.discard();
    body = new byte[0];
    HttpServerResponse out = request.response();
    if (out.closed()) {
      answered.accept(response.status());
      release();
      return;
    }
    if (out.headWritten() && response.status() != out.getStatusCode()) {
      release();
      turn.breakOff();
      return;
    }
    int bytes = response.body().length;
    // A short answer always goes, and the connection bounds how many may be unread.
    boolean paid = charge.answering(Math.max(unsentPartBytes + bytes, overheadBytes()));
    turn.paid(paid && charge instanceof Charge.OfShare);
    if (!paid && bytes > OVERHEAD_BYTES) {
      release();
      responded = false;
      write(Problem.overloaded().response());
      return;
    }
    answered.accept(response.status());
    unsent = true;
    turn.enter(Phase.WRITING);
    connection.aboutToWrite(bytes);
    if (!out.headWritten()) {
      writeHead(response);
    }
    out.end(bufferOf(response))
        .onComplete(
            _ -> {
              release();
              turn.written();
            });
  }

  private static Buffer bufferOf(Response response) {
    return BufferInternal.buffer(Unpooled.wrappedBuffer(response.body()));
  }

  private void writeHead(Response response) {
    HttpServerResponse out = request.response();
    out.setStatusCode(response.status()).putHeader("x-content-type-options", "nosniff");
    if (route != null
        && (route.access() == Routes.Access.PUBLIC || route.access() == Routes.Access.PROBE)) {
      // So that the verifier page works from a saved file.
      out.putHeader("access-control-allow-origin", "*");
    }
    if (leaving) {
      out.putHeader(Response.LEAVING_HEADER, "1");
    }
    response.headers().forEach(out::putHeader);
  }
}
