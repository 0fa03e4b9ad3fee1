package org.tallyway.runtime;

import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.SameRelease;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.TlsRpc;
import org.tallyway.runtime.store.BackupSnapshot;

/**
 * Keeps a log or ledger node from touching the data of a release that it cannot run beside, until
 * most of its group runs this release. Until then the older one can take the node back
 * (journal/upgrade-gate.md).
 */
public final class UpgradeGate {
  /** Every release has kept a replica's log here. */
  private static final String REPLICA_LOG = "raft";

  private static final RpcMethod HELLO = RpcMethod.of("upgrade.hello", Role.LOG, Role.LEDGER);
  private static final Duration PERIOD = Duration.ofMillis(25);

  /** A member that is silent for this long may have gone back to the older release. */
  private static final Duration MEMORY = Duration.ofSeconds(2);

  private static final String WAITING =
      "It has an older release's data, and leaves it alone until most of its group runs this release. "
          + "Finish the upgrade, or restart this node on the older release.";

  private final NodeContext context;
  private final Loop loop;
  private final Rpc calls;
  private final Map<String, RpcPeer> peers = new HashMap<>();
  private final Map<String, Long> heardAtNanos = new ConcurrentHashMap<>();
  private final CompletableFuture<Boolean> open = new CompletableFuture<>();

  /** It greets on that loop, which outlives the context. */
  private UpgradeGate(NodeContext context, Loop loop) {
    this.context = context;
    this.loop = loop;
    calls = new TlsRpc(context.config().role(), loop, null, context::trust, context.credentials());
  }

  /**
   * Blocks until the node may open its data. Meanwhile it holds the node's ports.
   *
   * @return ends its greetings. Run it once the node serves, since a member that comes while this
   *     one loads its data cannot hear it otherwise.
   */
  static Runnable pass(NodeConfig config) {
    Path mark = Rollout.kept(config.dataDir(), SameRelease.PREVIOUS);
    if (!config.role().replicated() || !config.role().isUpgradedTogether() || Files.exists(mark)) {
      return () -> {};
    }
    var loops = new EventLoops();
    if (Files.exists(config.dataDir().resolve(REPLICA_LOG)) && config.members().size() > 1) {
      System.getLogger(UpgradeGate.class.getName()).log(Level.INFO, WAITING);
      try (var context = new NodeContext(config)) {
        new UpgradeGate(context, loops.newLoop("upgrade-greetings")).awaitMajority();
      }
    }
    PrivateFiles.write(mark, "");
    return loops::close;
  }

  /** Whether a node with this health has yet to take up the release that it runs. */
  public static boolean holds(Health health) {
    return health.detail().startsWith(WAITING);
  }

  private void awaitMajority() {
    context.expectOlderPeers();
    context.serveHttp(Token.ADMIN, this::health, routes -> routes.unavailable(WAITING));
    context.rpc().serve(HELLO, context.loop(), hello -> hear(hello.caller()));
    // Or `backup` would wait minutes for an answer.
    BackupSnapshot.serve(
        context.config().dataDir(),
        context.loop(),
        Runnable::run,
        _ -> CompletableFuture.completedFuture(false));
    loop.execute(() -> loop.every(PERIOD, this::greet));
    open.join();
  }

  private Health health() {
    return new Health(
        false,
        false,
        "%s It does not hear %s. Drop any that you have removed from its trust file."
            .formatted(WAITING, String.join(", ", unheard())));
  }

  /** Nodes of these roles connect only within one release, so a connection is proof enough. */
  private void greet() {
    List<String> others = others();
    for (String name : others) {
      RpcPeer peer = peers.computeIfAbsent(name, _ -> calls.connect(name, loop));
      peer.send(HELLO, new byte[0]);
      if (peer.connected()) {
        hear(name);
      }
    }
    if (2 * unheard().size() < others.size() + 1) {
      open.complete(true);
    }
  }

  private void hear(String name) {
    heardAtNanos.put(name, loop.nanoTime());
  }

  private List<String> unheard() {
    long since = loop.nanoTime() - MEMORY.toNanos();
    return others().stream()
        .filter(name -> heardAtNanos.getOrDefault(name, since) - since <= 0)
        .toList();
  }

  private List<String> others() {
    NodeConfig config = context.config();
    return context.trust().group(config.role(), config.group()).stream()
        .map(Node::name)
        .filter(name -> !name.equals(config.name()))
        .toList();
  }
}
