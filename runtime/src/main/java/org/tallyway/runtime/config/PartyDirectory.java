package org.tallyway.runtime.config;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Where one party keeps its files. {@code offline} stays off the machines that run nodes, and
 * {@code data} holds state only.
 */
public record PartyDirectory(Path root) {
  /** Names the directory for all that a node writes, so that its party's can be read-only. */
  public static final String STATE_VARIABLE = "TALLYWAY_STATE_DIR";

  private static final String PARTIES = "parties";

  /** Where a sandbox deployment, which holds every party's files, keeps one party's. */
  public static PartyDirectory within(Path deployment, String party) {
    return new PartyDirectory(deployment.resolve(PARTIES).resolve(party));
  }

  /** The directory itself, or else the first party within it, that has the wanted file. */
  public static PartyDirectory holding(Path directory, Function<PartyDirectory, Path> wanted) {
    PartyDirectory itself = new PartyDirectory(directory);
    return all(directory).stream()
        .filter(party -> Files.exists(wanted.apply(party)))
        .findFirst()
        .orElse(itself);
  }

  /** The parties within a sandbox deployment, or else just the directory itself. */
  public static List<PartyDirectory> all(Path directory) {
    if (!Files.isDirectory(directory.resolve(PARTIES))) {
      return List.of(new PartyDirectory(directory));
    }
    try (Stream<Path> parties = Files.list(directory.resolve(PARTIES))) {
      return parties.sorted().map(PartyDirectory::new).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Where nodes write: the root, unless {@link #STATE_VARIABLE} is set. A sandbox deployment
   * ignores that, or a drill on a real node's machine would write over the node's state.
   */
  public Path state() {
    Path parent = root.toAbsolutePath().normalize().getParent();
    return parent != null && parent.endsWith(PARTIES)
        ? root
        : root.resolve(System.getenv().getOrDefault(STATE_VARIABLE, ""));
  }

  public Path trust() {
    return root.resolve("trust.json");
  }

  public Path index() {
    return root.resolve("index.json");
  }

  public Path card() {
    return root.resolve("card.json");
  }

  public Path authority() {
    return root.resolve("offline/authority.pem");
  }

  /** The operator's account key, which names its signing keys and moves its bond. */
  public Path operatorKey() {
    return root.resolve("offline/operator.key");
  }

  /** The key of the party's board account, with which its watches file demands. */
  public Path accountKey() {
    return root.resolve("keys/account.key");
  }

  /** Every signing key that the operator has had, one a file. */
  public Path signingKeys() {
    return root.resolve("keys/signing");
  }

  public Path bankKeys() {
    return root.resolve("keys/banks");
  }

  public Path bankKey(String bank) {
    return bankKeys().resolve(bank + ".key");
  }

  /** Optional: a regular expression for a bank's accounts, which comes with its key. */
  public Path accountForm(String bank) {
    return root.resolve("keys/banks/" + bank + ".accounts");
  }

  public Path token(Token token) {
    return root.resolve("keys/" + token.label() + ".token");
  }

  public Path node(String name) {
    return root.resolve("nodes").resolve(name);
  }

  /** A node's data directory, unless its settings name another. */
  public static String usualDataDir(String node) {
    return "data/" + node;
  }

  public Path settings(String node) {
    return node(node).resolve("node.json");
  }

  /** The limits with which a log node was founded. They count until any are set through the log. */
  public Path firstLimits(String node) {
    return node(node).resolve("first-limits.json");
  }

  public Path pin(String node) {
    return node(node).resolve("pin.json");
  }

  /**
   * Present if the node's deployment was founded in this peer version, so that no earlier program
   * has ever belonged to it. It lies with the settings, to outlast the node's disk.
   */
  public Path foundedIn(String node, int peerVersion) {
    return node(node).resolve("founded-in-version-" + peerVersion);
  }

  public Path knownReplicas(String node) {
    return learntBy(node).resolve("replicas.json");
  }

  public Path retirements(String node) {
    return learntBy(node).resolve("retirements.json");
  }

  public Path amendments(String node) {
    return learntBy(node).resolve("amendments.json");
  }

  public Path credentials(String node) {
    return node(node).resolve("tls.pem");
  }

  /** A board node's signing key, or a watch's vouch key. */
  public Path nodeKey(String node) {
    return node(node).resolve("node.key");
  }

  private Path learntBy(String node) {
    return state().resolve("nodes").resolve(node);
  }
}
