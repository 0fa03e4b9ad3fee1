package org.tallyway.replication;

import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.tallyway.replication.engine.RaftReplication;
import org.tallyway.replication.world.Disk;
import org.tallyway.replication.world.Seat;
import org.tallyway.replication.world.Tuning;
import org.tallyway.replication.world.World;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.RosterRegister;
import org.tallyway.runtime.config.Limit;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.store.BackupSnapshot;

/** Puts the Raft engine into a real node. */
public final class Replications {
  private static final int MIB = 1 << 20;

  private Replications() {}

  /**
   * The seat of a log or ledger node, whose replica will run on {@code loop}. Call it before the
   * node opens its HTTP port, since it adds the operator's routes.
   */
  public static Replication forNode(NodeContext context, Loop loop) {
    return checkingCopies(context, loop, CopyCheck.STORES, RosterRegister.inMemory());
  }

  /** The same, for a machine that has other files than RocksDB's. */
  public static Replication checkingCopies(
      NodeContext context, Loop loop, CopyCheck check, RosterRegister register) {
    RaftReplication replication = seat(context, loop, check, register);
    context.reportVoters(replication::voters);
    context.reportStanding(replication::standing);
    BackupSnapshot.serve(
        context.config().dataDir(),
        loop,
        context.newWorker("backup"),
        target ->
            context.isIncomplete()
                ? CompletableFuture.completedFuture(false)
                : replication.snapshot(target));
    context.addRoutes(
        routes ->
            new AdminRoutes(() -> replication.admin().map(Administration.class::cast))
                .addTo(routes.on(loop)));
    return replication;
  }

  /** For a group that will leave Raft, and so serves the operator's routes itself. */
  public static RaftReplication withoutRoutes(NodeContext context, Loop loop) {
    return seat(context, loop, CopyCheck.STORES, RosterRegister.inMemory());
  }

  private static RaftReplication seat(
      NodeContext context, Loop loop, CopyCheck check, RosterRegister register) {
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
            // A shard's one loop is its limit, and a lane's is not (journal/the-calm.md).
            config.role() == Role.LEDGER ? context.newLoop("raft-send") : loop,
            context.newLoop("raft-copy"),
            context.newWorker("raft-sync"),
            context.newWorker("raft-files"),
            context.newWorker("raft-mover"),
            context.rpc(),
            Disk.REAL,
            new SecureRandom(),
            context.metrics(),
            tuning(config));
    var replication = new RaftReplication(seat, world, check, register);
    context.reportConcerns(replication::concerns);
    return replication;
  }

  private static Tuning tuning(NodeConfig config) {
    Tuning usual = Tuning.DEFAULT;
    return new Tuning(
        Duration.ofMillis(
            config.limit(Limit.ELECTION_TIMEOUT_MS, usual.electionTimeout().toMillis())),
        usual.segmentBytes(),
        config.role() == Role.BOARD ? 1 : usual.spareSegments(),
        usual.cachedBytes(),
        MIB * config.limit(Limit.RAFT_RETAINED_MIB, usual.retainedBytes() / MIB),
        usual.persistBytes(),
        usual.persistInterval(),
        MIB * config.limit(Limit.RAFT_COPY_MIB_PER_S, usual.copyBytesPerSecond() / MIB));
  }
}
