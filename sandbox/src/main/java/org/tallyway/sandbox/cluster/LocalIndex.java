package org.tallyway.sandbox.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.tallyway.ceremony.IndexSetup;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.IndexSettings;
import org.tallyway.runtime.config.NodeLock;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;

/** A sandbox deployment's index, which runs on the machine of its first log node. */
public record LocalIndex(Path deployment, Path launcher) {
  /** From the first port, beside the sandbox bank's. */
  private static final int PORT_OFFSET = 31;

  private static final Duration POLL = Duration.ofMillis(50);

  /** An index that has much to catch up on says so itself, and payments need not wait for it. */
  private static final Duration TO_CATCH_UP = Duration.ofSeconds(3);

  private static final Duration TO_STOP = Duration.ofSeconds(10);

  /**
   * Whether it starts unasked. Tests and measurements turn new ones off through their environment.
   */
  public boolean isUsual() {
    return Files.exists(files().index()) || !"false".equals(System.getenv("TALLYWAY_INDEX"));
  }

  /** Sets the index up if need be, and starts it unless it runs or belongs on another machine. */
  public Optional<Process> start(LocalCluster cluster) throws IOException {
    Address address =
        IndexSettings.readIfPresent(files())
            .map(IndexSettings::address)
            .orElseGet(
                () ->
                    new Address(
                        cluster.trust().nodes(Role.LOG).getFirst().httpAddress().host(),
                        Shape.of(cluster.trust()).port() + PORT_OFFSET));
    if (process().isPresent()
        || cluster.nodes().stream()
            .noneMatch(local -> local.node().httpAddress().host().equals(address.host()))) {
      return Optional.empty();
    }
    if (!Files.exists(files().index())) {
      IndexSetup.place(files(), address);
    }
    return Optional.of(LocalNode.launch(command(), deployment, logFile()));
  }

  /** Returns once the process serves, and is current or has had a moment to become so. */
  public void await(Process started, LocalCluster cluster, HttpClient http)
      throws InterruptedException {
    Request search =
        Request.get(
                cluster.trust().nodes(Role.LOG).getFirst().url(),
                "/v1/payouts?reference=none",
                TO_CATCH_UP)
            .withToken(cluster.token(Token.LOG));
    long began = System.nanoTime();
    while (!(http.send(search).join() instanceof HttpResult.Answered(Response answer)
            && answer.status() == 200)
        && System.nanoTime() - began < TO_CATCH_UP.toNanos()
        && started.isAlive()) {
      Thread.sleep(POLL);
    }
    if (!started.isAlive()) {
      throw new ClusterException(
          "the cluster pays, but its index stopped",
          "See " + logFile() + ", and run `tallyway up` again.");
    }
  }

  /** It reads again whatever a kill makes it lose. */
  void stop(boolean inOrder) throws InterruptedException {
    process().ifPresent(ProcessHandle::destroy);
    for (long began = System.nanoTime(); process().isPresent(); Thread.sleep(POLL)) {
      if (!inOrder || System.nanoTime() - began >= TO_STOP.toNanos()) {
        process().ifPresent(ProcessHandle::destroyForcibly);
      }
    }
  }

  Optional<ClusterFile.Index> describe() {
    return IndexSettings.readIfPresent(files())
        .map(
            settings ->
                new ClusterFile.Index(
                    settings.address().url(),
                    process().map(ProcessHandle::pid).orElse(null),
                    files().root().resolve(settings.dataDir()).toString(),
                    logFile().toString(),
                    command()));
  }

  private Optional<ProcessHandle> process() {
    return NodeLock.holder(files(), IndexSettings.NAME);
  }

  private PartyDirectory files() {
    return PartyDirectory.within(deployment, Rehearsal.OPERATOR);
  }

  private Path logFile() {
    return deployment.resolve("logs").resolve(IndexSettings.NAME + ".log");
  }

  private List<String> command() {
    return List.of(
        launcher.toString(), "node", IndexSettings.NAME, "--dir", files().root().toString());
  }
}
