package org.tallyway.migrate;

import java.nio.file.Files;
import java.nio.file.Path;
import org.tallyway.board.BoardNode;
import org.tallyway.replication.Replications;
import org.tallyway.replication.engine.RaftReplication;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.RunningNode;

/** Starts a board node whose disk has a Raft log, as release 0.1.0 left it. */
public final class RaftBoard {
  private RaftBoard() {}

  public static boolean isIn(Path dataDir) {
    return Files.exists(logIn(dataDir));
  }

  public static RunningNode start(NodeContext context) {
    RaftReplication raft = Replications.withoutRoutes(context, context.loop());
    return BoardNode.start(
        context, context.rpc(), (world, member) -> new OrderingSwitch(world, member, raft));
  }

  static Path logIn(Path dataDir) {
    return dataDir.resolve("raft");
  }
}
