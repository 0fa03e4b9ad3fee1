package org.tallyway.ceremony;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.tallyway.runtime.config.Authority;
import org.tallyway.runtime.config.BankSettings;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.config.Credentials;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.NodeSettings;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Pin;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.config.WatchTeam;
import org.tallyway.runtime.http.SameRelease;

/** The last step: one party checks the trust file, and sets up its own nodes. */
public final class Joining {
  private Joining() {}

  /**
   * Joins once. A second join could mark an emptied disk as a new group's, so it is refused.
   *
   * @param pins the watches whose vouches this party's ledger and gateways accept; if none is
   *     given, its own
   * @param markNewGroup told the data directory of each founding replica
   * @return the party's nodes
   */
  public static List<Node> join(
      PartyDirectory files,
      Trust trust,
      String fingerprint,
      List<String> pins,
      Consumer<Path> markNewGroup) {
    Card card = Card.read(files.card());
    Founding.check(trust, fingerprint, card);
    if (card.nodes().stream().anyMatch(node -> Files.exists(files.settings(node.name())))) {
      throw new ConfigException(
          files.root(),
          "this party has already joined",
          "Start a node with `tallyway node NAME`; one that lost its disk catches up by itself.");
    }
    List<Role> roles = card.party().roles();
    if (roles.contains(Role.LOG)) {
      trust.banks().forEach(bank -> KeyFiles.bankKey(files, bank));
    }
    boolean pays = roles.contains(Role.LEDGER) || roles.contains(Role.GATEWAY);
    List<String> pinned = pays ? pinnedKeys(trust, card, pins) : List.of();
    Authority authority = authority(files);

    PrivateFiles.publish(files.trust(), JsonFiles.text(trust));
    for (Node node : card.nodes()) {
      Path dataDir = files.root().resolve(dataDir(node));
      PrivateFiles.createDirectory(dataDir);
      if (node.role().replicated()) {
        markNewGroup.accept(dataDir);
      }
    }
    for (Node node : card.nodes()) {
      boolean pinning = node.role() == Role.LEDGER || node.role() == Role.GATEWAY;
      List<BankSettings> banks =
          node.role() == Role.GATEWAY ? sandboxBanks(files, trust, trust.bankNames()) : List.of();
      var settings =
          new NodeSettings(
              JsonFiles.VERSION,
              dataDir(node),
              null,
              pinning ? pinned : List.of(),
              banks,
              Map.of());
      markAsNewDeployment(files, node);
      install(files, trust, authority, node, settings);
    }
    return card.nodes();
  }

  /**
   * Sets up more nodes for a party that has joined, with the settings of its first node of the same
   * role. They start empty, and never as a new group.
   *
   * @return the trust file with the nodes added, which is also saved in the party's directory
   */
  public static Trust addNodes(PartyDirectory files, List<Seat> seats) {
    return add(files, seats, Optional.empty());
  }

  /**
   * Sets up the founding replicas of lanes or shards that an amendment is to add. Those that an
   * earlier call set up stay as they are, so that no disk is marked as a new group's twice.
   *
   * @return the trust file with the nodes added, which is also saved in the party's directory
   */
  public static Trust addGroups(
      PartyDirectory files, List<Seat> seats, Consumer<Path> markNewGroup) {
    Trust before = pinnedTrust(files);
    List<Seat> fresh =
        seats.stream()
            .filter(seat -> before.node(seat.name()).map(Seat::of).filter(seat::equals).isEmpty())
            .toList();
    for (Seat seat : fresh) {
      if (!before.awaitsAmendment(seat.node("", null))
          || !before.group(seat.role(), seat.group()).isEmpty()) {
        throw new ConfigException(
            seat.name(),
            "its lane or shard has its founders already",
            "Number new groups from the first free number. A replica is added with `tallyway init node`.");
      }
    }
    return add(files, fresh, Optional.of(markNewGroup));
  }

  private static Trust add(
      PartyDirectory files, List<Seat> seats, Optional<Consumer<Path>> markNewGroup) {
    String party = Card.read(files.card()).party().name();
    Trust before = pinnedTrust(files);
    List<Node> all = new ArrayList<>(before.nodes());
    List<NodeSettings> models = new ArrayList<>();
    for (Seat seat : seats) {
      if (before.node(seat.name()).isPresent()) {
        throw new ConfigException(
            seat.name(), "the deployment has such a node", "Choose a new name.");
      }
      models.add(
          modelFor(
              files,
              before,
              seat,
              markNewGroup.isPresent() || seat.role() == Role.WATCH ? 0 : seat.group()));
      all.add(NewParty.createNode(files, party, seat));
    }
    Rules.checkNodes(all, before);
    Trust after = before.withNodes(all);
    Authority authority = authority(files);
    boolean foundedInThisVersion =
        before.nodes().stream()
            .anyMatch(node -> Files.exists(files.foundedIn(node.name(), SameRelease.PEER_VERSION)));
    for (int i = 0; i < seats.size(); i++) {
      Node node = all.get(before.nodes().size() + i);
      Path dataDir = files.root().resolve(dataDir(node));
      PrivateFiles.createDirectory(dataDir);
      markNewGroup.ifPresent(mark -> mark.accept(dataDir));
      if (foundedInThisVersion) {
        markAsNewDeployment(files, node);
      }
      install(files, after, authority, node, models.get(i).withDataDir(dataDir(node)));
    }
    PrivateFiles.publish(files.trust(), JsonFiles.text(after));
    return after;
  }

