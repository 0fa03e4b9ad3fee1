package org.tallyway.sandbox.scale.preload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.tallyway.archive.Archive;
import org.tallyway.board.BoardNode;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.window.Seal;
import org.tallyway.replication.GroupMarker;
import org.tallyway.replication.machine.StateDirectories;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.WatchTeam;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;
import org.tallyway.sandbox.cluster.LocalCluster;
import org.tallyway.sandbox.cluster.LocalNode;

/**
 * Builds one archive, one id index and one board state with the production code, and hard-links
 * them into each node of a one-lane deployment that has never run.
 */
public final class Preload {
  private static final int PROGRESS_LINES = 20;

  private final LocalCluster cluster;
  private final History history;
  private final Consumer<String> progress;
  private final NodeConfig operator;

  /**
   * What was built.
   *
   * @param bytes on disk, once for all the nodes
   */
  public record Built(
      long leaves, long windows, long subjects, long entries, long ids, long bytes, long seconds) {
    public String text() {
      return String.format(
          Locale.ROOT,
          "%,d leaves of %,d subjects in %,d windows, with %,d entries and %,d ids: %,d MB in %,d s."
              + "%nStart it with `tallyway up`.",
          leaves,
          subjects,
          windows,
          entries,
          ids,
          bytes / 1_000_000,
          seconds);
    }
  }

  public Preload(LocalCluster cluster, History history, Consumer<String> progress) {
    this.cluster = cluster;
    this.history = history;
    this.progress = progress;
    operator = cluster.config(cluster.trust().nodes(Role.LOG).getFirst());
  }

  /** Blocks until every node of this machine has its files. */
  public Built run(Path directory) throws IOException {
    requireNew(directory);
    long began = System.nanoTime();
    Path scratch = directory.resolve("preload");
    FileTrees.delete(scratch);
    Files.createDirectories(scratch.resolve(LaneStore.ARCHIVE));
    Built built;
    try (ExecutorService threads = Executors.newCachedThreadPool();
        KeyValue ids =
            RocksKeyValue.open(scratch.resolve(LaneStore.IDS), RocksKeyValue.Memory.LARGE);
        KeyValue board = BoardNode.ON_DISK.open(scratch);
        Archive archive = Archive.openOnDisk(0, scratch.resolve(LaneStore.ARCHIVE), threads)) {
      var indexed = CompletableFuture.runAsync(() -> IdFiller.fill(ids, history), threads);
      build(archive, board, threads);
      indexed.join();
      install(archive, ids, board);
      built =
          new Built(
              (long) history.used() * history.usedWindows(),
              archive.sealedWindows(),
              archive.subjects(),
              history.sampled(),
              history.ids(),
              FileTrees.walk(scratch).stream().mapToLong(file -> file.toFile().length()).sum(),
              Duration.ofNanos(System.nanoTime() - began).toSeconds());
    }
    FileTrees.delete(scratch);
    history.save(directory);
    return built;
  }

  private void requireNew(Path directory) throws IOException {
    if (cluster.trust().lanes() != 1) {
      throw new ConfigException(directory, "only one lane can be preloaded", "Give --lanes 1.");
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

  /**
   * The archive works on one used window, and the void ones after it, while the board does the
   * last.
   */
  private void build(Archive archive, KeyValue boardFiles, Executor threads) {
    var board =
        new OfflineBoard(boardFiles, cluster.trust().genesis(), operator.signingKeys().getFirst());
    archive.keepCountsFrom(history.windows());
    var filler = new WindowFiller(history, Accounts.of(operator), archive);
    CompletableFuture<Void> confirmed = CompletableFuture.completedFuture(null);
    for (int nth = 0; nth < history.usedWindows(); nth++) {
      filler.fill(nth);
      long end = nth + 1 < history.usedWindows() ? history.window(nth + 1) : history.windows();
      List<CompletableFuture<Seal>> seals = new ArrayList<>();
      while (archive.openWindow() < end) {
        seals.add(archive.closeWindow());
      }
      List<Seal> sealed = seals.stream().map(CompletableFuture::join).toList();
      confirmed.join();
      confirmed =
          CompletableFuture.runAsync(
              () ->
                  sealed.stream()
                      .gather(Gatherers.windowFixed(OfflineBoard.WINDOWS_PER_BLOCK))
                      .forEach(board::confirm),
              threads);
      if ((nth + 1) % Math.ceilDiv(history.usedWindows(), PROGRESS_LINES) == 0) {
        archive.persist(new byte[0]).join();
        progress.accept(100 * (nth + 1) / history.usedWindows() + "% of the leaves are written.");
      }
    }
    confirmed.join();
    board.mirrorInto(
        archive,
        cluster.trust().nodes(Role.BOARD).stream()
            .map(node -> cluster.config(node).nodeKey())
            .toList());
  }

  private void install(Archive archive, KeyValue ids, KeyValue board) throws IOException {
    for (LocalNode local : cluster.nodes(Role.BOARD)) {
      BoardNode.ON_DISK.export(board, state(local));
    }
    for (LocalNode local : cluster.nodes(Role.LOG)) {
      ids.checkpoint(state(local).resolve(LaneStore.IDS));
      export(
          archive,
          LaneMachine.foundingMarker(history.windows()),
          state(local).resolve(LaneStore.ARCHIVE));
    }
    for (LocalNode local : cluster.nodes(Role.WATCH)) {
      if (!WatchTeam.holds(local.node(), 0, cluster.trust())) {
        continue;
      }
      // With no findings saved, a watch compares every window's roots with the board's at start.
      export(archive, new byte[0], cluster.config(local.node()).dataDir().resolve("lane-0"));
    }
  }

  private static void export(Archive archive, byte[] marker, Path target) throws IOException {
    archive.export(marker, Files.createDirectories(target)).join();
  }

  private Path state(LocalNode local) throws IOException {
    return Files.createDirectories(
        new StateDirectories(cluster.config(local.node()).dataDir()).live());
  }
}
