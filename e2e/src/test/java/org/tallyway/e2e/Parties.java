package org.tallyway.e2e;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.cli.Main;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.config.Trust;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.cluster.Throwaway;

/**
 * Follows the operator's manual from the release archive, with a directory for each party and for
 * each machine.
 */
final class Parties implements AutoCloseable {
  private static final int REPLICAS = 5;
  private static final int PEER_OFFSET = 100;

  private final Path root;
  private final Shell shell;
  private final int firstPort = Throwaway.freePorts();
  private final Map<String, List<String>> parties = new LinkedHashMap<>();
  private final Map<String, Shell.Running> running = new LinkedHashMap<>();

  /** Holds the ceremony, in which the operator states these limits, and starts nothing. */
  Parties(Path temporary, String... limits) throws IOException, InterruptedException {
    root = Files.createDirectory(temporary.resolve("with a space"));
    found(firstPort, List.of(limits));
    shell = new Shell(Release.unpack(root.resolve("release")).resolve("bin/tallyway"), root);
  }

  void startAll() throws IOException, InterruptedException {
    for (Role role :
        List.of(Role.LOG, Role.LEDGER, Role.BANK, Role.BOARD, Role.WATCH, Role.GATEWAY)) {
      for (Node node : trust().nodes(role)) {
        pack(node);
        start(node);
      }
    }
    for (Node node : trust().nodes()) {
      awaitReady(node);
    }
  }

  /** The trust file of a party that is told of moves, and of nothing else. */
  Trust trust() {
    return Trust.read(root.resolve("union/trust.json"));
  }

  Shell shell() {
    return shell;
  }

  Payroll payroll() {
    return new Payroll(shell, root, List.of("--dir", "acme"), List.of("--dir", "payer"));
  }

  String token(String party, Token kind) {
    return Tokens.read(new PartyDirectory(root.resolve(party)).token(kind)).newest();
  }

  List<String> paidIds() {
    return Payroll.paidIds(
        trust().nodes(Role.BANK).getFirst().url(), token("banks", Token.SANDBOX));
  }

  long convictions() throws IOException, InterruptedException {
    return shell
        .run("status", "--json", "--trust", "guild-0/trust.json")
        .json()
        .get("board")
        .number("convictions");
  }

  /** Stops all of these nodes, and then starts them. */
  void restart(Node... nodes) throws IOException, InterruptedException {
    for (Node node : nodes) {
      stop(node);
    }
    for (Node node : nodes) {
      start(node);
    }
    for (Node node : nodes) {
      awaitReady(node);
    }
  }

  /** Packs these nodes for the first time, and keeps a copy of each pack, against the manual. */
  void keepFirstPacks(List<Node> nodes) throws IOException, InterruptedException {
    Files.createDirectory(root.resolve("kept"));
    for (Node node : nodes) {
      pack(node);
      copy("machines/" + node.name(), "kept/" + node.name());
    }
  }

  /** Stops these nodes, moves their files to one shelf, and starts them on another shelf's. */
  void reinstall(List<Node> nodes, String fromShelf, String toShelf)
      throws IOException, InterruptedException {
    Files.createDirectory(root.resolve(toShelf));
    for (Node node : nodes) {
      stop(node);
    }
    for (Node node : nodes) {
      Files.move(
          root.resolve("machines/" + node.name()), root.resolve(toShelf + "/" + node.name()));
      copy(fromShelf + "/" + node.name(), "machines/" + node.name());
      start(node);
    }
  }

  private void copy(String from, String to) throws IOException, InterruptedException {
    new Shell(Path.of("/bin/cp"), root).run("-a", from, to).expect(0);
  }

  /** Sets up a new replica, starts it, and makes it a voter. */
  void add(String party, String name, int portOffset) throws IOException, InterruptedException {
    tallyway("init", "node", seat(name, firstPort + portOffset, PEER_OFFSET), "--dir", at(party));
    spread(Trust.read(root.resolve(party + "/trust.json")).nodes());
    Node added = trust().node(name).orElseThrow();
    pack(added);
    start(added);
    shell.run("member", "add", name, "--dir", party).expect(0);
  }

  void remove(Node replica) throws IOException, InterruptedException {
    shell.run("member", "remove", replica.name(), "--dir", replica.party()).expect(0);
    stop(replica);
    spread(trust().nodes().stream().filter(node -> !node.equals(replica)).toList());
  }

