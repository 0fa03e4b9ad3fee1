package org.tallyway.client.engine;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.Patience;
import org.tallyway.client.gateway.FrameAnswer;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.Presented;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * The one request that carries a frame. It acts only on "executed". Any other answer, or none,
 * becomes the first attempt of a {@link Delivery}.
 */
final class FrameAttempt implements FrameAnswer.Listener {
  private final Outbox outbox;
  private final HandOversApi api;
  private final Route route;
  private final Priority priority;
  private final FrameProgress progress;
  private final long deadline;
  private final BitSet open;
  private final BitSet untaken;
  private final FrameAnswer.Reader reader = new FrameAnswer.Reader(this);
  private final SortedMap<Integer, JsonValue> others = new TreeMap<>();
  private BitSet executed = new BitSet();
  private boolean anyExecuted;
  private Runnable whenTaken = () -> {};
  private @Nullable String garbled;

  FrameAttempt(
      Outbox outbox,
      HandOversApi api,
      BitSet positions,
      Priority priority,
      Duration patience,
      FrameProgress progress) {
    this.outbox = outbox;
    this.api = api;
    this.priority = priority;
    this.progress = progress;
    route = api.routes().getFirst();
    open = (BitSet) positions.clone();
    untaken = (BitSet) positions.clone();
    deadline = Patience.deadline(outbox.loop().nanoTime(), patience);
  }

  /** Sends no frame, since its receipts may each need a gateway of their own. */
  void sendApart() {
    FrameProgress.Rest rest = progress.leftOver(open);
    deliveryOf(rest).start(presented(rest));
    progress.taken();
  }

  void send(int lane, byte[] frame, String token) {
    Server server = route.pickSteadily(lane);
    int count = open.cardinality();
    server.addUntaken(count);
    Duration timeout = Delivery.timeoutWithin(deadline - outbox.loop().nanoTime());
    Request request =
        SameRelease.authorize(
            Request.post(server.url(), FrameAnswer.PATH, frame, timeout)
                .withBody(FrameAnswer.FRAME_TYPE, frame),
            token);
    Runnable giveUp =
        server.send(
            priority.mark(request),
            route::anyUp,
            part -> read(server, part),
            result -> ended(server, result));
    UntakenFrames.Ending ending =
        priority == Priority.INSTANT ? route.untaken().add(server, giveUp) : _ -> {};
    whenTaken =
        () -> {
          server.addUntaken(-count);
          // A gateway that turns all of a frame away is quick too.
          ending.ended(server.isUp() && anyPassed());
          progress.taken();
        };
  }

  private boolean anyPassed() {
    return anyExecuted || !open.isEmpty();
  }

  @Override
  public void executed(BitSet positions) {
    anyExecuted = true;
    positions.stream().forEach(this::close);
    executed.or(positions);
    taken(positions);
  }

  @Override
  public void spent(BitSet positions) {
    replied(positions, new PaymentReply(new PaymentResult.AlreadySpent("")));
  }

  @Override
  public void replied(BitSet positions, PaymentReply reply) {
    JsonValue json =
        Json.parse(Json.list("all", List.of(reply), PaymentReply::write))
            .list("all", item -> item)
            .getFirst();
    positions.stream().forEach(this::close);
    positions.stream().forEach(position -> others.put(position, json));
    untaken.andNot(positions);
  }

  @Override
  public void taken(BitSet positions) {
    untaken.andNot(positions);
  }

  private void taken() {
    Runnable once = whenTaken;
    whenTaken = () -> {};
    once.run();
  }

  @Override
  public void room(String bank, int rows) {}

  @Override
  public void crowded() {
    route.spread();
  }

  private void close(int position) {
    InvalidException.require(open.get(position), "a result came twice, or for no slot");
    open.clear(position);
  }

  private void read(Server server, Response part) {
    try {
      if (garbled == null) {
        reader.read(part.body());
      }
    } catch (InvalidException | JsonException wrong) {
      garbled = String.valueOf(wrong.getMessage());
    }
    if (!executed.isEmpty()) {
      BitSet some = executed;
      executed = new BitSet();
      server.settled(true);
      progress.executed(some);
    }
    if (!others.isEmpty()) {
      var positions = new BitSet();
      others.keySet().forEach(positions::set);
      List<JsonValue> replies = List.copyOf(others.values());
      others.clear();
      attemptAt(positions).wasAnswered(server, replies);
    }
    if (untaken.isEmpty()) {
      taken();
    }
  }

  private void ended(Server server, HttpResult result) {
    HttpResult forTheRest = result;
    if (result instanceof HttpResult.Answered(Response response) && response.status() == 200) {
      read(server, response);
      if (!open.isEmpty()) {
        server.avoid();
        forTheRest =
            new HttpResult.Unknown(
                server.url()
                    + ": "
                    + Objects.requireNonNullElse(garbled, "some results are missing"));
      }
    }
    if (!open.isEmpty()) {
      attemptAt(open).hasFailed(server, forTheRest);
      open.clear();
    }
    taken();
  }

  private Attempt<Presented, PaymentReply> attemptAt(BitSet positions) {
    FrameProgress.Rest rest = progress.leftOver(positions);
    return deliveryOf(rest).alreadySent(presented(rest), route);
  }

  private Delivery<Presented, PaymentReply> deliveryOf(FrameProgress.Rest rest) {
    Duration left = Duration.ofNanos(deadline - outbox.loop().nanoTime());
    return new Delivery<>(outbox, api, priority, left, rest.progress());
  }

  private static List<Presented> presented(FrameProgress.Rest rest) {
    return rest.receipts().stream().map(Presented::new).toList();
  }
}
