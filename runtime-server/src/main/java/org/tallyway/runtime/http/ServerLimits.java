package org.tallyway.runtime.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.Channel;
import java.net.InetAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.LongSupplier;
import org.tallyway.runtime.ConnectionCharge;
import org.tallyway.runtime.flow.Shares;
import org.tallyway.runtime.flow.Stage;

/**
 * The limits that a server's loops share. Token holders, the deployment's own nodes and the public
 * each have a budget.
 */
final class ServerLimits {
  /** Callers share a fixed table of allowances, so that no crowd can make it grow. */
  private static final int ALLOWANCE_BITS = 14;

  /** An IPv6 caller usually holds a whole /64. */
  private static final int CALLER_ADDRESS_BYTES = 8;

  /** Bodies may take an eighth of the heap, since a parsed request is several times its bytes. */
  private static final long BUDGET_BYTES =
      Math.clamp(
          Runtime.getRuntime().maxMemory() / 8, ListRequest.MAX_BYTES + (1 << 20), 256 << 20);

  /**
   * Once a budget is full, a heavy caller's transfer that has taken this long makes way. Nothing
   * waits longer at a door.
   */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  /** A route's places for token holders. A request takes one, and one more for each KiB of body. */
  private static final Stage.Limits DOOR = new Stage.Limits(256, 1024);

  /** So that three of the longest lists are handled side by side. */
  private static final int MOST_PLACES_FOR_REQUEST = 86;

  /** A closed connection's requests may still wait this long for a {@link SharedAnswer}. */
  private static final long LETTING_GO_MILLIS = 200;

  private final Map<String, Stage> doors = new ConcurrentHashMap<>();
  private final Shares forPublic = new Shares(BUDGET_BYTES, PATIENCE);
  private final Shares forNodes = new Shares(BUDGET_BYTES, PATIENCE);
  private final Shares forConnections = new Shares(BUDGET_BYTES / 2);
  private final LongSupplier clock;
  private final InFlightLimit instantInFlight;
  private final InFlightLimit bulkInFlight;
  private final AtomicLong notYetLetGo = new AtomicLong();
  private final AtomicLong heldByTokens = new AtomicLong();
  private final Passes.Recogniser passes;
  private final long publicRequestsPerSecond;
  private final long multiplier = new SecureRandom().nextLong() | 1;
  private final AtomicReferenceArray<Allowance> allowances =
      new AtomicReferenceArray<>(1 << ALLOWANCE_BITS);
  private volatile boolean behindProxy;
  private volatile boolean leaving;
  private volatile boolean calledWhileLeaving;
  private volatile boolean draining;

  ServerLimits(long publicRequestsPerSecond, Passes.Recogniser passes, LongSupplier clock) {
    this.clock = clock;
    instantInFlight = InFlightLimit.forInstant(clock.getAsLong());
    bulkInFlight = InFlightLimit.forBulk(clock.getAsLong());
    this.publicRequestsPerSecond = publicRequestsPerSecond;
    this.passes = passes;
  }

  Passes.Recogniser passes() {
    return passes;
  }

  /** Every route that needs a token has one, so a new route is bounded before anyone asks. */
  Stage doorOf(RouteTable.Route route) {
    return doors.computeIfAbsent(route.name(), _ -> new Stage(clock, PATIENCE, DOOR, DOOR));
  }

  InFlightLimit inFlight(boolean instant) {
    return instant ? instantInFlight : bulkInFlight;
  }

  static int placesFor(int bodyBytes) {
    return Math.min(1 + (bodyBytes >> 10), MOST_PLACES_FOR_REQUEST);
  }

  void reviewDoors() {
    doors.values().forEach(Stage::review);
  }

  Charge chargeTokenHolder() {
    return new Charge.OfTokenHolder(heldByTokens, BUDGET_BYTES);
  }

  /** {@code evicted} runs on any thread. */
  Charge charge(Requester requester, Runnable evicted) {
    Shares budget = requester.known() ? forNodes : forPublic;
    return new Charge.OfShare(budget.open(requester.name(), clock, evicted), BUDGET_BYTES);
  }

  /** For what a connection holds that no request's charge covers. */
  ConnectionCharge chargeConnection(InetAddress caller, Channel connection) {
    return new ConnectionCharge(
        forConnections,
        Requester.at(caller).name(),
        connection,
        bytes -> {
          notYetLetGo.addAndGet(bytes);
          connection
              .eventLoop()
              .schedule(() -> notYetLetGo.addAndGet(-bytes), LETTING_GO_MILLIS, MILLISECONDS);
        });
  }

  /** Cutting frees nothing until the loop has read every other connection that is ready. */
  boolean cutsAreBehind() {
    return notYetLetGo.get() > BUDGET_BYTES / 2;
  }

  Allowance allowance(InetAddress caller) {
    byte[] address = caller.getAddress();
    long prefix = 0;
    for (int i = 0; i < Math.min(address.length, CALLER_ADDRESS_BYTES); i++) {
      prefix = (prefix << Byte.SIZE) | Byte.toUnsignedLong(address[i]);
    }
    int slot = (int) ((prefix * multiplier) >>> (Long.SIZE - ALLOWANCE_BITS));
    if (allowances.get(slot) == null) {
      allowances.compareAndSet(
          slot, null, new Allowance(publicRequestsPerSecond, clock.getAsLong()));
    }
    return allowances.get(slot);
  }

  void believeProxy() {
    behindProxy = true;
  }

  boolean isBehindProxy() {
    return behindProxy;
  }

  void startLeaving() {
    leaving = true;
  }

  boolean leaving() {
    return leaving;
  }

  void tokenHolderCalled() {
    if (leaving) {
      calledWhileLeaving = true;
    }
  }

  /** Whether a token holder has called since this was last asked. */
  boolean stillCalled() {
    boolean called = calledWhileLeaving;
    calledWhileLeaving = false;
    return called;
  }

  void startDraining() {
    draining = true;
  }

  boolean draining() {
    return draining;
  }

  long bytesInHand() {
    return forPublic.used() + forNodes.used() + heldByTokens.get();
  }
}
