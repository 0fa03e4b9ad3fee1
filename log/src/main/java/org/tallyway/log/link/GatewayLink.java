package org.tallyway.log.link;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.payout.Priority;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;

/**
 * Takes frames and questions from one loop to the gateways. It picks a gateway for each, and says
 * what came of it. It never sends anything twice, and never calls back inside a call. Used on that
 * loop.
 */
public final class GatewayLink {
  /** Both are bound to the link's loop. Probes have their own, so none waits behind a request. */
  public record Clients(HttpClient requests, HttpClient probes) {}

  private static final Duration LONGEST_REQUEST = Duration.ofSeconds(30);

  /** Even a last try gets long enough to be answered, rather than end in needless doubt. */
  private static final Duration SHORTEST_REQUEST = Duration.ofSeconds(1);

  private static final long NO_GATEWAY_PAUSE_MILLIS = 1000;

  private final Loop loop;
  private final Supplier<Endpoints.Service> service;
  private final LinkedGateways gateways;
  private final GatewaysByBank banks;

  /** The requests that leave at the end of this turn. */
  private final List<FrameRequest> gathering = new ArrayList<>();

  public GatewayLink(Loop loop, Supplier<Endpoints.Service> service, Clients clients) {
    this.loop = loop;
    this.service = service;
    gateways = new LinkedGateways(loop, clients);
    banks = new GatewaysByBank(loop, gateways);
  }

  /**
   * Presents a frame's rows, each to one gateway.
   *
   * @param timeLeft until the oldest row's age limit, which bounds the wait for an answer
   */
  public void send(Frame frame, Priority priority, Duration timeLeft, FrameListener listener) {
    if (!followList()) {
      var all = (BitSet) frame.positions().clone();
      loop.execute(
          () -> listener.unanswered(all, FrameListener.Silence.NOT_SENT, NO_GATEWAY_PAUSE_MILLIS));
      return;
    }
    Duration timeout = timeoutWithin(timeLeft);
    for (GatewaysByBank.Share share : banks.divide(frame, priority)) {
      requestTo(share.gateway(), priority, timeout).add(frame, share, listener);
    }
  }

  /**
   * How many more bulk rows of this bank the gateways want now. Rows that are on their way use it
   * up, so under load it is often nothing for a moment: see {@link #isFull}.
   */
  public int room(String bank) {
    return followList() ? banks.room(bank) : 0;
  }

  /** Whether it is the bank that has no room, or is down, by the last word of each gateway. */
  public boolean isFull(String bank) {
    return !followList() || banks.isFull(bank);
  }

  /** The listener runs on the loop whenever some bank's room may have grown. */
  public void whenRoomGrows(Runnable listener) {
    banks.whenRoomGrows(listener);
  }

  /**
   * Asks one gateway, once.
   *
   * @param request is given the gateway's address, and leaves the token out
   */
  void ask(Function<URI, Request> request, Consumer<Response> parts, Consumer<HttpResult> done) {
    if (!followList()) {
      loop.execute(() -> done.accept(new HttpResult.NotSent("no gateway is known")));
      return;
    }
    LinkedGateway gateway = gateways.forQuestion();
    gateway.send(
        request.apply(gateway.url()).withToken(service.get().token()), parts, done, _ -> {});
  }

  void callRoll(int lane) {
    if (followList()) {
      gateways.beginAt(lane);
      gateways.callRoll();
    }
  }

  static Duration timeoutWithin(Duration timeLeft) {
    return Duration.ofNanos(
        Math.clamp(
            TimeUnit.NANOSECONDS.convert(timeLeft),
            SHORTEST_REQUEST.toNanos(),
            LONGEST_REQUEST.toNanos()));
  }

  /** A proxy's 503 may come after the gateway has acted; only its own says that it did not. */
  static boolean mayHaveActed(Problem problem) {
    return problem.status() >= 500 && !problem.reason().equals(Problem.UNAVAILABLE);
  }

  /** Takes up any change to the list of gateways, and says whether there are any. */
  boolean followList() {
    gateways.follow(service.get().urls());
    return !gateways.all().isEmpty();
  }

  private FrameRequest requestTo(LinkedGateway gateway, Priority priority, Duration timeout) {
    for (FrameRequest request : gathering) {
      if (request.hasRoomFor(gateway, priority, timeout)) {
        return request;
      }
    }
    if (gathering.isEmpty()) {
      loop.execute(this::sendGathered);
    }
    gathering.add(new FrameRequest(gateways, banks, gateway, priority, timeout));
    return gathering.getLast();
  }

  private void sendGathered() {
    String token = service.get().token();
    gathering.forEach(request -> request.send(token));
    gathering.clear();
  }
}
