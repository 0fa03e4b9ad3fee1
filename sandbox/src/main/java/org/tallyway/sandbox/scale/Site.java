package org.tallyway.sandbox.scale;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardClient;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.config.WatchTeam;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.cluster.ClusterException;
import org.tallyway.sandbox.cluster.LocalCluster;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.scale.preload.History;

/** The running sandbox cluster that a scenario works on, and the scenario's connections to it. */
public final class Site implements AutoCloseable {
  private static final int LOOPS = Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 6);

  private final Path directory;
  private final LocalCluster cluster;
  private final EventLoops loops = new EventLoops();
  private final List<HttpClient> clients = new ArrayList<>();
  private final List<BoardApi> boards = new ArrayList<>();
  private final Loop aside = loops.newLoop("scale-aside");
  private final HttpClient asideHttp;

  public Site(Path directory, LocalCluster cluster) {
    this.directory = directory;
    this.cluster = cluster;
    asideHttp = HttpClient.open(aside, HttpClient.Settings.forNodes(cluster::trust));
    for (int i = 0; i < LOOPS; i++) {
      Loop loop = loops.newLoop("scale-" + i);
      clients.add(HttpClient.open(loop, HttpClient.Settings.forNodes(cluster::trust)));
      boards.add(BoardClient.overHttp(trust(), loop, clients.getLast()));
    }
  }

  Path directory() {
    return directory;
  }

  LocalCluster cluster() {
    return cluster;
  }

  Trust trust() {
    return cluster.trust();
  }

  Genesis genesis() {
    return trust().genesis();
  }

  public History history() {
    return History.of(directory);
  }

  /** Those that the log was founded with. Each has the same {@link #history}. */
  public int preloadedLanes() {
    return genesis().lanes();
  }

  /** What the operator's nodes know, which in a sandbox is at hand. */
  NodeConfig operator() {
    return cluster.config(trust().nodes(Role.LOG).getFirst());
  }

  /** For the load. */
  HttpClient http() {
    return any(clients);
  }

  /** For the load. */
  BoardApi board() {
    return any(boards);
  }

  /** A loop that carries no load, so that what is timed on it does not wait for the scenario. */
  Loop aside() {
    return aside;
  }

  HttpClient asideHttp() {
    return asideHttp;
  }

  List<URI> urls(Role role) {
    return trust().nodes(role).stream().map(Node::url).toList();
  }

  /** Every node that serves proofs. */
  List<URI> archives() {
    return Stream.concat(urls(Role.WATCH).stream(), urls(Role.LOG).stream()).toList();
  }

  /** The nodes that serve one lane's proofs. */
  List<URI> archives(int lane) {
    return Stream.concat(
            WatchTeam.holders(lane, trust()).stream(), trust().group(Role.LOG, lane).stream())
        .map(Node::url)
        .toList();
  }

  /** The same, beginning with another one at each turn. */
  List<URI> archives(int lane, long turn) {
    List<URI> servers = new ArrayList<>(archives(lane));
    Collections.rotate(servers, (int) (turn % servers.size()));
    return servers;
  }

  LocalNode node(String name) {
    return cluster.nodes().stream()
        .filter(local -> local.node().name().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new ConfigException(
                    name, "it is no node of this machine", "See `tallyway status`."));
  }

  /** Drops the log's and the watches' own streams from the page cache, with GNU dd. */
  void evictArchives() throws IOException, InterruptedException {
    for (LocalNode local : cluster.nodes()) {
      if (local.node().role() == Role.LOG || local.node().role() == Role.WATCH) {
        for (Path file : FileTrees.walk(cluster.config(local.node()).dataDir())) {
          if (file.toString().endsWith(SegmentedFile.SUFFIX)) {
            run(List.of("dd", "if=" + file, "iflag=nocache", "count=0", "status=none"));
          }
        }
      }
    }
  }

  /** Runs another program, and fails unless it succeeds. */
  static void run(List<String> command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.waitFor() != 0) {
      throw new ClusterException(
          command.getFirst() + " failed: " + output.strip(), "Put that right, and try again.");
    }
  }

  static <T> T any(List<T> choices) {
    return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
  }

  @Override
  public void close() {
    loops.close();
  }
}
