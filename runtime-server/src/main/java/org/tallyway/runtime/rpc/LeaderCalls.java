package org.tallyway.runtime.rpc;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.tallyway.runtime.Loop;

/**
 * Gets calls answered by whichever replica leads a group. Every call must be safe to repeat, so
 * that a call that fails or lingers need not be written off first: all replicas are asked who
 * leads, and the call goes to any that says it does. A frozen or cut-off leader thus costs one
 * election, and no timeout. Used on one loop.
 */
public final class LeaderCalls implements AutoCloseable {
  /** Long enough for an election, and short enough for a client to try elsewhere. */
  public static final Duration PATIENCE = Duration.ofMillis(1500);

  private static final long OVERDUE_NANOS = Duration.ofMillis(100).toNanos();
  private static final Duration SEARCH_PERIOD = Duration.ofMillis(25);

  /** A replica is asked again after this, but a later answer from a far one still counts. */
  private static final long SEARCH_AGAIN_NANOS = Duration.ofMillis(500).toNanos();

  private static final byte[] EMPTY = {};
  private static final String NO_LEADER = "no leader answered in time";

  /** Told once how a call ended. */
  @FunctionalInterface
  public interface Ending {
    /**
     * @param otherCopy whether a copy of the call, besides any that was replied to, may have run or
     *     may yet run
     */
    void ended(RpcResult result, boolean otherCopy);
  }

  /** A call that its leader holds open while it works, and answers in parts. */
  public interface LongCall extends Ending {
    /** Asked for each leader that the call goes to, so it can leave out what is answered. */
    byte[] body();

    /** {@code otherCopy} is as for {@link #ended}. */
    void heard(byte[] part, boolean otherCopy);
  }

  private static final class Call {
    final RpcMethod method;
    final Supplier<byte[]> body;
    final Duration longestWait;
    final Ending done;
    final long startedAt;
    final BitSet awaited = new BitSet();
    boolean failedBefore;
    boolean mayHaveRun;

    /** A call that is answered in part has all of its patience left when its leader is lost. */
    boolean answeredInPart;

    long patientSince;

    Call(
        RpcMethod method,
        Supplier<byte[]> body,
        Duration longestWait,
        Ending done,
        long startedAt) {
      this.method = method;
      this.body = body;
      this.longestWait = longestWait;
      this.done = done;
      this.startedAt = startedAt;
      patientSince = startedAt;
    }

    boolean inDoubt() {
      return mayHaveRun || !awaited.isEmpty();
    }
  }

  private final Loop loop;
  private final Rpc rpc;
  private final Supplier<List<String>> names;

  /** Only grows, so that a position means one replica for as long as any call lasts. */
  private final List<RpcPeer> replicas = new ArrayList<>();

  private final BitSet dropped = new BitSet();
  private final RpcMethod leads;
  private final Duration longestWait;
  private final Set<Call> calls = new LinkedHashSet<>();

  /** When each replica was last asked whether it leads, until it answers. */
  private final Map<Integer, Long> beingAsked = new HashMap<>();

  private final CallerReport report;
  private int leader;
  private long leaderHeardAt;
  private boolean reviewScheduled;

  /**
   * @param names the replicas as they are now; asked whenever the leader is sought
   * @param leads a method that only the leader replies to. To any other method, a replica that does
   *     not lead declines, and an empty reply means that leadership was lost midway.
   * @param longestWait for a leader that has the call and keeps saying that it leads; at least
   *     {@link #PATIENCE}
   */
  public LeaderCalls(
      Loop loop, Rpc rpc, Supplier<List<String>> names, RpcMethod leads, Duration longestWait) {
    this.longestWait = longestWait;
    this.leads = leads;
    this.loop = loop;
    this.rpc = rpc;
    this.names = names;
    leaderHeardAt = loop.nanoTime();
    report = new CallerReport(leaderHeardAt);
    followNames();
    // Opens every connection now, so that no call waits for a handshake.
    loop.execute(this::search);
  }

  /** Calls back once: with the reply, or when patience ends with whether the call may have run. */
  public void call(RpcMethod method, byte[] body, Ending done) {
    start(new Call(method, () -> body, longestWait, done, loop.nanoTime()));
  }

  /** The same, for a call that a leader may hold for as long as {@code longest}. */
  public void callInParts(RpcMethod method, Duration longest, LongCall call) {
    start(new Call(method, call::body, longest, call, loop.nanoTime()));
  }

  private void start(Call call) {
    calls.add(call);
    // A new group may be called before its names have been learned. The review then seeks them.
    if (!replicas.isEmpty()) {
      if (report.sent(send(call, leader), call.startedAt)) {
        replicas.get(leader).send(CallerRoundTrips.METHOD, report.take(call.startedAt));
        search();
      }
    }
    scheduleReview();
  }

  /** Sends every replica a message that gets no answer, and may be lost. */
  public void tellAll(RpcMethod method, byte[] body) {
    for (int i = dropped.nextClearBit(0); i < replicas.size(); i = dropped.nextClearBit(i + 1)) {
      replicas.get(i).send(method, body);
    }
  }

