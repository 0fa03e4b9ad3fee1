package org.tallyway.log.link;

import java.lang.System.Logger.Level;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.RecentTimes;
import org.tallyway.runtime.flow.Greeter;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;

/**
 * What one loop knows of one gateway, and the requests that it has there. A request may rightly
 * take seconds, as with a slow bank, so a gateway that has gone quiet is probed. {@link
 * LinkedGateways} decides what follows from a silence. Used on that loop.
 */
final class LinkedGateway {
  private static final System.Logger LOG = System.getLogger(LinkedGateway.class.getName());

  /** Silence after which it is probed, and then the wait after which new work avoids it. */
  private static final long QUIET_NANOS = Duration.ofMillis(100).toNanos();

  /** Beyond its usual round trip. */
  private static final long ANSWERING_NANOS = Duration.ofMillis(20).toNanos();

  /**
   * One that was away for so long comes back with old answers to work off, and its connections to
   * the ledger and the banks have yet to be made again.
   */
  private static final long AWAY_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long REST_NANOS = Duration.ofSeconds(4).toNanos();

  private static final long JUST_NOW_NANOS = Duration.ofMillis(300).toNanos();

  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration GREETING_TIMEOUT = Duration.ofSeconds(2);
  private static final long FULL_NANOS = Duration.ofMillis(250).toNanos();
  private static final long FIRST_SHUNNING_NANOS = Duration.ofSeconds(10).toNanos();
  private static final long LONGEST_SHUNNING_NANOS = 8 * FIRST_SHUNNING_NANOS;
  private static final int PASSAGES_FOR_PARDON = 20;

  /** Half a minute's, so that a spell of work does not make a near gateway seem distant. */
  private static final int ROUND_TRIPS_KEPT = 16;

  private static final long WARNING_PAUSE_NANOS = Duration.ofMinutes(1).toNanos();

  /**
   * A gateway that loses its work again and again is only overloaded, and sending that twice makes
   * it worse. So each time within this long of the last doubles the patience.
   */
  private static final long LOSS_MEMORY_NANOS = Duration.ofSeconds(5).toNanos();

  private static final int MOST_DOUBLINGS = 3;

  private static final class Flight {
    final Consumer<HttpResult> done;

    Flight(Consumer<HttpResult> done) {
      this.done = done;
    }
  }

  private final URI url;
  private final Loop loop;
  private final GatewayLink.Clients clients;
  private final Consumer<LinkedGateway> whenInUse;
  private final Set<Flight> flights = new LinkedHashSet<>();
  private final RecentTimes roundTrips = new RecentTimes(ROUND_TRIPS_KEPT);
  private long roundTripNanos;

  /** False from a failure until it says that it is ready. */
  private boolean ready = true;

  /** Set while probes are refused, when thousands of waiting rows should not each dial too. */
  private HttpResult.@Nullable NotSent unreachable;

  private boolean probing;
  private long probedAt;

  /** Whether it has said nothing since a roll call. */
  private boolean called;

  /** How long it has had requests and said nothing. A pause of this process does not count. */
  private long silentNanos;

  private long heardAt;
  private long failedAt;

  /** One that is ready for the first time has only been slower to start. */
  private boolean wasEverReady;

  private long restsUntil;
  private long fullUntil;
  private long shunnedUntil;
  private long shunningNanos;
  private int promptPassages;
  private long warnedAt;
  private long lostWorkAt;
  private int doublings;

  /** The rows that it has, and those of them that it has yet to take. */
  int open;

  int untaken;

  /** The requests of cash-outs that have such rows, oldest first. */
  final SequencedSet<FrameRequest> awaited = new LinkedHashSet<>();

  /** When it last took a cash-out. */
  long tookAt;

  /** Of how many frames it has had rows, and when it last had any. */
  long shares;

  long sharedAt;

  /** Whether its open rows are only those that keep it warm. */
  boolean inReserve;

  final Map<String, BankRoom> banks = new HashMap<>();

