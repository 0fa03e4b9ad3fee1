package org.tallyway.ledger;

import java.util.Set;
import java.util.stream.Collectors;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.replication.Replications;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.RunningNode;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.store.RocksKeyValue;

/** Runs one replica of one shard as a process. */
public final class LedgerNode {
  private LedgerNode() {}

  public static RunningNode start(NodeContext context) {
    NodeConfig config = context.config();
    Set<PublicKey> pinnedKeys = config.pinnedWatches();
    Set<String> pinned =
        config.trust().nodes(Role.WATCH).stream()
            .filter(watch -> pinnedKeys.contains(watch.publicKey()))
            .map(Node::name)
            .collect(Collectors.toSet());
    var ledger =
        new Ledger(
            new Ledger.Shard(config.group(), config.trust().shards()),
            new Ledger.World(
                context.loop(),
                context.rpc(),
                Replications.forNode(context, context.loop()),
                RocksKeyValue::open,
                context.newWorker("ledger-store"),
                pinned::contains,
                context.metrics()));
    context.serveHttp(Token.ADMIN, ledger::health, _ -> {});
    return ledger::close;
  }
}
