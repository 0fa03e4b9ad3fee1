package org.tallyway.sandbox.scale.preload;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.Archive;
import org.tallyway.archive.OfflineArchive;
import org.tallyway.board.BoardNode;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Terms;
import org.tallyway.log.store.LaneStore;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StorePlan;
import org.tallyway.objects.StoreUrl;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.replication.GroupMarker;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.NodeSettings;
import org.tallyway.runtime.config.ObjectStoreSettings;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.WatchTeam;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.sandbox.cluster.LocalCluster;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.watch.audit.LaneWatch;

/**
 * Builds one board state, and for each lane one archive and one id index, with the production code.
 * It hard-links them into each node of a deployment that has never run.
 */
public final class Preload {
  /** The usual rate would keep the test stores busy making objects. */
  private static final Map<String, Long> SLOW_CHECKS = Map.of("store_check_kib_per_s", 16L);

  /** The other cores are for the board and the counts, which each take one thread throughout. */
  private static final int WORKERS =
      Math.ceilDiv(Runtime.getRuntime().availableProcessors() * 7, 8);

  private final LocalCluster cluster;
  private final History history;
  private final boolean keepsObjects;
  private final List<String> storeHosts;
  private final Path tablesIn;
  private final Consumer<String> progress;
  private final NodeConfig operator;
  private final int lanes;

  /**
   * What was built.
   *
   * @param bytes on disk, once for all the nodes
   * @param objectBytes in objects, whether those were kept or not
   */
  public record Built(
      long leaves,
      long windows,
      long subjects,
      int objects,
      long objectBytes,
      long bytes,
      long seconds) {
    public String text() {
      return String.format(
          Locale.ROOT,
          "%,d decisions about %,d accounts in %,d windows: %,d MB in %,d objects, and %,d MB on disk, in %,d s.",
          leaves,
          subjects,
          windows,
          objectBytes / 1_000_000,
          objects,
          bytes / 1_000_000,
          seconds);
    }
  }

  /**
   * What to build.
   *
   * @param history of each lane
   * @param keepsObjects if not, the nodes are set to read them from a {@link SeededStore} on each
   *     of {@code storeHosts}
   * @param tablesIn the folder for tables that only the building needs
   */
  public record Plan(
      History history, boolean keepsObjects, List<String> storeHosts, Path tablesIn) {}

  public Preload(LocalCluster cluster, Plan plan, Consumer<String> progress) {
    this.cluster = cluster;
    history = plan.history();
    keepsObjects = plan.keepsObjects();
    storeHosts = plan.storeHosts();
    tablesIn = plan.tablesIn();
    this.progress = progress;
    operator = cluster.config(cluster.trust().nodes(Role.LOG).getFirst());
    lanes = cluster.trust().genesis().lanes();
  }

  /** Blocks until every node has its files. */
  public Built run(Path directory) throws IOException {
    requireNew(directory);
    requireRoom(directory);
    long began = System.nanoTime();
    Path scratch = directory.resolve("preload");
    FileTrees.delete(scratch);
    Path seeded = Files.createDirectories(directory.resolve(SeededLog.FOLDER));
    Accounts accounts = Accounts.of(operator);
    Genesis genesis = cluster.trust().genesis();
    List<Recipes> recipes = new ArrayList<>();
    try (Arena arena = Arena.ofShared();
        KeyValue boardFiles = BoardNode.ON_DISK.open(Files.createDirectories(scratch))) {
      var board = new OfflineBoard(boardFiles, genesis, operator.signingKeys().getFirst());
      var tags =
          new Tags(
              MappedFile.scratch(
                  tablesIn.resolve("tags"), (long) history.subjects() * Hash.BYTES, arena));
      AccountOrder order = AccountOrder.create(seeded, accounts, tags);
      var counts =
          new SeededCounts(history, tags, accounts.passbook(history.longServingAccount()).tag());
      for (int lane = 0; lane < lanes; lane++) {
        var log = new SeededLog(history, accounts, order, SeededIds.of(genesis, lane));
        recipes.add(buildLane(log, counts, board, scratch.resolve("lane-" + lane)));
      }
      board.blocks().save(directory);
      for (LocalNode local : cluster.nodes(Role.BOARD)) {
        BoardNode.ON_DISK.export(boardFiles, state(local));
      }
    }
    Recipes.save(recipes, seeded);
    List<Recipes.Recipe> objects = recipes.stream().flatMap(its -> its.objects().stream()).toList();
    var built =
        new Built(
            lanes * history.leaves(),
            lanes * history.windows(),
            history.subjectsWithEntries(),
            objects.size(),
            objects.stream().mapToLong(recipe -> recipe.id().size()).sum(),
            FileTrees.walk(scratch).stream().mapToLong(file -> file.toFile().length()).sum(),
            Duration.ofNanos(System.nanoTime() - began).toSeconds());
    FileTrees.delete(scratch);
    history.save(directory);
    return built;
  }