  /** {@code whenInUse} has {@link #review} called for as long as it {@link #needsReview}. */
  LinkedGateway(
      URI url, Loop loop, GatewayLink.Clients clients, Consumer<LinkedGateway> whenInUse) {
    this.url = url;
    this.loop = loop;
    this.clients = clients;
    this.whenInUse = whenInUse;
    fullUntil = loop.nanoTime();
    shunnedUntil = fullUntil;
    restsUntil = fullUntil;
    tookAt = fullUntil;
    sharedAt = fullUntil;
    heardAt = fullUntil - WARNING_PAUSE_NANOS;
    probedAt = loop.nanoTime() - QUIET_NANOS;
    warnedAt = loop.nanoTime() - WARNING_PAUSE_NANOS;
  }

  URI url() {
    return url;
  }

  /** Whether it has neither failed nor left a probe unanswered. */
  boolean isUp() {
    return ready && silentNanos < 2 * QUIET_NANOS;
  }

  boolean isFit() {
    return isUp() && !isShunned() && !isFull();
  }

  /** Asks it for a sign of life, without which it {@link #isAbsent}. */
  void call() {
    called = true;
    probe(true);
  }

  /** Whether it has missed a roll call, or is only just back. It then gets what no other can. */
  boolean isAbsent() {
    long now = loop.nanoTime();
    return now - restsUntil < 0 || (called && now - probedAt > roundTripNanos + ANSWERING_NANOS);
  }

  /** If it has not, it is asked to. */
  boolean hasJustAnswered() {
    boolean has = loop.nanoTime() - heardAt < JUST_NOW_NANOS;
    if (!has) {
      probe(true);
    }
    return has;
  }

  /** When it last answered anything. */
  long heardAt() {
    return heardAt;
  }

  /** Whether it has not failed. */
  boolean isReady() {
    return ready;
  }

  long silentNanos() {
    return silentNanos;
  }

  int requestsOut() {
    return flights.size();
  }

  /** The shortest of the last few, or 0 until it has been measured. */
  long roundTripNanos() {
    return roundTripNanos;
  }

  /** Has new work go elsewhere, until it says that it is ready. */
  void avoid() {
    setReady(false);
    probedAt = loop.nanoTime();
    whenInUse.accept(this);
  }

  private void setReady(boolean now) {
    if (ready && !now) {
      failedAt = loop.nanoTime();
    } else if (!ready && now && wasEverReady && loop.nanoTime() - failedAt >= AWAY_NANOS) {
      restsUntil = loop.nanoTime() + REST_NANOS;
    }
    ready = now;
    wasEverReady |= now;
  }

  /** It has refused a whole request. */
  void refused(Problem problem) {
    avoid();
    if (loop.nanoTime() - warnedAt >= WARNING_PAUSE_NANOS) {
      warnedAt = loop.nanoTime();
      LOG.log(Level.WARNING, "Payouts wait, since " + url + " refuses them: " + problem.detail());
    }
  }

  /** How often the patience with it is doubled. */
  int doublings() {
    return loop.nanoTime() - lostWorkAt < LOSS_MEMORY_NANOS ? doublings : 0;
  }

  void lostWork() {
    doublings = Math.min(doublings() + 1, MOST_DOUBLINGS);
    lostWorkAt = loop.nanoTime();
  }

  void turnedWorkAway() {
    fullUntil = loop.nanoTime() + FULL_NANOS;
  }

  boolean isFull() {
    return loop.nanoTime() - fullUntil < 0;
  }

  /**
   * Makes it the last choice. Each trial delays some payouts, so the time doubles while it lags.
   */
  void shun() {
    long now = loop.nanoTime();
    promptPassages = 0;
    if (!isShunned()) {
      shunningNanos =
          now - shunnedUntil < shunningNanos
              ? Math.min(2 * shunningNanos, LONGEST_SHUNNING_NANOS)
              : FIRST_SHUNNING_NANOS;
      shunnedUntil = now + shunningNanos;
    }
  }

  /** One that had only paused keeps up again, and the others may be shunned in their turn. */
  void passedWhileShunned(boolean promptly) {
    promptPassages = promptly ? promptPassages + 1 : 0;
    if (promptPassages == PASSAGES_FOR_PARDON) {
      shunnedUntil = loop.nanoTime();
    }
  }

  boolean isShunned() {
    return loop.nanoTime() - shunnedUntil < 0;
  }

