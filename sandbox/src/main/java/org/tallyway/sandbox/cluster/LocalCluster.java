package org.tallyway.sandbox.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.ceremony.Card;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.ceremony.Seat;
import org.tallyway.ceremony.Terms;
import org.tallyway.client.log.LogAdmin;
import org.tallyway.replication.GroupMarker;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.NodeLock;
import org.tallyway.runtime.config.NodeSettings;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;

/** A sandbox deployment's directory, and those of its nodes that belong on this machine. */
public final class LocalCluster {
  /**
   * On fewer, the optimising compilers of a whole cluster leave its nodes no time to run
   * (journal/bugs/cold-cluster-on-starved-cores.md).
   */
  private static final int LEAST_PROCESSORS_TO_OPTIMISE = 5;

  private static final String QUICK_COMPILER_ONLY =
      """
      # This machine has too few processors for every node's optimising compiler.
      # Without the next line, a heavy load starts worse, and is served faster after some minutes.
      -XX:TieredStopAtLevel=1
      """;

  private final Path directory;
  private final Trust trust;
  private final boolean crooked;
  private final List<LocalNode> nodes;
  private final LocalIndex index;

  /**
   * @param launcher the {@code tallyway} command that starts each node
   * @param host the machine that this is, if the deployment has several
   */
  public LocalCluster(Path directory, Path launcher, boolean crooked, @Nullable String host) {
    this(
        directory,
        launcher,
        node -> host == null || node.httpAddress().host().equals(host),
        crooked);
    List<String> hosts =
        trust.nodes().stream().map(node -> node.httpAddress().host()).distinct().toList();
    if (host == null ? hosts.size() > 1 : !hosts.contains(host)) {
      throw new ConfigException(
          "--host", "the deployment's machines are " + hosts, "Say which of them this is.");
    }
  }

  /** With every machine's nodes, for a tool that starts and stops none. */
  public static LocalCluster ofAllMachines(Path directory, Path launcher) {
    return new LocalCluster(directory, launcher, _ -> true, false);
  }

  private LocalCluster(Path directory, Path launcher, Predicate<Node> here, boolean crooked) {
    this.directory = directory;
    this.crooked = crooked;
    index = new LocalIndex(directory, launcher);
    trust = Trust.read(new PartyDirectory(directory).trust());
    if (!Files.isDirectory(PartyDirectory.within(directory, Rehearsal.OPERATOR).root())) {
      throw new ConfigException(
          directory,
          "it is one party's directory, not a local cluster",
          "Run each node with `tallyway node NAME`.");
    }
    nodes =
        trust.nodes().stream()
            .filter(here)
            .map(node -> new LocalNode(directory, node, launcher, crooked))
            .toList();
  }

  public static boolean exists(Path directory) {
    return Files.exists(new PartyDirectory(directory).trust());
  }

  /** Whether the last {@code up} in this directory asked for the cheating log. */
  public static boolean wasCrooked(Path directory) {
    return Files.exists(ClusterFile.in(directory)) && ClusterFile.read(directory).crooked();
  }

  /** Runs the whole ceremony in a directory that holds no deployment. Starts nothing. */
  public static Trust create(Path directory, Shape shape, Hosts hosts, Terms terms)
      throws IOException {
    PartyDirectory itself = new PartyDirectory(directory);
    if (exists(directory)
        || Files.exists(itself.card())
        || !PartyDirectory.all(directory).equals(List.of(itself))) {
      throw new ConfigException(
          directory,
          "it already holds a deployment's files",
          "If its trust.json is lost, copy one from parties/operator. To start anew, give another --dir.");
    }
    List<Seat> seats = shape.seats(hosts);
    if (hosts.equals(Hosts.LOOPBACK)) {
      seats.forEach(seat -> Ports.requireFree(seat, "Stop what uses it, or give another --port."));
    }
    Trust trust = Rehearsal.run(directory, seats, shape.banks(), terms, GroupMarker::write);
    fitToMachine(directory, trust.nodes());
    return trust;
  }

