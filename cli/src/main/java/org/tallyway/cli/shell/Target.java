package org.tallyway.cli.shell;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.board.Canvass;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.AdminTokens;
import org.tallyway.runtime.config.JsonFiles;
import org.tallyway.runtime.config.KeyFiles;
import org.tallyway.runtime.config.KnownBank;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.PrivateFiles;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.config.Trust;
import org.tallyway.sandbox.cluster.LocalCluster;
import picocli.CommandLine.Option;

/** The options that say which deployment a command talks to. Use it as a mixin. */
public final class Target extends Directory {
  @Option(
      names = "--trust",
      order = 91,
      paramLabel = "FILE",
      description = "The deployment's public trust file. Default: DIR/trust.json")
  private @Nullable Path trustFile;

  @Option(
      names = "--log",
      order = 92,
      paramLabel = "URL",
      split = ",",
      description = "Log nodes to use in place of those in the trust file.")
  private List<URI> logs = new ArrayList<>();

  @Option(
      names = "--gateway",
      order = 93,
      paramLabel = "URL",
      split = ",",
      description = "Gateways to use in place of those in the trust file.")
  private List<URI> gateways = new ArrayList<>();

  @Option(
      names = "--token-file",
      order = 94,
      paramLabel = "FILE",
      description = "A file holding the bearer token. Default: the one in DIR.")
  private @Nullable Path tokenFile;

  private @Nullable Trust trust;

  public Trust trust() {
    if (trust == null) {
      trust = Trust.read(trustFile == null ? new PartyDirectory(dir()).trust() : trustFile);
    }
    return trust;
  }

  /**
   * The trust file with the board's later amendments, which {@link #trust} gives from now on. If
   * the board is out of reach, it is the file as it is. The file is not changed.
   */
  public Trust currentTrust() {
    return canvass().trust();
  }

  /** As {@link #currentTrust}, with a height that rests on no one node's word. */
  public Canvass canvass() {
    var known = new AtomicReference<>(trust());
    try (var network = new Network(known::get)) {
      Canvass found = Canvass.take(trust(), BoardTransport.overHttp(network.http()), known::set);
      trust = found.trust();
      return found;
    }
  }

  /** Reads the trust file afresh, changes it, and saves it there and for each party within DIR. */
  public void amendTrust(UnaryOperator<Trust> change) {
    trust = null;
    Trust changed = change.apply(trust());
    if (trustFile == null) {
      LocalCluster.publish(dir(), changed);
    } else {
      PrivateFiles.publish(trustFile, JsonFiles.text(changed));
    }
    trust = changed;
  }

  /** Empty for a caller who gave only addresses and a token. */
  public Optional<Trust> trustIfKnown() {
    boolean known = trustFile != null || Files.exists(new PartyDirectory(dir()).trust());
    return known ? Optional.of(trust()) : Optional.empty();
  }

  /** Where to reach a role: as given by option, or else as the trust file says. */
  public List<URI> urls(Role role) {
    List<URI> given = role == Role.LOG ? logs : role == Role.GATEWAY ? gateways : List.of();
    return given.isEmpty()
        ? trust().nodes(role).stream().map(Node::url).toList()
        : given.stream().map(Target::requireSafe).toList();
  }

  /** The key that a bank shares with the operator and the payment side. */
  public BankKey bankKey(String bank) {
    KnownBank known =
        trust()
            .bank(bank)
            .or(() -> currentTrust().bank(bank))
            .orElseThrow(
                () ->
                    new Failure(
                        Exit.USAGE,
                        "this deployment has no bank of that name",
                        "Use one of: " + String.join(", ", trust().bankNames()) + "."));
    return KeyFiles.bankKey(party(party -> party.bankKey(known.name())), known);
  }

  /** Fails unless that bank moves no money. */
  public void requireMirror(String bank) {
    if (!trust().mirrorBankNames().contains(bank)
        && !currentTrust().mirrorBankNames().contains(bank)) {
      throw new Failure(
          Exit.USAGE,
          "this deployment has no mirror bank of that name",
          "Add one with `tallyway amend propose add-bank mirror-NAME`, as docs/shadow.md says.");
    }
  }

  /** The form of a bank's accounts, if DIR holds it, and else the usual one. */
  public AccountForm accountForm(String bank) {
    return KeyFiles.accountForm(party(party -> party.accountForm(bank)), bank);
  }

  /** The log, gateway or sandbox token. */
  public String token(Token token) {
    return token(party(party -> party.token(token)), token);
  }

  /** Whether the caller may have a node's admin token: it gave one, or DIR runs that node. */
  public boolean commands(Node node) {
    return tokenFile != null
        || Stream.of(new PartyDirectory(dir()), PartyDirectory.within(dir(), node.party()))
            .anyMatch(party -> Files.exists(party.settings(node.name())));
  }

  /** The token with which a node's own party commands it, and which opens no other role. */
  public String adminToken(Node node) {
    PartyDirectory own = party(party -> party.settings(node.name()));
    boolean held =
        Files.exists(AdminTokens.file(own, node.role())) || Files.exists(own.token(Token.ADMIN));
    return tokenFile == null && held
        ? AdminTokens.of(own, node.role()).newest()
        : token(own, Token.ADMIN);
  }

  private String token(PartyDirectory party, Token token) {
    if (tokenFile != null) {
      try {
        return Tokens.parse(tokenFile, new String(Files.readAllBytes(tokenFile), UTF_8)).newest();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    if (!Files.exists(party.token(token))) {
      throw new Failure(
          Exit.USAGE,
          "there is no " + token.label() + " token in " + dir(),
          "Give --token-file or --dir, or start a local cluster with `tallyway up`.");
    }
    return Tokens.read(party.token(token)).newest();
  }

  /** A token must not cross a network in the clear. */
  private static URI requireSafe(URI url) {
    boolean safe =
        url.getHost() != null
            && ("https".equals(url.getScheme())
                || ("http".equals(url.getScheme()) && Address.isLoopback(url.getHost())));
    if (!safe) {
      throw new Failure(
          Exit.USAGE,
          url + " is not an address that Tallyway sends to",
          "Write https://HOST:PORT, or http://127.0.0.1:PORT for this machine.");
    }
    return url;
  }
}
