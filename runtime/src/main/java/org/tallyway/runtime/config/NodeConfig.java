package org.tallyway.runtime.config;

import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.BankKey;

/**
 * All that one node is told. Methods that return a secret read it from disk on each call, so a
 * caller follows a rotation by asking again, off its event loop. Each throws {@link
 * ConfigException} for a missing or wrong file.
 */
public record NodeConfig(Node self, Trust trust, NodeSettings settings, PartyDirectory files) {

  private static final long PUBLIC_REQUESTS_PER_SECOND = 5000;

  public static NodeConfig load(PartyDirectory files, String name) {
    Trust amended = SavedAmendments.applyTo(Trust.read(files.trust()), files, name);
    Trust trust = Retirements.savedBy(files, name, amended).applyTo(amended);
    Pin.check(files, name, trust);
    Node self =
        trust
            .node(name)
            .or(() -> KnownReplicas.ownEntry(files, name))
            .orElseThrow(
                () ->
                    new ConfigException(
                        files.trust() + ": nodes",
                        "there is no node called " + name,
                        "Use one of the names listed there."));
    NodeSettings settings =
        JsonFiles.read(
            files.settings(name),
            NodeSettings.class,
            "Give --dir the directory of " + self.party() + ", after `tallyway init join`.");
    if (!self.https() && !listenOn(settings, self.httpAddress()).loopback()) {
      throw new ConfigException(
          files.settings(name) + ": listen",
          "it would serve plain HTTP off loopback",
          "Remove the key, or give the node an https url in trust.json.");
    }
    Limit.check(files.settings(name), self.role(), settings.limits());
    Trust withSelf = trust.node(name).isPresent() ? trust : trust.withMore(List.of(self));
    return new NodeConfig(self, withSelf, settings, files);
  }

  public String name() {
    return self.name();
  }

  public Role role() {
    return self.role();
  }

  /** Its lane or shard. */
  public int group() {
    return self.group();
  }

  /** The nodes of its own group that the trust file lists, itself included. */
  public List<Node> members() {
    return trust.group(role(), group());
  }

  public Path dataDir() {
    return resolve(files.state(), settings.dataDir());
  }

  /** A path from the settings, which may be relative to the party's directory. */
  public Path resolve(String path) {
    return resolve(files.root(), path);
  }

  private Path resolve(Path from, String path) {
    try {
      return from.resolve(path).toAbsolutePath();
    } catch (InvalidPathException e) {
      throw new ConfigException(
          files.settings(name()), "a path holds a character that no file name may", "Correct it.");
    }
  }

  /** Where to bind the HTTP API. Serve TLS if {@code self().https()}. */
  public Address httpListen() {
    return listenOn(settings, self.httpAddress());
  }

  /** Where to bind the peer port. */
  public Address peerListen() {
    return listenOn(settings, self.peerAddress());
  }

  public Credentials credentials() {
    return Credentials.readOwn(files.credentials(name()), self, trust);
  }

  public Tokens tokens(Token token) {
    return Tokens.read(files.token(token));
  }

  /** A board node's signing key, or a watch's vouch key. */
  public SigningKey nodeKey() {
    SigningKey key = KeyFiles.signingKey(files.nodeKey(name()));
    if (!key.publicKey().equals(self.publicKey())) {
      throw new ConfigException(
          files.nodeKey(name()),
          "it is not the key that trust.json names",
          "Restore this node's own key.");
    }
    return key;
  }

  /** The key of the board account that bears the name of this node's party. */
  public SigningKey accountKey() {
    return KeyFiles.signingKey(files.accountKey());
  }

  /** The operator's signing keys, as far as this node has them. */
  public List<SigningKey> signingKeys() {
    return KeyFiles.signingKeys(files);
  }

  /** By bank name: a gateway's for the banks that it serves, and the log's for all. */
  public Map<String, BankKey> bankKeys() {
    Map<String, BankKey> keys = new LinkedHashMap<>();
    if (role() == Role.GATEWAY) {
      banks().forEach(bank -> keys.put(bank.name(), bankKey(bank.name())));
      return keys;
    }
    for (String bank :
        Stream.concat(trust.bankNames().stream(), KeyFiles.banksWithKeys(files).stream())
            .distinct()
            .toList()) {
      try {
        keys.put(bank, bankKey(bank));
      } catch (ConfigException lacking) {
        // An amendment must not keep a replica down that missed its key: that bank waits instead.
        if (trust.foundingBankNames().contains(bank)) {
          throw lacking;
        }
      }
    }
    return keys;
  }

  /** One bank's key. A node may be given it ahead of the amendment that adds the bank. */
  public BankKey bankKey(String bank) {
    Optional<KnownBank> known = trust.bank(bank);
    if (known.isEmpty() && !KeyFiles.banksWithKeys(files).contains(bank)) {
      throw new ConfigException(
          files.settings(name()) + ": banks",
          "trust.json knows no bank called " + bank,
          "Use names from " + trust.bankNames() + ", or copy a new bank's key here first.");
    }
    return known
        .map(its -> KeyFiles.bankKey(files, its))
        .orElseGet(() -> KeyFiles.unlistedBankKey(files, bank));
  }

  /** The same node under a newer trust. */
  public NodeConfig with(Trust newer) {
    return new NodeConfig(self, newer, settings, files);
  }

  /** The watches whose vouches this ledger node or gateway accepts. */
  public Set<PublicKey> pinnedWatches() {
    List<PublicKey> pinned =
        trust.watchKeys().stream()
            .filter(key -> settings.pinnedWatches().contains(key.base64()))
            .distinct()
            .toList();
    if (pinned.isEmpty() || pinned.size() != Set.copyOf(settings.pinnedWatches()).size()) {
      throw new ConfigException(
          files.settings(name()) + ": pinned_watches",
          "it must list at least one key, and only keys of watches",
          "Copy the key of each watch that you rely on from trust.json.");
    }
    return new LinkedHashSet<>(pinned);
  }

  /** The banks that this gateway serves. */
  public List<BankSettings> banks() {
    return settings.banks();
  }

  /** The value in node.json, or else the default. */
  public long limit(Limit limit, long byDefault) {
    return settings.limits().getOrDefault(limit.key(), byDefault);
  }

  /**
   * The rate that each address may call at without a token. All of loopback is one address, and in
   * a local cluster it stands for every node, which must not crowd each other out.
   */
  public long publicRequestsPerSecond() {
    long sharing = self.https() ? 1 : trust.nodes().stream().filter(node -> !node.https()).count();
    return limit(Limit.PUBLIC_REQUESTS_PER_S, sharing * PUBLIC_REQUESTS_PER_SECOND);
  }

  private static Address listenOn(NodeSettings settings, Address advertised) {
    String host = settings.listen();
    return host == null ? advertised : new Address(host, advertised.port());
  }
}
