package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.e2e.formats.Frozen;
import org.tallyway.runtime.config.BankSettings;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.NodeSettings;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Shape;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.cluster.Throwaway;

/**
 * A real cluster for a test, started by {@code ./tallyway up}. Starting one takes some seconds, so
 * prefer the {@link SharedCluster}.
 */
final class Cluster implements AutoCloseable {
  static final Path ROOT = Path.of(System.getProperty("tallyway.root"));
  static final Path LAUNCHER = ROOT.resolve("tallyway");

  private final Throwaway trial;

  private Cluster(Throwaway trial) {
    this.trial = trial;
  }

  /** A place for a cluster, with no files yet. */
  static Cluster empty() throws IOException {
    return new Cluster(new Throwaway(LAUNCHER));
  }

  static Cluster up(String... options) throws IOException, InterruptedException {
    var cluster = empty();
    try {
      cluster.trial.up(options);
    } catch (RuntimeException e) {
      cluster.close();
      throw e;
    }
    return cluster;
  }

  /** Moves the pack to free ports, and renews its certificates, which expire. */
  static Cluster thaw(Path pack) throws IOException, InterruptedException {
    var cluster = empty();
    Frozen.unpack(pack, cluster.file(""));
    int shift = Throwaway.freePorts() - Shape.of(cluster.trust()).port();
    for (Path file : Frozen.find(cluster.dir(), "(trust|node|index)\\.json")) {
      Files.writeString(
          file,
          Pattern.compile("(?<=127\\.0\\.0\\.1:)\\d+")
              .matcher(Files.readString(file))
              .replaceAll(port -> "" + (Integer.parseInt(port.group()) + shift)));
    }
    cluster.run("rotate", "certificates").expect(0);
    return cluster;
  }

  /** Runs a {@code tallyway} command against this cluster. */
  Shell.Output run(String... arguments) throws IOException, InterruptedException {
    return trial.shell().run(arguments);
  }

  /** Starts a {@code tallyway} command, and does not wait for it. */
  Shell.Running begin(String... arguments) throws IOException {
    return trial.shell().start(List.of(arguments));
  }

  /** A place for the test's own files, which commands find by their bare names. */
  Path file(String name) {
    return trial.scratch().resolve(name);
  }

  Path dir() {
    return trial.dir();
  }

  Payroll payroll() {
    return new Payroll(trial.shell(), trial.scratch(), List.of(), List.of());
  }

  String token(Token kind) {
    return trial.cluster().token(kind);
  }

  List<LocalNode> nodes(Role role) {
    return trial.cluster().nodes(role);
  }

  List<LocalNode> nodes() {
    return trial.cluster().nodes();
  }

  Trust trust() {
    return Trust.read(dir().resolve("trust.json"));
  }

  /** The address of the role's first node. */
  URI url(Role role) {
    return trust().nodes(role).getFirst().url();
  }

  /** The operation's example path. A payment is looked up only in a slot that was issued. */
  String examplePath(OpenApi.Operation operation) {
    if (!operation.path().equals("/v1/payments/{lane}/{slot}")) {
      return operation.examplePath();
    }
    String body = "{\"decisions\": [" + Payroll.decision("example", "pay", "A1") + "]}";
    JsonValue issued =
        Web.post(url(Role.LOG), "/v1/decisions", token(Token.LOG), body)
            .json()
            .get("results")
            .list()
            .getFirst();
    return "/v1/payments/" + issued.number("lane") + "/" + issued.number("slot");
  }

  /** Sets the mode of the bank that {@link Payroll} pays to. */
  void setBank(String mode) {
    String fault = "{\"bank\": \"bank-3\", \"mode\": \"" + mode + "\"}";
    assertThat(Web.post(url(Role.BANK), "/v1/faults", token(Token.SANDBOX), fault).status())
        .isEqualTo(200);
  }

  /** Changes how a gateway reaches its banks, from its next start. */
  void changeBanks(LocalNode gateway, UnaryOperator<BankSettings> change) throws IOException {
    Path file = gateway.files().settings(gateway.node().name());
    NodeSettings settings = JsonFiles.read(file, NodeSettings.class, "");
    PrivateFiles.write(
        file,
        JsonFiles.text(
            new NodeSettings(
                settings.version(),
                settings.dataDir(),
                settings.listen(),
                settings.pinnedWatches(),
                settings.banks().stream().map(change).toList(),
                settings.limits())));
  }

  /** Sets one of a node's limits, from its next start. */
  void setLimit(LocalNode node, String key, long value) throws IOException {
    Path file = node.files().settings(node.node().name());
    NodeSettings old = JsonFiles.read(file, NodeSettings.class, "");
    var limits = new HashMap<>(old.limits());
    limits.put(key, value);
    PrivateFiles.write(
        file,
        JsonFiles.text(
            new NodeSettings(
                old.version(),
                old.dataDir(),
                old.listen(),
                old.pinnedWatches(),
                old.banks(),
                limits)));
  }

  /** Ends a node with SIGTERM. */
  void stop(LocalNode node) throws InterruptedException {
    node.process().orElseThrow().destroy();
    Web.until(node.node().name() + " ends", () -> !node.running());
  }

  /** Starts a node, and waits until it is ready. */
  void start(LocalNode node) throws IOException, InterruptedException {
    node.start();
    Web.until(
        node.node().name() + " is ready",
        () -> Web.get(node.node().url(), "/health", "").status() == 200);
  }

  LocalNode node(String name) {
    return trial.cluster().nodes().stream()
        .filter(local -> local.node().name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  /** A running node of the role that says it leads its group. */
  Optional<LocalNode> leader(Role role) {
    return nodes(role).stream()
        .filter(
            local ->
                local.running() && Web.get(local.node().url(), "/health", "").json().bool("leader"))
        .findFirst();
  }

  /** Ends a node with SIGKILL. Running {@code up} brings it back. */
  void kill(LocalNode node) throws InterruptedException {
    node.process().orElseThrow().destroyForcibly();
    Web.until(node.node().name() + " ends", () -> !node.running());
  }

  /** Sends a node a signal, such as STOP or CONT. */
  void signal(LocalNode node, String signal) throws IOException, InterruptedException {
    String pid = String.valueOf(node.process().orElseThrow().pid());
    assertThat(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().waitFor())
        .isZero();
  }

  /** The id of every hand-over that the sandbox bank executed, repeats included. */
  List<String> paidIds() {
    return Payroll.paidIds(node("bank").node().url(), token(Token.SANDBOX));
  }

  @Override
  public void close() {
    try (trial) {
      keepLogs();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Puts the nodes' logs beside a CI job's own, since they often explain a failure. */
  private void keepLogs() throws IOException {
    String reports = System.getProperty("tallyway.reports");
    if (reports != null && Files.exists(dir().resolve("logs"))) {
      Path kept = Files.createDirectories(Path.of(reports).resolve(trial.scratch().getFileName()));
      try (Stream<Path> files = Files.list(dir().resolve("logs"))) {
        for (Path file : files.toList()) {
          Files.copy(file, kept.resolve(file.getFileName()));
        }
      }
    }
  }
}
