package org.tallyway.board;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.tallyway.board.assembly.Assembly;
import org.tallyway.board.assembly.Ordering;
import org.tallyway.board.assembly.chain.Storage;
import org.tallyway.board.http.BoardRoutes;
import org.tallyway.board.http.EndorsementRoute;
import org.tallyway.replication.AdminRoutes;
import org.tallyway.replication.world.Disk;
import org.tallyway.replication.world.Tuning;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.RunningNode;
import org.tallyway.runtime.config.Limit;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/** Runs a {@link BoardCore} on real disks, sockets and threads. */
public final class BoardNode {
  /** Twice what the kept blocks may take. */
  private static final long SPARED_BYTES = 1L << 30;

  /** The state in RocksDB. */
  public static final Storage ON_DISK =
      new Storage() {
        @Override
        public KeyValue open(Path directory) {
          return RocksKeyValue.open(directory.resolve("board"));
        }

        @Override
        public void export(KeyValue store, Path directory) {
          store.checkpoint(directory.resolve("board"));
        }

        @Override
        public Directory files(Path directory) {
          return new DiskDirectory(directory);
        }

        @Override
        public Disk disk() {
          return Disk.REAL;
        }

        @Override
        public boolean hasRoomIn(Path directory) {
          return directory.toFile().getUsableSpace() > SPARED_BYTES;
        }
      };

  private BoardNode() {}

  public static RunningNode start(NodeContext context) {
    return start(context, context.rpc());
  }

  /** With a peer transport of the caller's own. */
  public static RunningNode start(NodeContext context, Rpc rpc) {
    return start(context, rpc, Assembly::open);
  }

  /** With an ordering of the caller's own, too. */
  public static RunningNode start(NodeContext context, Rpc rpc, Ordering.Factory ordering) {
    NodeConfig config = context.config();
    Loop loop = context.loop();
    // Public connections get a loop of their own, so that a flood cannot delay a block.
    Loop publicLoop = context.newLoop("public");
    var world =
        new BoardCore.World(
            context::trust,
            config.nodeKey(),
            loop,
            publicLoop,
            new SecureRandom(),
            ordering,
            rpc,
            config.dataDir(),
            ON_DISK,
            context::newWorker,
            context.metrics(),
            config.limit(Limit.WAITING_DEMAND_BYTES, Runtime.getRuntime().maxMemory() / 8),
            Duration.ofMillis(
                config.limit(
                    Limit.ELECTION_TIMEOUT_MS, Tuning.DEFAULT.electionTimeout().toMillis())));
    BoardCore core = CompletableFuture.supplyAsync(() -> new BoardCore(world), loop).join();
    context.addRoutes(
        routes -> new AdminRoutes(core.replica()::administration).addTo(routes.on(loop)));
    context.addRoutes(
        new EndorsementRoute(core.service().desk(), context::trust, world.key())::addTo);
    context.serveHttp(
        Token.ADMIN,
        core::health,
        new BoardRoutes(core.service(), world.genesis())::addTo,
        List.of(publicLoop));
    return core::close;
  }
}