  @Override
  public void close() {
    shell.close();
  }

  /** Makes these the nodes in every party's and every machine's trust file. */
  void spread(List<Node> nodes) {
    Stream.concat(
            parties.keySet().stream(), running.keySet().stream().map(name -> "machines/" + name))
        .map(directory -> root.resolve(directory + "/trust.json"))
        .forEach(
            file -> PrivateFiles.publish(file, JsonFiles.text(Trust.read(file).withNodes(nodes))));
  }

  void stop(Node node) throws IOException, InterruptedException {
    Shell.Running old = Objects.requireNonNull(running.remove(node.name()));
    old.process().destroy();
    old.await();
  }

  private void found(int port, List<String> limits) throws IOException {
    IntStream.range(0, 7)
        .forEach(i -> parties.put("guild-" + i, List.of(node("board-" + i, port + i, 10))));
    parties.put("acme", replicas("log", port + 100));
    List<String> payer = new ArrayList<>(replicas("ledger", port + 300));
    payer.addAll(List.of(node("gateway-0", port + 500, 1), node("watch-payer", port + 20, 1)));
    parties.put("payer", payer);
    parties.put("union", List.of(node("watch-union", port + 21, 1)));
    parties.put("banks", List.of(node("bank", port + 30, 1), "--bank=bank-3"));

    parties.forEach(
        (party, options) ->
            tallyway(
                options, "init", "party", "--fewer-replicas", "--name", party, "--dir", at(party)));
    for (String party : List.of("acme", "payer")) {
      Files.createDirectories(root.resolve(party + "/keys/banks"));
      Files.copy(
          root.resolve("banks/keys/banks/bank-3.key"),
          root.resolve(party + "/keys/banks/bank-3.key"));
    }
    Files.copy(root.resolve("banks/keys/sandbox.token"), root.resolve("payer/keys/sandbox.token"));
    List<String> cards = parties.keySet().stream().map(party -> at(party + "/card.json")).toList();
    parties.keySet().forEach(party -> tallyway(cards, "init", "genesis", "--dir", at(party)));
    Trust agreed = Trust.read(root.resolve("union/trust.json"));
    for (String party : parties.keySet()) {
      tallyway(
          party.equals("acme") ? limits : List.of(),
          "init",
          "join",
          "--fingerprint",
          agreed.fingerprint(),
          "--pin",
          "watch-payer,watch-union",
          "--dir",
          at(party));
    }
  }

  private static List<String> replicas(String role, int port) {
    return IntStream.range(0, REPLICAS)
        .mapToObj(i -> node(role + "-0-" + i, port + i, PEER_OFFSET))
        .toList();
  }

  private static String node(String name, int port, int peerOffset) {
    return "--node=" + seat(name, port, peerOffset);
  }

  private static String seat(String name, int port, int peerOffset) {
    return "%s=127.0.0.1:%d/%d".formatted(name, port, port + peerOffset);
  }

  void pack(Node node) {
    tallyway(
        "init",
        "pack",
        node.name(),
        "--dir",
        at(node.party()),
        "--out",
        at("machines/" + node.name()));
  }

  void start(Node node) throws IOException {
    running.put(
        node.name(), shell.start(List.of("node", node.name(), "--dir", "machines/" + node.name())));
  }

  void awaitReady(Node node) throws InterruptedException {
    Web.until(
        node.name() + " is ready",
        () -> {
          running
              .values()
              .forEach(
                  each ->
                      assertThat(each.process().isAlive())
                          .as(() -> contentOf(each.err().toFile()))
                          .isTrue());
          return Web.get(node.url(), "/health", "").status() == 200;
        });
  }

  String at(String path) {
    return root.resolve(path).toString();
  }

  static void tallyway(String... arguments) {
    tallyway(List.of(), arguments);
  }

  /** Runs a command that only works on files, in this process. */
  private static void tallyway(List<String> more, String... arguments) {
    var output = new StringWriter();
    var writer = new PrintWriter(output, true);
    int code =
        Main.run(
            writer,
            writer,
            Stream.concat(Stream.of(arguments), more.stream()).toArray(String[]::new));
    assertThat(code).as("%s", output).isZero();
  }
}
