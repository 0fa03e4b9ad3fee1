package org.tallyway.ledger;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.spend.Deadlines;

/**
 * Lets claims and settlements through to the replica's loop only as fast as that keeps up. The rest
 * wait here in order, where they cost it nothing. So however much is asked of a shard, its Raft
 * keeps time, and it makes no grant that its gateway has stopped waiting for. Used on the loop that
 * has the gateways' connections.
 */
final class Door {
  /** About 2,800 claims, which is 28,000 a second even if each takes 100 ms. */
  static final long LEAST_BYTES = 256 << 10;

  private static final long MOST_BYTES = 16 << 20;
  private static final long MOST_WAITING_BYTES = 64 << 20;

  /** A slow disk or a distant quorum does not lengthen the loop's turns, and too much work does. */
  private static final long LONGEST_TURN_NANOS = Duration.ofMillis(50).toNanos();

  /** The other half is left for the commit and its witnesses. */
  private static final Duration LONGEST_WAIT = Deadlines.STANDARD.grantLife().dividedBy(2);

  private static final Duration LONGEST_STAY = Deadlines.STANDARD.grantLife();
  private static final Duration REVIEW = Duration.ofMillis(100);
  private static final String OVERLOADED = "the ledger is overloaded";

  private final Loop front;
  private final Loop replica;
  private final WaitingCalls<Call> urgent = new WaitingCalls<>();
  private final WaitingCalls<Call> bulk = new WaitingCalls<>();
  private final SequencedSet<Call> inside = new LinkedHashSet<>();
  private long limitBytes = LEAST_BYTES;
  private long insideBytes;
  private long bulkInsideBytes;
  private long waitingBytes;
  private boolean reviewing;

  Door(Loop front, Loop replica) {
    this.front = front;
    this.replica = replica;
  }

  /**
   * @param first where its claims begin, if they are the log's, which sends again what is declined
   * @param handler runs on the replica's loop
   */
  void take(
      RpcRequest request, boolean isUrgent, Optional<SlotId> first, Consumer<RpcRequest> handler) {
    if (waitingBytes >= MOST_WAITING_BYTES) {
      request.decline(OVERLOADED);
      return;
    }
    var call = new Call(request, isUrgent, handler);
    (isUrgent ? urgent : bulk).add(call, first);
    waitingBytes += call.bytes;
    letIn();
  }

  /** Bulk work leaves half of the room to the rest, and can always have one call. */
  private void letIn() {
    // Its gateway has given up by now, and an answer that never came must not shut the door.
    while (!inside.isEmpty() && inside.getFirst().isOlderThan(LONGEST_STAY)) {
      giveRoomBack(inside.getFirst());
    }
    turnAwayOld(urgent);
    turnAwayOld(bulk);
    while (!urgent.isEmpty() && insideBytes < limitBytes) {
      urgent.removeNext().enter();
    }
    while (!bulk.isEmpty() && (bulkInsideBytes == 0 || insideBytes < limitBytes / 2)) {
      bulk.removeNext().enter();
    }
    if (waitingBytes > 0 && !reviewing) {
      reviewing = true;
      front.schedule(
          REVIEW,
          () -> {
            reviewing = false;
            letIn();
          });
    }
  }

  private void turnAwayOld(WaitingCalls<Call> line) {
    while (!line.isEmpty() && line.longestWaiting().isOlderThan(LONGEST_WAIT)) {
      Call old = line.longestWaiting();
      line.remove(old);
      waitingBytes -= old.bytes;
      old.request.decline(OVERLOADED);
    }
  }

  /** The room doubles in a round trip while calls wait for it, and halves while turns are long. */
  private void left(Call call) {
    giveRoomBack(call);
    if (call.turnNanos > LONGEST_TURN_NANOS) {
      limitBytes = Math.max(LEAST_BYTES, Math.min(limitBytes, 2 * insideBytes) - call.bytes);
    } else if (waitingBytes > 0) {
      limitBytes = Math.min(MOST_BYTES, limitBytes + call.bytes);
    }
    letIn();
  }

  private void giveRoomBack(Call call) {
    if (inside.remove(call)) {
      insideBytes -= call.bytes;
      bulkInsideBytes -= call.isUrgent ? 0 : call.bytes;
    }
  }

  private final class Call implements RpcRequest {
    /** What a call costs beside its bytes. */
    private static final int OVERHEAD_BYTES = 512;

    final RpcRequest request;
    final boolean isUrgent;
    final long bytes;
    final long cameAt = front.nanoTime();
    private final Consumer<RpcRequest> handler;

    /** How long it lay in the replica's queue. Written there, and read here after its answer. */
    long turnNanos;

    Call(RpcRequest request, boolean isUrgent, Consumer<RpcRequest> handler) {
      this.request = request;
      this.isUrgent = isUrgent;
      this.handler = handler;
      bytes = (long) OVERHEAD_BYTES + request.body().length;
    }

    boolean isOlderThan(Duration age) {
      return front.nanoTime() - cameAt > age.toNanos();
    }

    void enter() {
      inside.add(this);
      waitingBytes -= bytes;
      insideBytes += bytes;
      bulkInsideBytes += isUrgent ? 0 : bytes;
      long enteredAt = front.nanoTime();
      replica.dispatch(
          () -> {
            turnNanos = replica.nanoTime() - enteredAt;
            handler.accept(this);
          });
    }

    @Override
    public String caller() {
      return request.caller();
    }

    @Override
    public Role callerRole() {
      return request.callerRole();
    }

    @Override
    public byte[] body() {
      return request.body();
    }

    @Override
    public void reply(byte[] body) {
      leave(() -> request.reply(body));
    }

    @Override
    public void decline(String why) {
      leave(() -> request.decline(why));
    }

    private void leave(Runnable answer) {
      front.execute(
          () -> {
            answer.run();
            left(this);
          });
    }
  }
}
