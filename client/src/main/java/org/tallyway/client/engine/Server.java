package org.tallyway.client.engine;

import java.net.URI;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.payout.Priority;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.RecentTimes;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;

/**
 * One node, and whether it is worth sending to. A request may rightly take seconds, as with a slow
 * bank, so a short time-out cannot tell a busy node from a frozen one. A node that has gone quiet
 * is asked for its health instead, and its requests are given up only if that goes unanswered too.
 */
final class Server {
  /** Silence after which a node is probed, and then the wait after which new requests avoid it. */
  private static final Duration QUIET = Duration.ofMillis(100);

  /** With no request waiting on the answer, a distant node gets the time that it needs. */
  private static final Duration IDLE_PROBE_TIMEOUT = Duration.ofSeconds(2);

  /** A node that has settled no item for this long gets no more than its turn. */
  private static final Duration STALL = Duration.ofSeconds(1);

  /** A node that says it is overloaded shares its work with more distant ones for this long. */
  private static final Duration BEHIND = Duration.ofMillis(250);

  private static final int ROUND_TRIPS_KEPT = 4;

  /** A minute's or more. The shortest of fewer can all be from a spell in which a node was busy. */
  private static final int DISTANCES_KEPT = 240;

  /**
   * A node that is given up on again and again is only overloaded, and sending its work twice makes
   * that worse. So each time within this long of the last doubles the patience.
   */
  private static final long GIVING_UP_MEMORY_NANOS = Duration.ofSeconds(5).toNanos();

  private static final int MOST_DOUBLINGS = 3;

  /** A silent leader is still sent requests for this long, as far as its window allows. */
  private static final Duration LEADERS_PROBE_TIMEOUT = Duration.ofMillis(600);

  /** Hears that a log node may not be the way to a leader. */
  interface Doubts {
    /** Unless it has said that it knows of no leader, it is a leader that does not answer. */
    void arose(Server server, boolean knowsOfNoLeader);
  }

  /** A request that is out. */
  private static final class Flight {
    private final BooleanSupplier canGoElsewhere;
    private final Consumer<HttpResult> done;

    Flight(BooleanSupplier canGoElsewhere, Consumer<HttpResult> done) {
      this.canGoElsewhere = canGoElsewhere;
      this.done = done;
    }
  }

  private final URI url;
  private final Loop loop;
  private final HttpClient requests;
  private final HttpClient probes;
  private final Set<Flight> flights = new LinkedHashSet<>();
  private final RecentTimes roundTrips = new RecentTimes(ROUND_TRIPS_KEPT);
  private final RecentTimes distances = new RecentTimes(DISTANCES_KEPT);
  private OptionalLong roundTrip = OptionalLong.empty();
  private OptionalLong distance = OptionalLong.empty();
  private final Duration probeTimeout;
  private Doubts doubts = (_, _) -> {};
  private boolean leads;
  private boolean doubted;
  private long doubtedSince;
  private long heardAt;
  private boolean measuring;
  private int doublings;
  private long gaveUpAt;
  private long behindUntil;
  private long fullUntil;
  private boolean up = true;
  private boolean leftWhenUnready;
  private boolean watching;
  private boolean heard;
  private OptionalLong fruitlessSinceNanos = OptionalLong.empty();

  /** Set while probes are refused, when thousands of waiting retries should not each dial too. */
  private HttpResult.@Nullable NotSent unreachable;

  /** {@code probes} has connections of its own, so that a probe never waits behind requests. */
  Server(URI url, Loop loop, HttpClient requests, HttpClient probes, Duration probeTimeout) {
    this.url = url;
    this.probeTimeout = probeTimeout;
    this.loop = loop;
    this.requests = requests;
    this.probes = probes;
    behindUntil = loop.nanoTime();
    fullUntil = behindUntil;
  }

  void whenDoubted(Doubts listener) {
    doubts = listener;
  }

  /** A leader is never left for its silence alone: {@link LaneLeader} decides that. */
  void takeForLeader(boolean leader) {
    leads = leader;
  }

  /** Whether it has requests, and has been a lost leader or known of none for this long. */
  boolean isDoubtedFor(long nanos) {
    return doubted && !flights.isEmpty() && loop.nanoTime() - doubtedSince >= nanos;
  }

