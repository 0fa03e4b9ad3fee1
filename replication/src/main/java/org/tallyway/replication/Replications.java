package org.tallyway.replication;

import java.security.SecureRandom;
import java.time.Duration;
import org.tallyway.replication.engine.RaftReplication;
import org.tallyway.replication.world.Disk;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.Tuning;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;

/** Puts the Raft engine into a real node. */
public final class Replications {
  private static final int MIB = 1 << 20;

  private Replications() {}

  /**
   * The seat of a board, log or ledger node, whose replica will run on {@code loop}. Call it before
   * the node opens its HTTP port, since it adds the operator's routes.
   */
  public static Replication forNode(NodeContext context, Loop loop) {
    NodeConfig config = context.config();
    var seat =
        new Seat(
            config.name(),
            config.role(),
            () ->
                context.trust().group(config.role(), config.group()).stream()
                    .map(Node::name)
                    .toList(),
            config.dataDir());
    var world =
        new World(
            loop,
            context.newLoop("raft-copy"),
            context.newWorker("raft-sync"),
            context.newWorker("raft-files"),
            context.newWorker("raft-mover"),
            context.rpc(),
            Disk.REAL,
            new SecureRandom(),
            context.metrics(),
            tuning(config));
    var replication = new RaftReplication(seat, world);
    context.addRoutes(routes -> new AdminRoutes(replication::admin).addTo(routes.on(loop)));
    return replication;
  }

  private static Tuning tuning(NodeConfig config) {
    Tuning usual = Tuning.DEFAULT;
    return new Tuning(
        Duration.ofMillis(
            limit(config, "election_timeout_ms", usual.electionTimeout().toMillis(), 60)),
        usual.segmentBytes(),
        usual.cachedBytes(),
        MIB * limit(config, "raft_retained_mib", usual.retainedBytes() / MIB, 0),
        usual.persistBytes(),
        usual.persistInterval(),
        MIB * limit(config, "raft_copy_mib_per_s", usual.copyBytesPerSecond() / MIB, 1));
  }

  private static long limit(NodeConfig config, String name, long usual, long least) {
    long value = config.limit(name, usual);
    if (value < least || value > Integer.MAX_VALUE) {
      throw new ConfigException(
          config.files().settings(config.name()) + ": limits." + name,
          "it must be from " + least + " to " + Integer.MAX_VALUE,
          "Correct it, or remove it to get " + usual + ".");
    }
    return value;
  }
}
