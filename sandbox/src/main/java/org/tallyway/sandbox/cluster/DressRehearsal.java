package org.tallyway.sandbox.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.EventLoops;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.ceremony.Seat;
import org.tallyway.runtime.ceremony.Terms;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Limit;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeSettings;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.bench.Bench;

/**
 * Brings a starting cluster up to speed. Until Java has compiled the payment path, 6,000 payments a
 * second queue for seconds. So each process also runs its twin in a scratch deployment, with other
 * keys, ports and files, and that one is loaded and thrown away. The real one sees nothing of it.
 */
public final class DressRehearsal {
  /** With fewer, the compilers would not finish in the time allowed. */
  private static final int LEAST_PROCESSORS = 8;

  /** The twins' ports lie this far above the real ones, in the gaps that a small cluster leaves. */
  private static final int PORT_SHIFT = 40;

  private static final int MOST_NODES = 40;

  /** From the first node's start, so that {@code up} ends within 20 s. */
  private static final Duration TIME_ALLOWED = Duration.ofSeconds(16);

  private static final long FOLLOWER_TIMEOUT_MILLIS = 1200;

  private static final Duration STOP_PATIENCE = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(20);

  private final LocalCluster real;
  private final LocalCluster twins;
  private final Path directory;
  private final long deadlineNanos = System.nanoTime() + TIME_ALLOWED.toNanos();

  private DressRehearsal(LocalCluster real, LocalCluster twins, Path directory) {
    this.real = real;
    this.twins = twins;
    this.directory = directory;
  }

  /** Gives each node its twin, if the whole cluster is about to start and there is room. */
  public static Optional<DressRehearsal> prepare(LocalCluster real, Path deployment, Path launcher)
      throws IOException {
    if (Runtime.getRuntime().availableProcessors() < LEAST_PROCESSORS
        || real.nodes().size() > MOST_NODES
        || real.nodes().stream()
            .anyMatch(local -> local.running() || !local.node().httpAddress().loopback())) {
      return Optional.empty();
    }
    Shape shape = Shape.of(real.trust());
    Optional<Shape> shifted =
        shape.shifted(PORT_SHIFT).filter(other -> Ports.allFree(other.seats(Hosts.LOOPBACK)));
    if (shifted.isEmpty()
        || !real.trust().nodes().stream()
            .map(Seat::of)
            .collect(Collectors.toSet())
            .equals(Set.copyOf(shape.seats(Hosts.LOOPBACK)))) {
      return Optional.empty();
    }
    Path directory = deployment.resolve("rehearsal");
    FileTrees.delete(directory);
    LocalCluster.create(directory, shifted.get(), Hosts.LOOPBACK, Terms.standard(Timing.DEFAULT));
    var twins = new LocalCluster(directory, launcher, false, null);
    real.nodes().forEach(local -> local.startWithTwinIn(directory));
    return Optional.of(new DressRehearsal(real, twins, directory));
  }

  /** Loads the twins for what time is left, then ends them. Call it once the nodes have started. */
  public void run() throws IOException, InterruptedException {
    try (var loops = new EventLoops()) {
      Loop loop = loops.newLoop("rehearsal");
      HttpClient http = HttpClient.open(loop, HttpClient.Settings.DEFAULT);
      favourTheRealLeaders(http);
      for (LocalNode local : real.nodes()) {
        local.startTwin();
      }
      while (timeLeft().isPositive()
          && !Readiness.ask(http, twins.trust().nodes()).stream().allMatch(Readiness::ready)) {
        Thread.sleep(POLL);
      }
      Bench.exercise(
          Endpoints.of(twins.trust(), twins.token(Token.LOG), twins.token(Token.GATEWAY)),
          loops,
          timeLeft());
    }
    for (LocalNode local : real.nodes()) {
      local.endTwin();
    }
    long began = System.nanoTime();
    while (twins.nodes().stream().anyMatch(LocalNode::running)) {
      if (System.nanoTime() - began > STOP_PATIENCE.toNanos()) {
        // Deleting files under a twin would halt its process. The next rehearsal deletes them.
        return;
      }
      Thread.sleep(POLL);
    }
    FileTrees.delete(directory);
  }

  /** A leader runs other code than a follower, so the same processes should lead both clusters. */
  private void favourTheRealLeaders(HttpClient http) {
    List<String> leaders =
        Readiness.ask(http, real.trust().nodes()).stream()
            .filter(report -> report.health().leader())
            .map(report -> report.node().name())
            .toList();
    for (LocalNode twin : twins.nodes()) {
      Node node = twin.node();
      if ((node.role() == Role.LOG || node.role() == Role.LEDGER)
          && !leaders.contains(node.name())) {
        Path file = twin.files().settings(node.name());
        NodeSettings settings =
            JsonFiles.read(file, NodeSettings.class, "Run `tallyway up` again.");
        PrivateFiles.write(
            file,
            JsonFiles.text(
                settings.withOnlyLimit(Limit.ELECTION_TIMEOUT_MS, FOLLOWER_TIMEOUT_MILLIS)));
      }
    }
  }

  private Duration timeLeft() {
    return Duration.ofNanos(deadlineNanos - System.nanoTime());
  }
}