  private void doubt(boolean knowsOfNoLeader) {
    if (!doubted) {
      doubted = true;
      doubtedSince = loop.nanoTime();
    }
    doubts.arose(this, knowsOfNoLeader);
  }

  void clearOfDoubt() {
    up = true;
    doubted = false;
    unreachable = null;
  }

  void askHowItStands(Consumer<ReplicaStanding> done) {
    probes.send(
        healthRequest(IDLE_PROBE_TIMEOUT),
        health -> {
          // Only now, since a dial to a machine that is off would hold up the next for seconds.
          if (health instanceof HttpResult.Answered) {
            requests.prepare(url);
          }
          done.accept(ReplicaStanding.of(health));
        });
  }

  Loop loop() {
    return loop;
  }

  /**
   * For a node whose peers answer a repeat just as it would. If it is silent and not ready, as when
   * its site is cut off, its requests go elsewhere.
   */
  void leaveWhenUnready() {
    leftWhenUnready = true;
  }

  URI url() {
    return url;
  }

  /** See {@link HttpClient#isBackedUp}. */
  boolean isBackedUp(Priority priority, Runnable cleared) {
    return requests.isBackedUp(url, priority == Priority.BULK, cleared);
  }

  int requestsOut() {
    return flights.size();
  }

  boolean isUp() {
    return up;
  }

  /** Whether it is up, makes progress, and has not lately turned work away. */
  boolean keepsUp() {
    return up && !isStalled() && loop.nanoTime() - behindUntil >= 0;
  }

  void turnedWorkAway() {
    fellBehind();
    fullUntil = behindUntil;
  }

  boolean isFull() {
    return loop.nanoTime() - fullUntil < 0;
  }

  void fellBehind() {
    behindUntil = loop.nanoTime() + BEHIND.toNanos();
  }

  long nanoTime() {
    return loop.nanoTime();
  }

  /** The shortest round trip of the last minutes, in nanoseconds, which load does not lengthen. */
  OptionalLong distance() {
    return distance;
  }

  /** The shortest of the last few round trips, in nanoseconds. */
  OptionalLong roundTrip() {
    return roundTrip;
  }

  /** Times one more round trip. The first does not count alone, since it opens the connection. */
  void measure() {
    if (measuring || !up) {
      return;
    }
    measuring = true;
    long sentAt = loop.nanoTime();
    probes.send(
        healthRequest(IDLE_PROBE_TIMEOUT),
        health -> {
          measuring = false;
          if (health instanceof HttpResult.Answered) {
            roundTrips.add(loop.nanoTime() - sentAt);
            distances.add(loop.nanoTime() - sentAt);
            if (roundTrips.count() > 1) {
              distance = OptionalLong.of(distances.least());
              roundTrip = OptionalLong.of(roundTrips.least());
            }
          }
        });
  }

  /**
   * Sends a request, whose result is unknown at once if this node freezes and another can serve.
   */
  void send(Request request, BooleanSupplier canGoElsewhere, Consumer<HttpResult> done) {
    send(request, canGoElsewhere, _ -> {}, done);
  }

  /** The same for a request whose answer may come in parts. Returns what gives it up. */
  Runnable send(
      Request request,
      BooleanSupplier canGoElsewhere,
      Consumer<Response> parts,
      Consumer<HttpResult> done) {
    HttpResult known = unreachable;
    if (known != null) {
      loop.execute(() -> done.accept(known));
      return () -> {};
    }
    var flight = new Flight(canGoElsewhere, done);
    flights.add(flight);
    watch();
    requests.send(
        request,
        // Or a node that thaws would be sent everything that has since gone elsewhere.
        () -> flights.contains(flight),
        part -> {
          if (flights.contains(flight)) {
            hear(part);
            parts.accept(part);
          }
        },
        result -> {
          if (flights.remove(flight)) {
            if (result instanceof HttpResult.Answered(Response response)) {
              hear(response);
            } else if (result instanceof HttpResult.NotSent unsent && unsent.wasPushedBack()) {
              fellBehind();
            } else {
              avoid();
              if (leads) {
                doubt(false);
              }
            }
            done.accept(result);
          }
        });
    return () -> giveUp(flight);
  }