  /** Such a node has no upgrade to finish, so it follows this release's rules from the start. */
  private static void markAsNewDeployment(PartyDirectory files, Node node) {
    if (node.role().isUpgradedTogether()) {
      PrivateFiles.write(files.foundedIn(node.name(), SameRelease.PEER_VERSION), "");
    }
  }

  /** Gives each of the party's nodes a new TLS key and certificate, and returns those nodes. */
  public static List<Node> renewCertificates(PartyDirectory files) {
    Authority authority = authority(files);
    Trust trust = pinnedTrust(files);
    List<Node> nodes = ownNodes(files, trust);
    nodes.forEach(node -> certify(files, trust, authority, node));
    IndexSetup.renewCertificate(files);
    return nodes;
  }

  static void installBoardNode(PartyDirectory files, Trust trust, Node node) {
    PrivateFiles.createDirectory(files.root().resolve(dataDir(node)));
    install(
        files,
        trust,
        authority(files),
        node,
        new NodeSettings(JsonFiles.VERSION, dataDir(node), null, List.of(), List.of(), Map.of()));
  }

  static Trust pinnedTrust(PartyDirectory files) {
    Trust trust = Trust.read(files.trust());
    Card.read(files.card()).nodes().forEach(node -> Pin.check(files, node.name(), trust));
    return trust;
  }

  static List<Node> ownNodes(PartyDirectory files, Trust trust) {
    return trust.nodes().stream()
        .filter(node -> Files.exists(files.settings(node.name())))
        .toList();
  }

  private static NodeSettings modelFor(PartyDirectory files, Trust trust, Seat seat, int group) {
    if (seat.role() == Role.BOARD || seat.role() == Role.BANK) {
      throw new ConfigException(
          seat.name(), "the genesis fixes the nodes of this role", "Start the node that it names.");
    }
    return ownNodes(files, trust).stream()
        .filter(node -> node.role() == seat.role() && node.group() == group)
        .findFirst()
        .map(node -> JsonFiles.read(files.settings(node.name()), NodeSettings.class, "Restore it."))
        .orElseThrow(
            () ->
                new ConfigException(
                    seat.name(),
                    "this party runs no node of that role, lane or shard",
                    "Check the name, and that --dir is the right party's."));
  }

  private static void install(
      PartyDirectory files, Trust trust, Authority authority, Node node, NodeSettings settings) {
    List<Role> onHost =
        trust.nodes().stream()
            .filter(other -> other.httpAddress().host().equals(node.httpAddress().host()))
            .map(Node::role)
            .toList();
    certify(files, trust, authority, node);
    PrivateFiles.write(
        files.node(node.name()).resolve("jvm.options"),
        JvmOptions.of(
            node.role(),
            node.role() == Role.WATCH ? WatchTeam.of(node, trust).mostLanesOf(trust.lanes()) : 1,
            onHost));
    PrivateFiles.write(files.settings(node.name()), JsonFiles.text(settings));
  }

  private static void certify(PartyDirectory files, Trust trust, Authority authority, Node node) {
    Credentials issued = authority.issue(node);
    if (trust.isTooOld(node.party(), issued.certificate())) {
      throw new ConfigException(
          files.trust(),
          "it retires the certificates that this machine would issue now",
          "Check the date here. If the last rotation ran under a fast clock, wait until that time has passed.");
    }
    Pin.write(files, node.name(), trust);
    issued.write(files.credentials(node.name()));
  }

  static Authority authority(PartyDirectory files) {
    if (!Files.exists(files.authority())) {
      throw new ConfigException(
          files.authority(),
          "there is no such file",
          "Run this where the party's offline keys are.");
    }
    return new Authority(Credentials.read(files.authority()));
  }

  private static String dataDir(Node node) {
    return PartyDirectory.usualDataDir(node.name());
  }

  private static List<String> pinnedKeys(Trust trust, Card card, List<String> pins) {
    List<Node> watches =
        pins.isEmpty()
            ? card.nodes().stream().filter(node -> node.role() == Role.WATCH).toList()
            : trust.nodes(Role.WATCH).stream().filter(node -> pins.contains(node.name())).toList();
    if (watches.isEmpty() || watches.size() < pins.stream().distinct().count()) {
      throw new ConfigException(
          "--pin",
          "the ledger and the gateways need watches to rely on",
          "Name one or more of " + trust.nodes(Role.WATCH).stream().map(Node::name).toList() + ".");
    }
    return watches.stream().map(watch -> Objects.requireNonNull(watch.key())).distinct().toList();
  }

  /** A deployment with a sandbox bank pays through it. Any other lists its banks by hand. */
  static List<BankSettings> sandboxBanks(PartyDirectory files, Trust trust, List<String> banks) {
    String tokenFile = files.root().relativize(files.token(Token.SANDBOX)).toString();
    return trust.nodes(Role.BANK).stream()
        .limit(1)
        .map(sandbox -> Map.of("url", sandbox.url().toString(), "token_file", tokenFile))
        .flatMap(
            options ->
                banks.stream().map(bank -> new BankSettings(bank, "sandbox", false, options)))
        .toList();
  }
}
