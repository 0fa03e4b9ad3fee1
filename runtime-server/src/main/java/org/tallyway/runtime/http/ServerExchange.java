package org.tallyway.runtime.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.net.InetAddress;
import java.net.URLDecoder;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.flow.Stage;
import org.tallyway.runtime.flow.Urgency;

/** One request on a server: admitted on its headers, read within limits, then handled. */
final class ServerExchange implements Exchange {
  /** A client may deal a small window out over all of its requests, so that none gets far. */
  private static final int LEAST_BYTES_UNDER_WAY = 64 << 10;

  /** What a request costs besides its body, so that empty ones are bounded too. */
  static final int OVERHEAD_BYTES = 1024;

  /** What one that only waits is charged, so that a node that is stopping sees it in hand. */
  private static final int WAITING_BYTES = 64;

  /** A token may be revoked while its request waits, or sends its body slowly. */
  private static final long TOKEN_CHECK_LIFE_NANOS = 100_000_000;

  /** A few cash-outs. A long list is shared out further on. */
  private static final int MOST_BYTES_FOR_HELPER = 2048;

  private static final byte[] NOTHING = {};

  private final Connection connection;
  private final Turn turn;
  private final Loop loop;
  private volatile Loop handlersLoop;
  private final ServerLimits serverLimits;
  private final Body arriving = new Body();
  private volatile byte[] body = NOTHING;
  private RouteTable.@Nullable Route route;
  private volatile @Nullable Map<String, List<String>> query;
  private volatile Charge charge = Charge.NONE;
  private @Nullable Requester requester;
  private Caller caller = Caller.ANYONE;
  private long tokenCheckedAt;
  private boolean responded;
  private boolean unsent;
  private boolean leaving;
  private volatile boolean abandoned;

  /** From the handler's start to its answer. Its work goes on if the caller leaves meanwhile. */
  private boolean handling;

  private final AtomicReference<@Nullable Runnable> freePlaces = new AtomicReference<>();

  private long unsentPartBytes;

  /** The status of the answer, once its first piece has been written. */
  private int begunStatus;

  private int bodyBytes;
  private boolean metFullWindow;
  private @Nullable InFlightLimit inFlight;
  private long inFlightSince;

  ServerExchange(Turn turn, Connection connection) {
    this.turn = turn;
    this.connection = connection;
    loop = connection.server.loop;
    handlersLoop = loop;
    serverLimits = connection.server.limits;
  }

  /** Its head has come. */
  void start() {
    guard(this::readHead);
  }

  /** A piece of its body has come, which is good only during this call. */
  void received(ByteBuf piece, boolean last) {
    RouteTable.Route found = route;
    // The rest of a refused body is dropped.
    if (found == null || responded) {
      return;
    }
    try {
      if (piece.isReadable() && !found.method().equals("GET")) {
        long bytes = (long) arriving.size() + piece.readableBytes();
        requireFits(bytes);
        requireRoom(bytes);
        arriving.add(ByteBufUtil.getBytes(piece));
      }
      if (last) {
        arrived(found);
      }
    } catch (RuntimeException thrown) {
      write(Problem.of(thrown).response());
    }
  }

  /** For one whose caller has long had no window. Its handler has not run, so nothing is done. */
  void refuseIfBodyWaits() {
    RouteTable.Route found = route;
    if (found != null
        && found.access() == Routes.Access.PAY
        && arriving.size() < LEAST_BYTES_UNDER_WAY) {
      write(Problem.overloaded().response());
    }
  }

  void malformed() {
    write(Problem.badRequest("The HTTP is malformed, or its head too long.").response());
  }

  /** Throws the {@link Problem} that turns the request away, if there is one. */
  private void readHead() {
    RouteTable.Route found = connection.server.routes.find(turn.method(), path());
    route = found;
    charge = admit(found);
    if (serverLimits.draining()) {
      throw Problem.unavailable("This node is stopping; ask another.");
    }
    leaving = serverLimits.leaving();
    CharSequence announced = turn.firstHeader(HttpHeaderNames.CONTENT_LENGTH);
    requireFits(announced == null ? 0 : Long.parseLong(announced, 0, announced.length(), 10));
    requireRoom(0);
    if (HttpHeaderValues.CONTINUE.contentEqualsIgnoreCase(
        turn.firstHeader(HttpHeaderNames.EXPECT))) {
      turn.writeContinue();
    }
  }

