package org.tallyway.cli.deploy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import org.tallyway.board.BoardNode;
import org.tallyway.board.follow.AmendmentFollower;
import org.tallyway.gateway.GatewayNode;
import org.tallyway.ledger.LedgerNode;
import org.tallyway.log.node.LogNode;
import org.tallyway.migrate.RaftBoard;
import org.tallyway.replication.world.Disk;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.RunningNode;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.store.RocksKeyValue;
import org.tallyway.sandbox.bank.BankNode;
import org.tallyway.watch.node.WatchNode;

/** The one place that knows every role's program. */
public final class Roles {
  private Roles() {}

  public static RunningNode start(NodeContext context) {
    if (context.config().role() != Role.GATEWAY) {
      context.newWorker("store-library").execute(Roles::loadStore);
    }
    if (context.config().role() == Role.WATCH || context.config().role() == Role.BANK) {
      lockData(context);
    }
    AmendmentFollower.keepInformed(context);
    return switch (context.config().role()) {
      case BOARD ->
          RaftBoard.isIn(context.config().dataDir())
              ? RaftBoard.start(context)
              : BoardNode.start(context);

      case LOG -> LogNode.start(context);

      case LEDGER -> LedgerNode.start(context);

      case GATEWAY -> GatewayNode.start(context);

      case WATCH -> WatchNode.start(context);

      case BANK -> BankNode.start(context);
    };
  }

  /** A replica locks its own data, and a gateway has none. A backup goes by this lock. */
  private static void lockData(NodeContext context) {
    Path dataDir = context.config().dataDir();
    PrivateFiles.createDirectory(dataDir);
    try {
      context.onClose(Disk.REAL.lock(dataDir));
    } catch (IOException e) {
      throw new UncheckedIOException("could not lock " + dataDir, e);
    }
  }

  /** Unpacking RocksDB takes about as long as reading the replication log, which comes first. */
  private static void loadStore() {
    try {
      MethodHandles.lookup().ensureInitialized(RocksKeyValue.class);
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException(impossible);
    }
  }
}
