package org.tallyway.board.assembly;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.tallyway.board.assembly.chain.AssemblyWorld;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Level;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;

/**
 * Learns which levels the other parties' code knows. Each node asks for itself, so that no leader
 * can raise the rules beyond a party that has not upgraded. On the loop.
 */
final class Upgrades {
  private static final RpcMethod METHOD = RpcMethod.of("board.levels", Role.BOARD);
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final int TICKS_PER_ROUND = 4;

  /** A minute, since a liar can make a rise look due to all but the leader. */
  private static final int TICKS_UNTIL_OVERDUE = 1200;

  /**
   * @param own the highest level that a node knows
   * @param common the highest that it has heard all to know, but for a {@link Holdout}
   */
  private record Levels(long own, long common) implements Wire {
    /** Every node that runs this protocol knows the second level. */
    static final Levels UNHEARD = new Levels(Level.SECOND, Level.SECOND);

    static Levels decode(Decoder in) {
      return new Levels(in.number(), in.number());
    }

    @Override
    public void encode(Encoder out) {
      out.number(own).number(common);
    }
  }

  private final Map<Integer, RpcPeer> peers;
  private final Map<Integer, Levels> heard = new HashMap<>();
  private final Holdout holdout;
  private int ticks;
  private int dueTicks;

  Upgrades(AssemblyWorld world, Map<Integer, RpcPeer> peers) {
    this.peers = peers;
    holdout = new Holdout(world.loop()::nanoTime);
    peers.keySet().forEach(party -> heard.put(party, Levels.UNHEARD));
    world.serve(METHOD, (_, request) -> request.reply(own().toBytes()));
  }

  void tick(int level) {
    dueTicks = allWouldBack(level + 1) ? dueTicks + 1 : 0;
    if (level < Level.NEWEST_OF_BOARD && ticks++ % TICKS_PER_ROUND == 0) {
      holdout.see(heard.values().stream().filter(its -> its.own() < Level.NEWEST_OF_BOARD).count());
      peers.forEach(
          (party, peer) ->
              peer.call(
                  METHOD,
                  own().toBytes(),
                  PATIENCE,
                  result ->
                      heard.put(
                          party,
                          AssemblyWorld.read(result, Levels::decode).orElse(Levels.UNHEARD))));
    }
  }

  void termBegan() {
    dueTicks = 0;
  }

  /** Whether this term's leader has long failed to raise the level. */
  boolean isOverdue() {
    return dueTicks > TICKS_UNTIL_OVERDUE;
  }

  /** Whether this node may back a block that raises the rules to a level. */
  boolean allKnow(int level) {
    return level <= own().common();
  }

  /** Whether every node but a holdout would back such a block. */
  boolean allWouldBack(int level) {
    return level <= Level.SECOND
        || (allKnow(level)
            && heard.values().stream().filter(its -> its.common() < level).count()
                <= holdout.mayLeaveBehind());
  }

  private Levels own() {
    long common =
        heard.values().stream()
            .mapToLong(its -> Math.max(Level.SECOND, its.own()))
            .sorted()
            .skip(holdout.mayLeaveBehind())
            .reduce(Level.NEWEST_OF_BOARD, Math::min);
    return new Levels(Level.NEWEST_OF_BOARD, common);
  }
}