  /** Calls every replica once, and gives each reply that comes. */
  public void askEach(RpcMethod method, byte[] body, Consumer<byte[]> replied) {
    followNames();
    for (int i = dropped.nextClearBit(0); i < replicas.size(); i = dropped.nextClearBit(i + 1)) {
      replicas
          .get(i)
          .call(
              method,
              body,
              PATIENCE,
              result -> {
                if (result instanceof RpcResult.Reply(byte[] reply)) {
                  replied.accept(reply);
                }
              });
    }
  }

  /** Returns the size of the body. */
  private int send(Call call, int replica) {
    call.awaited.set(replica);
    byte[] body = call.body.get();
    RpcPeer peer = replicas.get(replica);
    Consumer<RpcResult> done = result -> ended(call, replica, result);
    if (call.done instanceof LongCall hearer) {
      peer.callInParts(
          call.method, body, call.longestWait, part -> heard(call, hearer, replica, part), done);
    } else {
      peer.call(call.method, body, call.longestWait, done);
    }
    return body.length;
  }

  private void heard(Call call, LongCall hearer, int replica, byte[] part) {
    if (replica == leader) {
      follow(replica);
    }
    if (calls.contains(call)) {
      call.answeredInPart = true;
      hearer.heard(part, call.mayHaveRun || call.awaited.cardinality() > 1);
    }
  }

  private void ended(Call call, int replica, RpcResult result) {
    call.awaited.clear(replica);
    boolean otherCopy = call.inDoubt();
    call.mayHaveRun |= !(result instanceof RpcResult.NotDone);
    if (result instanceof RpcResult.Reply(byte[] body) && body.length > 0) {
      // A replica finishes a long call even if it has lost the lead since.
      if (!call.answeredInPart) {
        follow(replica);
      }
      if (calls.remove(call)) {
        call.done.ended(result, otherCopy);
      }
    } else if (result instanceof RpcResult.NotDone && call.awaited.isEmpty() && givenUp(call)) {
      // It has waited at a leader that is overloaded, and another copy would only wait as long.
      giveUp(call);
    } else if (calls.contains(call) && !call.failedBefore) {
      // Later failures wait for the next review, lest an overloaded leader be asked without pause.
      call.failedBefore = true;
      search();
    }
  }

  private void scheduleReview() {
    if (!reviewScheduled && !calls.isEmpty()) {
      reviewScheduled = true;
      loop.schedule(SEARCH_PERIOD, this::review);
    }
  }

  private void review() {
    reviewScheduled = false;
    for (Call call : List.copyOf(calls)) {
      if (givenUp(call)) {
        giveUp(call);
      }
    }
    if (calls.stream().anyMatch(this::stuck)) {
      search();
    }
    scheduleReview();
  }

  private void giveUp(Call call) {
    if (calls.remove(call)) {
      call.done.ended(
          call.inDoubt() ? new RpcResult.Unknown(NO_LEADER) : new RpcResult.NotDone(NO_LEADER),
          call.inDoubt());
    }
  }

  private void follow(int replica) {
    leader = replica;
    leaderHeardAt = loop.nanoTime();
  }

  private boolean givenUp(Call call) {
    long now = loop.nanoTime();
    boolean inGoodHands = call.awaited.get(leader) && now - leaderHeardAt < PATIENCE.toNanos();
    if (inGoodHands && call.answeredInPart) {
      call.patientSince = now;
    }
    return now - call.startedAt >= call.longestWait.toNanos()
        || (!inGoodHands && now - call.patientSince >= PATIENCE.toNanos());
  }

  /** A leader that has just answered some call is only busy, and a search would add to that. */
  private boolean stuck(Call call) {
    long now = loop.nanoTime();
    return call.awaited.isEmpty()
        || (now - call.startedAt >= OVERDUE_NANOS
            && (!call.awaited.get(leader) || now - leaderHeardAt >= OVERDUE_NANOS));
  }

  private void followNames() {
    List<String> unmet = new ArrayList<>(names.get());
    for (int i = 0; i < replicas.size(); i++) {
      if (!dropped.get(i) && !unmet.remove(replicas.get(i).node())) {
        dropped.set(i);
        replicas.get(i).close();
      }
    }
    unmet.forEach(name -> replicas.add(rpc.connect(name, loop)));
  }

  private void search() {
    followNames();
    for (int i = 0; i < replicas.size(); i++) {
      int replica = i;
      long askedAt = loop.nanoTime();
      Long lastAskedAt = beingAsked.get(replica);
      if ((lastAskedAt == null || askedAt - lastAskedAt >= SEARCH_AGAIN_NANOS)
          && !dropped.get(replica)) {
        beingAsked.put(replica, askedAt);
        RpcPeer peer = replicas.get(replica);
        peer.call(
            leads,
            EMPTY,
            PATIENCE,
            result -> {
              beingAsked.remove(replica, askedAt);
              if (peer.connected()) {
                report.measured(peer.node(), loop.nanoTime() - askedAt);
              }
              heard(replica, result);
            });
      }
    }
  }

  private void heard(int replica, RpcResult result) {
    if (result instanceof RpcResult.Reply) {
      follow(replica);
      calls.stream()
          .filter(call -> !call.awaited.get(replica))
          .forEach(call -> send(call, replica));
    }
  }

  @Override
  public void close() {
    replicas.forEach(RpcPeer::close);
  }
}