  private String path() {
    String target = turn.target();
    int query = target.indexOf('?');
    return query < 0 ? target : target.substring(0, query);
  }

  private Charge admit(RouteTable.Route found) {
    return switch (found.access()) {
      case PROBE -> Charge.NONE;
      case PUBLIC -> admitPublic();
      default -> {
        requireToken(found);
        serverLimits.tokenHolderCalled();
        connection.recognise(caller, found);
        yield serverLimits.chargeTokenHolder();
      }
    };
  }

  private Charge admitPublic() {
    Requester sender = requester();
    String pass = firstHeader(Pass.HEADER);
    Requester payer =
        pass == null ? sender : serverLimits.passes().recognise(pass, sender, loop).orElse(sender);
    requester = payer;
    if (payer.known()) {
      connection.countAgainst(payer);
    } else if (!serverLimits.allowance(callersAddress()).tryRequest(loop.nanoTime())) {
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
    caller = connection.server.routes.admit(found, firstHeader(HttpHeaderNames.AUTHORIZATION));
    tokenCheckedAt = loop.nanoTime();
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

  /** Its stream or connection has closed. */
  void abandoned() {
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

  private void arrived(RouteTable.Route found) {
    body = arriving.take();
    bodyBytes = body.length;
    metFullWindow = turn.hasNearlyFilled(serverLimits.inFlight(true));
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
    if (charge instanceof Charge.OfTokenHolder
        && loop.nanoTime() - tokenCheckedAt > TOKEN_CHECK_LIFE_NANOS) {
      requireToken(found);
    }
    handling = true;
    Optional<Loop> helper =
        found.access() == Routes.Access.PAY && bodyBytes <= MOST_BYTES_FOR_HELPER
            ? connection.helper()
            : Optional.empty();
    if (helper.isEmpty()) {
      found.handler().accept(this);
      return;
    }
    // The connection's window, and not the route's door, bounds what waits for a helper.
    pushBack(true);
    leaveDoor();
    handlersLoop = helper.get();
    handlersLoop.execute(() -> guard(() -> found.handler().accept(this)));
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
    return handlersLoop;
  }

  @Override
  public String remoteAddress() {
    return connection.peer().getHostAddress();
  }

  @Override
  public Caller caller() {
    return caller;
  }

  @Override
  public Requester requester() {
    return requester != null ? requester : Requester.at(callersAddress());
  }

  private InetAddress callersAddress() {
    return Requester.addressBehind(
        connection.peer(), serverLimits.isBehindProxy() ? header("x-forwarded-for") : null);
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
    String inPath = route == null ? null : route.parameter(name, path());
    if (inPath != null) {
      return inPath;
    }
    return query().entrySet().stream()
        .filter(given -> given.getKey().equalsIgnoreCase(name))
        .map(given -> given.getValue().getFirst())
        .findFirst()
        .orElse(null);
  }

  @Override
  public List<String> queryNames() {
    List<String> names = new ArrayList<>();
    query().forEach((name, values) -> values.forEach(_ -> names.add(name)));
    return names;
  }

  private Map<String, List<String>> query() {
    Map<String, List<String>> known = query;
    if (known == null) {
      known = readQuery();
      query = known;
    }
    return known;
  }

  private Map<String, List<String>> readQuery() {
    if (turn.target().indexOf('?') < 0) {
      return Map.of();
    } else if (turn.target().indexOf('#') >= 0) {
      throw Problem.badRequest("Write a '#' in a query as %23.");
    }
    try {
      // The library would replace what is not UTF-8, and end a value at a semicolon.
      String unescaped =
          URLDecoder.decode(turn.target().substring(turn.target().indexOf('?')), ISO_8859_1);
      var _ = UTF_8.newDecoder().decode(ISO_8859_1.encode(unescaped));
      String target = new String(turn.target().getBytes(ISO_8859_1), UTF_8);
      return QueryStringDecoder.builder().semicolonIsNormalChar(true).build(target).parameters();
    } catch (IllegalArgumentException | CharacterCodingException unreadable) {
      throw Problem.badRequest("The query is not properly percent-encoded UTF-8.");
    }
  }

  @Override
  public @Nullable String header(String name) {
    List<? extends CharSequence> lines = turn.headerLines(name.toLowerCase(Locale.ROOT));
    return switch (lines.size()) {
      case 0 -> null;
      case 1 -> lines.getFirst().toString();
      default -> String.join(", ", lines);
    };
  }

  private @Nullable String firstHeader(CharSequence name) {
    CharSequence line = turn.firstHeader(name);
    return line == null ? null : line.toString();
  }

  @Override
  public boolean wasHeldBack() {
    return metFullWindow || turn.firstHeader(Request.BACKLOG_HEADER) != null;
  }

  @Override
  public Optional<InstantWindow> instantWindow() {
    return Optional.of(serverLimits.inFlight(true));
  }

  @Override
  public void pushBack(boolean instant) {
    InFlightLimit limit = serverLimits.inFlight(instant);
    if (limit.isExceeded(connection.hasWindow())) {
      throw Problem.overloaded();
    }
    loop.dispatch(() -> enterFlight(limit, instant));
  }

  private void enterFlight(InFlightLimit limit, boolean instant) {
    if (inFlight == null && !responded) {
      inFlight = limit;
      inFlightSince = loop.nanoTime();
      limit.entered(bodyBytes);
      turn.hold(limit, bodyBytes);
      if (instant) {
        connection.server.inFlight.add(this);
      }
    }
  }

  @Override
  public void passedOn() {
    loop.dispatch(this::overtake);
  }

  /** One that waits for something of its own, such as an audit, must not keep the rest out. */
  private void overtake() {
    // They are a third of the objects that would wait with it.
    turn.forgetHeaders();
    InFlightLimit limit = inFlight;
    if (limit == null) {
      return;
    }
    leaveFlight();
    SequencedSet<ServerExchange> others = connection.server.inFlight;
    while (!others.isEmpty()
        && inFlightSince - others.getFirst().inFlightSince > limit.overtakingNanos()) {
      others.getFirst().leaveFlight();
    }
  }

  private void leaveFlight() {
    InFlightLimit limit = inFlight;
    if (limit != null) {
      inFlight = null;
      connection.server.inFlight.remove(this);
      limit.left(bodyBytes, inFlightSince, loop.nanoTime());
      turn.hold(limit, -bodyBytes);
    }
  }

  /** The public's answers are paid for whole. */
  @Override
  public boolean canRespondInParts() {
    return charge instanceof Charge.OfTokenHolder;
  }

  @Override
  public void forgetBody() {
    leaveDoor();
    body = NOTHING;
    if (canRespondInParts()) {
      loop.dispatch(() -> chargeForParts(0));
    }
  }

  @Override
  public void respondInPart(Response part) {
    loop.dispatch(() -> writePart(part));
  }

  private void writePart(Response part) {
    if (responded || turn.isClosed()) {
      return;
    }
    int bytes = part.body().length;
    chargeForParts(bytes);
    turn.write(headIfFirst(part), part.body(), false, _ -> chargeForParts(-bytes));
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
    leaveFlight();
    arriving.discard();
    body = NOTHING;
    if (turn.isClosed()) {
      connection.server.answered.accept(response.status());
      release();
      return;
    }
    if (begunStatus != 0 && response.status() != begunStatus) {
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
    connection.server.answered.accept(response.status());
    unsent = true;
    turn.enter(Phase.WRITING);
    connection.aboutToWrite(bytes);
    turn.write(headIfFirst(response), response.body(), true, _ -> release());
  }

  private Turn.@Nullable Head headIfFirst(Response response) {
    if (begunStatus != 0) {
      return null;
    }
    begunStatus = response.status();
    boolean open =
        route != null
            && (route.access() == Routes.Access.PUBLIC || route.access() == Routes.Access.PROBE);
    return new Turn.Head(begunStatus, response.headers(), open, leaving);
  }
}
