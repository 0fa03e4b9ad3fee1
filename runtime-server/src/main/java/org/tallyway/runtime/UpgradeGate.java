package org.tallyway.runtime;

import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcResult;

/**
 * Keeps a log or ledger node from touching an older release's data until most of its group runs
 * this release. Until then the older one can take the node back (journal/upgrade-gate.md).
 */
public final class UpgradeGate {
  /** In a data directory that this release has taken over. */
  private static final String MARK = "peer-version-" + SameRelease.PEER_VERSION;

  /** Every release has kept a replica's log here. */
  private static final String REPLICA_LOG = "raft";

  private static final RpcMethod HELLO = RpcMethod.of("upgrade.hello", Role.LOG, Role.LEDGER);
  private static final Duration PERIOD = Duration.ofMillis(25);

  /**
   * How long a majority stays for the others. One that comes after it has gone hears nobody until
   * they have loaded their data, and the group would then wait for two starts in a row.
   */
  private static final Duration GRACE = Duration.ofSeconds(10);

  private static final String WAITING =
      "It has an older release's data, and leaves it alone until most of its group runs this release. "
          + "Finish the upgrade, or restart this node on the older release.";

  private final NodeContext context;
  private final Map<String, RpcPeer> peers = new HashMap<>();
  private final Set<String> upgraded = new HashSet<>();
  private final CompletableFuture<Boolean> open = new CompletableFuture<>();
  private boolean leaving;

  private UpgradeGate(NodeContext context) {
    this.context = context;
    upgraded.add(context.config().name());
  }

  /** Blocks until the node may open its data. Meanwhile it holds the node's ports. */
  static void pass(NodeConfig config) {
    Path mark = config.dataDir().resolve(MARK);
    if (!config.role().replicated() || !config.role().isUpgradedTogether() || Files.exists(mark)) {
      return;
    }
    if (Files.exists(config.dataDir().resolve(REPLICA_LOG)) && config.members().size() > 1) {
      System.getLogger(UpgradeGate.class.getName()).log(Level.INFO, WAITING);
      try (var context = new NodeContext(config)) {
        new UpgradeGate(context).awaitMajority();
      }
    }
    PrivateFiles.write(mark, "");
  }

  /** Whether a node with this health has yet to take up the release that it runs. */
  public static boolean holds(Health health) {
    return health.detail().equals(WAITING);
  }

  private void awaitMajority() {
    context.serveHttp(
        Token.ADMIN,
        () -> new Health(false, false, WAITING),
        routes -> routes.unavailable(WAITING));
    context
        .rpc()
        .serve(
            HELLO,
            context.loop(),
            hello -> {
              upgraded.add(hello.caller());
              hello.reply(new byte[0]);
            });
    context.loop().execute(() -> context.loop().every(PERIOD, this::greet));
    open.join();
  }

  /** Nodes of these roles connect only within one release, so a connection is proof enough. */
  private void greet() {
    NodeConfig config = context.config();
    List<String> group =
        context.trust().group(config.role(), config.group()).stream().map(Node::name).toList();
    for (String name : group) {
      if (!name.equals(config.name())) {
        RpcPeer peer =
            peers.computeIfAbsent(name, _ -> context.rpc().connect(name, context.loop()));
        peer.call(
            HELLO,
            new byte[0],
            GRACE,
            result -> {
              if (result instanceof RpcResult.Reply) {
                upgraded.add(name);
              }
            });
        if (peer.connected()) {
          upgraded.add(name);
        }
      }
    }
    long heard = group.stream().filter(upgraded::contains).count();
    if (heard == group.size()) {
      open.complete(true);
    } else if (heard > group.size() / 2 && !leaving) {
      leaving = true;
      context.loop().schedule(GRACE, () -> open.complete(true));
    }
  }
}
