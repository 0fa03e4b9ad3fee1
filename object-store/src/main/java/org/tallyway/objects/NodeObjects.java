package org.tallyway.objects;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.NodeContext;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Limit;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.ObjectStoreSettings;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.metrics.FreeDisk;
import org.tallyway.runtime.store.ObjectStore;

/** Gives a log node or a watch its {@link StoredObjects}, on its real disk, threads and sockets. */
public final class NodeObjects {
  private static final int WORKERS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8);
  private static final int LENDERS = 2;

  private NodeObjects() {}

  /** Call it before the node serves HTTP. */
  public static StoredObjects open(NodeContext node) {
    NodeConfig config = node.config();
    Loop loop = node.newLoop("objects");
    Map<StoreUrl, ObjectStore> clients = new ConcurrentHashMap<>();
    // Twice the reserve, so that fetching old history never stops a lane from taking decisions.
    long keptFree = config.limit(Limit.DISK_RESERVE_BYTES, FreeDisk.USUAL_RESERVE_BYTES);
    long checkKib =
        config.limit(
            Limit.STORE_CHECK_KIB_PER_S, StoredObjects.USUAL_STORE_CHECK_BYTES_PER_SECOND >> 10);
    var objects =
        new StoredObjects(
            new StoredObjects.World(
                config.name(),
                config.role(),
                LocalFolder.open(config.dataDir().resolve(LocalFolder.NAME)),
                loop,
                node.newWorkers("objects-work", WORKERS),
                url -> clients.computeIfAbsent(url, S3Store::new),
                Optional.of(HttpPeer.allOf(config.self(), node::trust, node.httpClient(loop))),
                bytes -> (node.freeDisk().bytes() - bytes) / 2 > keptFree,
                checkKib << 10,
                node.metrics()));
    if (config.role() == Role.LOG) {
      objects.leaveStoresUntil(StartRush.end(loop));
    }
    Executor lenders = node.newWorkers("objects-lend", LENDERS);
    node.addRoutes(routes -> ObjectRoute.addTo(routes, objects, lenders, LENDERS));
    node.reportConcerns(objects::concerns);
    node.reportIncompleteWhile(objects::mayDependOnPeers);
    ownPlan(config).ifPresent(objects::follow);
    return objects;
  }

  /** Empty for a log node, which follows its lane's. */
  private static Optional<StorePlan> ownPlan(NodeConfig config) {
    ObjectStoreSettings given = config.settings().objectStores();
    if (given == null) {
      return config.role() == Role.LOG ? Optional.empty() : Optional.of(StorePlan.NONE);
    }
    try {
      require(config.role() != Role.LOG, "The log's stores are set with `tallyway stores set`.");
      return Optional.of(
          new StorePlan(
              0,
              parse(given.stores()),
              given.dropLocalCopies(),
              parse(Objects.requireNonNullElse(given.former(), List.of()))));
    } catch (InvalidException refused) {
      throw new ConfigException(
          config.files().settings(config.name()) + ": object_stores",
          "it cannot be used",
          String.valueOf(refused.getMessage()));
    }
  }

  private static List<StoreUrl> parse(List<String> urls) {
    return urls.stream().map(StoreUrl::parse).toList();
  }
}