  /** Gives one lane's files to its nodes, and its windows to the board. */
  private Recipes buildLane(SeededLog log, SeededCounts counts, OfflineBoard board, Path scratch)
      throws IOException {
    Path archiveAt = Files.createDirectories(scratch.resolve(LaneStore.ARCHIVE));
    var made =
        new MadeObjects(LocalFolder.withoutSyncs(scratch.resolve(LocalFolder.NAME)), keepsObjects);
    var positions = Positions.of(history, log.window(0).getFirst());
    var windows = new WindowFiller(history, log, positions, made, board::confirm);
    try (var ids = new IdFiller(scratch, tablesIn, history, log.ids())) {
      try (var packed = new OfflineArchive(log.lane(), archiveAt);
          ExecutorService own = Executors.newCachedThreadPool();
          ExecutorService cores = Executors.newFixedThreadPool(WORKERS)) {
        var counted =
            CompletableFuture.runAsync(
                () -> counts.fill(packed, windows.packedDecisions(), positions), own);
        // The pool works in this order, so that the fingerprints are sorted while objects are made.
        windows.beginRoots(counts, cores);
        CompletableFuture<?> indexed = ids.fill(made, cores, own);
        windows.beginObjects(cores);
        windows.addPacked(packed, line -> progress.accept("Lane " + log.lane() + ": " + line));
        CompletableFuture.allOf(counted, indexed).join();
        packed.finish();
      }
      try (Archive archive =
          Archive.openOnDisk(log.lane(), archiveAt, Runnable::run)
              .keepHistoryIn(StoredObjects.localOnly(made.folder), Runnable::run)) {
        windows.addRecent(archive);
        board.mirrorInto(log.lane(), archive, partyKeys(), ids::note);
        install(log.lane(), archive, ids, made);
      }
    }
    return new Recipes(positions, made.recipes());
  }

  /** A mapped file that the disk cannot hold would end the program with no explanation. */
  private void requireRoom(Path directory) throws IOException {
    long tables = history.leaves() * Long.BYTES + (long) history.subjects() * Hash.BYTES;
    long needed =
        tables + lanes * (history.leaves() * (keepsObjects ? 232 : 12) + history.subjects() * 58L);
    if (!Files.getFileStore(tablesIn).equals(Files.getFileStore(directory))) {
      requireRoom(tablesIn, tables);
      needed -= tables;
    }
    requireRoom(directory, needed);
  }

  private static void requireRoom(Path directory, long needed) throws IOException {
    if (Files.getFileStore(directory).getUsableSpace() < needed) {
      throw new ConfigException(
          directory,
          "this history needs " + Math.ceilDiv(needed, 1_000_000_000) + " GB of disk",
          "Free some, or give smaller sizes.");
    }
  }

  private void requireNew(Path directory) throws IOException {
    if (cluster.trust().lanes() != lanes) {
      throw new ConfigException(directory, "lanes were added to it", "Found it with --lanes.");
    }
    for (LocalNode local : cluster.nodes()) {
      Path data = cluster.config(local.node()).dataDir();
      if (Files.exists(data)
          && !List.of(data, GroupMarker.in(data)).containsAll(FileTrees.walk(data))) {
        throw new ConfigException(
            directory, "its cluster already has a history", "Give a new directory with --dir.");
      }
    }
  }

  private List<SigningKey> partyKeys() {
    return cluster.trust().nodes(Role.BOARD).stream()
        .map(node -> cluster.config(node).nodeKey())
        .toList();
  }

  private void install(int lane, Archive archive, IdFiller ids, MadeObjects made)
      throws IOException {
    List<StoreUrl> stores =
        SeededStore.urls(storeHosts, cluster.trust(), Role.LOG).stream()
            .map(StoreUrl::parse)
            .toList();
    Terms terms =
        keepsObjects ? Terms.NONE : Terms.NONE.with(StorePlan.NONE.changedTo(stores, true));
    for (LocalNode local : cluster.nodes(Role.LOG)) {
      if (local.node().group() != lane) {
        continue;
      }
      byte[] marker =
          ids.export(
              state(local),
              LaneMachine.foundingMarker(history.windows(), archive.nextSlot(), terms));
      export(archive, marker, state(local).resolve(LaneStore.ARCHIVE));
      NodeConfig node = cluster.config(local.node());
      made.linkInto(node.dataDir(), Set.of(Recipes.Piece.values()));
      useTestStores(node, null);
    }
    var own =
        new ObjectStoreSettings(
            SeededStore.urls(storeHosts, cluster.trust(), Role.WATCH), true, null);
    for (LocalNode local : cluster.nodes(Role.WATCH)) {
      if (WatchTeam.holds(local.node(), lane, cluster.trust())) {
        NodeConfig node = cluster.config(local.node());
        export(
            archive,
            LaneWatch.foundingMarker(history.windows()),
            node.dataDir().resolve("lane-" + lane));
        made.linkInto(node.dataDir(), Set.of(Recipes.Piece.WINDOW));
        useTestStores(node, own);
      }
    }
  }

  private void useTestStores(NodeConfig node, @Nullable ObjectStoreSettings own) {
    if (keepsObjects) {
      return;
    }
    NodeSettings old = node.settings();
    var limits = new TreeMap<>(SLOW_CHECKS);
    limits.putAll(old.limits());
    PrivateFiles.publish(
        node.files().settings(node.name()),
        JsonFiles.text(
            new NodeSettings(
                old.version(),
                old.dataDir(),
                old.listen(),
                old.pinnedWatches(),
                old.banks(),
                limits,
                own)));
  }

  private static void export(Archive archive, byte[] marker, Path target) throws IOException {
    archive.export(marker, Files.createDirectories(target)).join();
  }

  private Path state(LocalNode local) throws IOException {
    return Files.createDirectories(
        new StateDirectories(cluster.config(local.node()).dataDir()).live());
  }
}