  /** For nodes that were just set up. */
  static void fitToMachine(Path directory, List<Node> nodes) throws IOException {
    for (Node node : nodes) {
      if (node.httpAddress().loopback()
          && Runtime.getRuntime().availableProcessors() < LEAST_PROCESSORS_TO_OPTIMISE) {
        Path options =
            PartyDirectory.within(directory, node.party()).node(node.name()).resolve("jvm.options");
        Files.writeString(options, QUICK_COMPILER_ONLY, StandardOpenOption.APPEND);
      }
    }
  }

  /** Gives a changed trust file to the directory, and to each party within it. */
  public static void publish(Path directory, Trust trust) {
    String text = JsonFiles.text(trust);
    Stream.concat(PartyDirectory.all(directory).stream(), Stream.of(new PartyDirectory(directory)))
        .forEach(party -> PrivateFiles.publish(party.trust(), text));
  }

  public LocalIndex index() {
    return index;
  }

  public Trust trust() {
    return trust;
  }

  public List<LocalNode> nodes() {
    return nodes;
  }

  public List<LocalNode> nodes(Role role) {
    return nodes.stream().filter(local -> local.node().role() == role).toList();
  }

  /**
   * The board nodes in this directory that hold no seat, with the process of any that runs here.
   */
  Map<String, Optional<ProcessHandle>> leavers() {
    Map<String, Optional<ProcessHandle>> found = new TreeMap<>();
    for (PartyDirectory party : PartyDirectory.all(directory)) {
      Stream.of(party.card())
          .filter(Files::exists)
          .flatMap(card -> Card.read(card).nodes().stream())
          .filter(node -> node.role() == Role.BOARD && trust.node(node.name()).isEmpty())
          .forEach(node -> found.put(node.name(), NodeLock.holder(party, node.name())));
    }
    return found;
  }

  /** Their disks are of no more use, so they get no time to save anything. */
  void endLeavers() {
    leavers().values().forEach(process -> process.ifPresent(ProcessHandle::destroyForcibly));
  }

  /** Whether every node of the deployment belongs on this machine. */
  public boolean whole() {
    return nodes.size() == trust.nodes().size();
  }

  /** What a node is told, whichever machine it belongs on. */
  public NodeConfig config(Node node) {
    return NodeConfig.load(PartyDirectory.within(directory, node.party()), node.name());
  }

  public String token(Token token) {
    return Tokens.read(PartyDirectory.holding(directory, party -> party.token(token)).token(token))
        .newest();
  }

  LogAdmin logAdmin(HttpClient http) {
    return new LogAdmin(
        http,
        trust.nodes(Role.LOG).stream()
            .filter(node -> !trust.awaitsAmendment(node))
            .map(Node::url)
            .toList(),
        token(Token.LOG));
  }

  /** Writes {@code cluster.json} as things stand. */
  public ClusterFile describe() {
    Map<String, String> tokens = new TreeMap<>();
    for (Token token : List.of(Token.LOG, Token.GATEWAY, Token.SANDBOX)) {
      tokens.put(token.label(), token(token));
    }
    var file =
        new ClusterFile(
            JsonFiles.VERSION,
            crooked,
            tokens,
            nodes.stream().map(LocalCluster::entry).toList(),
            index.describe().orElse(null));
    file.write(directory);
    return file;
  }

  private static ClusterFile.Entry entry(LocalNode local) {
    String name = local.node().name();
    NodeSettings settings =
        JsonFiles.read(local.files().settings(name), NodeSettings.class, "Restore it.");
    return new ClusterFile.Entry(
        name,
        local.node().role(),
        local.node().group(),
        local.node().url(),
        local.process().map(ProcessHandle::pid).orElse(null),
        local.files().root().resolve(settings.dataDir()).toString(),
        local.logFile().toString(),
        local.command());
  }
}