  /**
   * {@code done} runs once, and no part comes after it.
   *
   * @param late is given the rest of the answer, if the gateway was left and answers after all
   */
  void send(
      Request request,
      Consumer<Response> parts,
      Consumer<HttpResult> done,
      Consumer<Response> late) {
    HttpResult known = unreachable;
    if (known != null) {
      loop.execute(() -> done.accept(known));
      return;
    }
    var flight = new Flight(done);
    flights.add(flight);
    whenInUse.accept(this);
    clients
        .requests()
        .send(
            request,
            // Or a gateway that thaws would be sent everything that has since gone elsewhere.
            () -> flights.contains(flight),
            part -> {
              hear(part);
              (flights.contains(flight) ? parts : late).accept(part);
            },
            result -> {
              if (flights.remove(flight)) {
                ended(result);
                done.accept(result);
              } else if (result instanceof HttpResult.Answered(Response last)
                  && last.status() == 200) {
                late.accept(last);
              }
            });
  }

  private void ended(HttpResult result) {
    if (result instanceof HttpResult.Answered(Response response)) {
      hear(response);
    } else if (result instanceof HttpResult.NotSent unsent && unsent.wasPushedBack()) {
      turnedWorkAway();
    } else {
      avoid();
    }
  }

  private void hear(Response response) {
    silentNanos = 0;
    heardAt = loop.nanoTime();
    called = false;
    if (response.header(Response.LEAVING_HEADER) != null) {
      avoid();
    }
    if (response.status() == 429) {
      turnedWorkAway();
    } else if (response.status() == 401) {
      // It may be the only one that lacks the newest token.
      avoid();
    }
  }

  /** Ends all its requests, with their results unknown. */
  void leave() {
    avoid();
    lostWork();
    silentNanos = 0;
    List<Flight> all = List.copyOf(flights);
    flights.clear();
    all.forEach(its -> its.done.accept(new HttpResult.Unknown(url + ": it stopped answering")));
  }

  boolean needsReview() {
    return !ready || !flights.isEmpty() || silentNanos > 0;
  }

  void review(long elapsedNanos) {
    silentNanos = flights.isEmpty() && !probing ? 0 : silentNanos + elapsedNanos;
    if ((!ready || silentNanos >= QUIET_NANOS) && loop.nanoTime() - probedAt >= QUIET_NANOS) {
      probe(false);
    }
  }

  /**
   * Asks for its health.
   *
   * @param timed whether to note the round trip. The first does not count alone, since it opens the
   *     connection.
   */
  void probe(boolean timed) {
    if (probing) {
      return;
    }
    probing = true;
    long sentAt = loop.nanoTime();
    probedAt = sentAt;
    clients
        .probes()
        .send(
            Request.get(url, "/health", PROBE_TIMEOUT),
            health -> {
              probing = false;
              long nanos = loop.nanoTime() - sentAt;
              probed(health, nanos);
              if (timed && health instanceof HttpResult.Answered) {
                roundTrips.add(nanos);
                roundTripNanos = roundTrips.count() > 1 ? roundTrips.least() : 0;
                if (roundTrips.count() == 1) {
                  probe(true);
                }
              }
            });
  }

  private void probed(HttpResult health, long nanos) {
    called = false;
    unreachable =
        nanos < QUIET_NANOS && flights.isEmpty() && health instanceof HttpResult.NotSent refused
            ? refused
            : null;
    if (health instanceof HttpResult.Answered(Response response)) {
      silentNanos = 0;
      heardAt = loop.nanoTime();
      setReady(response.status() == 200);
    } else if (flights.isEmpty()) {
      setReady(false);
    }
    whenInUse.accept(this);
  }

  /** Keeps its connections open while that is wanted, so that no payout waits for a handshake. */
  void keepOpen(BooleanSupplier wanted) {
    Greeter.OF_NODES.start(
        loop,
        wanted,
        answered ->
            clients
                .requests()
                .send(
                    Request.get(url, "/health", GREETING_TIMEOUT),
                    result -> {
                      if (result instanceof HttpResult.Answered) {
                        probe(true);
                      }
                      answered.accept(result instanceof HttpResult.Answered);
                    }));
  }
}
