package org.tallyway.migrate;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.tallyway.board.assembly.Holdout;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Level;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.Replica;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Tells the board's Raft leader when it may move to {@link Level#NEWEST}. Every member makes one,
 * since it also answers the leader's question. Used on the replica's loop.
 */
final class LevelPoll {
  /** How long a round of questions lasts. Its answers count for no longer. */
  private static final Duration ROUND = Duration.ofSeconds(2);

  private static final Wire OWN_LEVEL = out -> out.number(Level.NEWEST);

  private final String self;
  private final Replica<?> replica;
  private final Rpc rpc;
  private final Loop loop;
  private final RpcMethod method;
  private final Holdout holdout;
  private Set<String> upgraded = Set.of();
  private long roundEndsNanos;

  LevelPoll(String self, Replica<?> replica, Rpc rpc, Loop loop) {
    this.self = self;
    this.replica = replica;
    this.rpc = rpc;
    this.loop = loop;
    holdout = new Holdout(loop::nanoTime);
    method = RpcMethod.of("group.level", Role.BOARD);
    roundEndsNanos = loop.nanoTime();
    rpc.serve(method, loop, request -> request.reply(OWN_LEVEL.toBytes()));
  }

  /**
   * Whether the leader should now propose the command that raises its group's level. It never
   * waits, but asks the members in the background, so call it at least once a second.
   *
   * @param level the level in the group's replicated state
   */
  boolean isDue(int level) {
    return level < Level.NEWEST && allUpgraded();
  }

  private boolean allUpgraded() {
    List<String> members = replica.members();
    if (loop.nanoTime() - roundEndsNanos >= 0) {
      roundEndsNanos = loop.nanoTime() + ROUND.toNanos();
      upgraded = new HashSet<>(Set.of(self));
      members.stream().filter(node -> !node.equals(self)).forEach(node -> ask(node, upgraded));
    }
    if (members.isEmpty()) {
      return false;
    }
    long lagging = members.stream().filter(node -> !upgraded.contains(node)).count();
    holdout.see(lagging);
    return lagging <= holdout.mayLeaveBehind();
  }

  private void ask(String node, Set<String> round) {
    RpcPeer peer = rpc.connect(node, loop);
    peer.call(
        method,
        OWN_LEVEL.toBytes(),
        ROUND,
        result -> {
          peer.close();
          if (result instanceof RpcResult.Reply(byte[] body) && knowsNewest(body)) {
            round.add(node);
          }
        });
  }

  private static boolean knowsNewest(byte[] reply) {
    try {
      return Decoder.parse(reply, Decoder::number) >= Level.NEWEST;
    } catch (InvalidException garbled) {
      return false;
    }
  }
}