  private boolean giveUp(Flight flight) {
    boolean given = flight.canGoElsewhere.getAsBoolean() && flights.remove(flight);
    if (given) {
      flight.done.accept(new HttpResult.Unknown(url + ": it stopped answering"));
    }
    return given;
  }

  /** Has its requests go elsewhere, if they can. */
  void leave() {
    up = false;
    doubted = false;
    int more = Math.min(doublings + 1, MOST_DOUBLINGS);
    for (Flight flight : List.copyOf(flights)) {
      if (giveUp(flight)) {
        doublings = more;
        gaveUpAt = loop.nanoTime();
      }
    }
    watch();
  }

  private void hear(Response response) {
    if (response.header(Response.LEAVING_HEADER) != null) {
      avoid();
    }
    if (response.status() == 429) {
      turnedWorkAway();
    }
    heard = true;
    heardAt = loop.nanoTime();
    if (response.header(Response.NO_LEADER_HEADER) != null) {
      doubt(true);
    } else {
      doubted = false;
    }
  }

  /** Notes whether a request that has ended gave any item its final result. */
  void settled(boolean anyItem) {
    fruitlessSinceNanos =
        anyItem
            ? OptionalLong.empty()
            : OptionalLong.of(fruitlessSinceNanos.orElse(loop.nanoTime()));
  }

  /** Whether it has long made no progress, whatever it answers and however well it says it is. */
  boolean isStalled() {
    return fruitlessSinceNanos.isPresent()
        && loop.nanoTime() - fruitlessSinceNanos.getAsLong() >= STALL.toNanos();
  }

  /** Prefers other nodes, until this one reports that it is ready. */
  void avoid() {
    up = false;
    watch();
  }

  /** Finds out whether a node that has no requests has gone meanwhile. */
  void checkIfIdle() {
    if (!watching) {
      probes.send(
          healthRequest(IDLE_PROBE_TIMEOUT),
          health -> {
            if (!isReady(health)) {
              avoid();
            }
          });
    }
  }

  private Request healthRequest(Duration timeout) {
    return Request.get(url, "/health", timeout);
  }

  private static boolean isReady(HttpResult health) {
    return health instanceof HttpResult.Answered(Response response) && response.status() == 200;
  }

  private void watch() {
    watch(QUIET);
  }

  private void watch(Duration untilQuiet) {
    if (!watching && (!up || !flights.isEmpty())) {
      watching = true;
      heard = false;
      loop.schedule(untilQuiet, this::look);
    }
  }

  private void look() {
    if (up && (heard || flights.isEmpty())) {
      watching = false;
      watch(QUIET.minusNanos(Math.clamp(loop.nanoTime() - heardAt, 0, QUIET.toNanos())));
    } else {
      Loop.Timer suspicion = loop.schedule(QUIET, this::suspect);
      doublings = loop.nanoTime() - gaveUpAt < GIVING_UP_MEMORY_NANOS ? doublings : 0;
      Duration timeout = flights.isEmpty() ? IDLE_PROBE_TIMEOUT : patience();
      long sentAt = loop.nanoTime();
      probes.send(
          healthRequest(timeout),
          health -> {
            suspicion.cancel();
            boolean prompt = loop.nanoTime() - sentAt < QUIET.toNanos();
            unreachable =
                prompt && !heard && health instanceof HttpResult.NotSent refused ? refused : null;
            probed(health);
          });
    }
  }

  private Duration patience() {
    Duration doubled = probeTimeout.multipliedBy(1L << doublings);
    return leads && doubled.compareTo(LEADERS_PROBE_TIMEOUT) < 0 ? LEADERS_PROBE_TIMEOUT : doubled;
  }

  /** A follower could only pass requests on to the same silent leader, so that keeps them. */
  private void suspect() {
    if (leads && !heard) {
      doubt(false);
    } else {
      up &= heard;
    }
  }

  private void probed(HttpResult health) {
    boolean answered = health instanceof HttpResult.Answered;
    up = answered ? isReady(health) : up && heard;
    if (!leads) {
      if (!up && !heard && (!answered || leftWhenUnready)) {
        leave();
      }
    } else if (ReplicaStanding.of(health).leads()) {
      clearOfDoubt();
    } else if (!heard) {
      doubt(answered);
    }
    watching = false;
    watch();
  }
}
