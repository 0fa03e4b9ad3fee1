package org.tallyway.replication.engine;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;
import org.tallyway.replication.wire.Links;
import org.tallyway.replication.wire.Message;
import org.tallyway.replication.wire.MessageCodec;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;

/**
 * Keeps a replica whose loop is buried in work from being taken for a lost one, since a successor
 * would meet the same work on colder code. While the loop is late, a thread that no payout uses
 * says so to the peers that wait for it, over connections of its own. A frozen process or a cut
 * link stops this thread's word too.
 *
 * <p>A notice only puts off a time-out. It counts towards no commit, read or vote. See
 * journal/a-busy-leader-stays.md.
 */
final class BusyNotices {
  private static final int PERIOD_TICKS = 2;

  /** A loop that has not turned for this long is stuck, as on a dead disk, and is not excused. */
  private static final long LONGEST_NANOS = Duration.ofSeconds(2).toNanos();

  /** No group is ever in this term, so a notice for it only opens a connection. */
  private static final Message.Busy GREETING = new Message.Busy(-1);

  private record Beat(long at, int term, List<String> waiters) {}

  private final World world;
  private final Loop thread;
  private final RpcMethod method;
  private final LongConsumer starved;
  private final Duration period;
  private final Map<String, RpcPeer> peers = new TreeMap<>();
  private volatile Beat last;
  private Loop.Timer timer = () -> {};
  private long dueAt;

  /**
   * @param starved told, on the replica's loop, how late even this thread has just been
   */
  BusyNotices(Seat seat, World world, LongConsumer starved) {
    this.world = world;
    this.starved = starved;
    thread = world.bulkLoop();
    method = Links.methodOf(seat);
    period = world.tuning().tick().multipliedBy(PERIOD_TICKS);
    last = new Beat(0, 0, List.of());
  }

  void start() {
    thread.execute(
        () -> {
          dueAt = thread.nanoTime() + period.toNanos();
          timer = thread.every(period, this::look);
        });
  }

  /** Called by each tick, with the peers that would give up on this node if it fell silent. */
  void beat(int term, List<String> waiters) {
    last = new Beat(thread.nanoTime(), term, waiters);
  }

  void stop() {
    thread.execute(
        () -> {
          timer.cancel();
          peers.values().forEach(RpcPeer::close);
        });
  }

  private void look() {
    long now = thread.nanoTime();
    long ownDelay = now - dueAt;
    dueAt = now + period.toNanos();
    if (ownDelay >= world.tuning().tick().toNanos()) {
      world.loop().execute(() -> starved.accept(ownDelay));
    }
    Beat beat = last;
    boolean late = now - beat.at() >= period.toNanos() && now - beat.at() < LONGEST_NANOS;
    for (String node : beat.waiters()) {
      RpcPeer peer = peers.computeIfAbsent(node, this::open);
      if (late) {
        peer.send(method, MessageCodec.encode(new Message.Busy(beat.term())));
      }
    }
  }

  private RpcPeer open(String node) {
    RpcPeer peer = world.rpc().connect(node, thread);
    peer.send(method, MessageCodec.encode(GREETING));
    return peer;
  }
}
