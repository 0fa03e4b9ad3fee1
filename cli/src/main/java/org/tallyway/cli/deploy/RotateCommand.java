package org.tallyway.cli.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.tallyway.ceremony.Joining;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.ceremony.Retiring;
import org.tallyway.cli.shell.Directory;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Group;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.client.board.RetirementCalls;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.config.Authority;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Retirements;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.http.HttpResult;
import org.tallyway.runtime.http.Request;
import org.tallyway.runtime.http.Response;
import org.tallyway.sandbox.cluster.ClusterFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "rotate",
    description = {
      "Replace TLS certificates or a bearer token, with no restart.",
      "A running node takes up a changed file within two seconds."
    },
    subcommands = {RotateCommand.Certificates.class, RotateCommand.BearerToken.class},
    footer = {"  tallyway rotate certificates", "  tallyway rotate token log"})
public final class RotateCommand extends Group {
  private static final String SPREAD =
      " For nodes on other machines, run `tallyway init pack` again and copy the result.";

  @Command(
      name = "certificates",
      description = "Give each of your nodes a new TLS key and certificate, good for two years.",
      footer = {
        "  tallyway rotate certificates --dir party",
        "  tallyway rotate certificates --retire --dir party"
      })
  static final class Certificates extends Subcommand {
    private static final String EXPIRY_METRIC = "tallyway_certificate_expiry_time_seconds ";

    @Option(
        names = "--retire",
        description =
            "Issue none, and have every node refuse your older ones, through the board. Run it once every node has its new one.")
    private boolean retire;

    @Option(
        names = "--force",
        description =
            "With --retire: go on though a running node still has an older one, and cut it off.")
    private boolean force;

    @Mixin private Directory directory = new Directory();

    @Override
    protected Exit run() {
      if (retire) {
        return retire();
      }
      List<String> nodes =
          PartyDirectory.all(directory.dir()).stream()
              .flatMap(party -> Joining.renewCertificates(party).stream())
              .map(Node::name)
              .toList();
      report(Map.of("nodes", nodes), "Issued " + nodes.size() + " certificates." + SPREAD);
      return Exit.DONE;
    }

    private Exit retire() {
      Set<String> parties = Retiring.olderCertificates(directory.dir());
      Retirements signed = Retiring.signed(directory.dir());
      // Nodes that have not been renewed must be heard too.
      Trust trust =
          Trust.read(PartyDirectory.all(directory.dir()).getFirst().trust()).retiringNone();
      try (var network = new Network(() -> trust)) {
        List<String> stale =
            force ? List.of() : staleNodes(signed.applyTo(trust), parties, network.http());
        if (!stale.isEmpty()) {
          throw new Failure(
              Exit.REFUSED,
              "the board was not told, since these still run with an older certificate: "
                  + String.join(", ", stale),
              "Pack them again, copy the packs, and repeat this. To cut them off, add --force.");
        }
        long told = new RetirementCalls(network.http()).publish(signed, trust);
        if (told < Genesis.QUORUM) {
          throw new Failure(
              Exit.UNKNOWN,
              "only "
                  + told
                  + " board nodes took the retirement, so other nodes may still accept your older certificates",
              "Check the board with `tallyway status`, and this machine's date. Then repeat this.");
        }
      }
      report(
          Map.of("parties", parties.stream().sorted().toList()),
          "The board has the retirement. Within seconds, every node refuses your older certificates.");
      return Exit.DONE;
    }

    /** The parties' nodes that answer, and say that they use a retired certificate. */
    private static List<String> staleNodes(Trust trust, Set<String> parties, HttpClient http) {
      return trust.nodes().stream()
          .filter(node -> parties.contains(node.party()))
          .filter(
              node ->
                  expiryOf(node, http)
                      .filter(
                          end ->
                              Authority.startOf(end)
                                  < trust.certificatesFrom().getOrDefault(node.party(), 0L))
                      .isPresent())
          .map(Node::name)
          .toList();
    }

    private static Optional<Long> expiryOf(Node node, HttpClient http) {
      HttpResult result =
          http.send(Request.get(node.url(), "/metrics", Duration.ofSeconds(3))).join();
      return result instanceof HttpResult.Answered(Response reply)
          ? new String(reply.body(), UTF_8)
              .lines()
              .filter(line -> line.startsWith(EXPIRY_METRIC))
              .map(line -> (long) Double.parseDouble(line.substring(EXPIRY_METRIC.length())))
              .findFirst()
          : Optional.empty();
    }
  }

  @Command(
      name = "token",
      description =
          "Add a new token beside the old one; then, once callers have it, retire the old.",
      footer = {"  tallyway rotate token log", "  tallyway rotate token log --retire"})
  static final class BearerToken extends Subcommand {
    @Parameters(paramLabel = "KIND", description = "log, gateway, fetch, index or admin.")
    private Token kind = Token.LOG;

    @Option(names = "--retire", description = "Keep only the newest token.")
    private boolean retire;

    @Mixin private Directory directory = new Directory();

    @Override
    protected Exit run() {
      List<Path> files =
          PartyDirectory.all(directory.dir()).stream()
              .filter(party -> kind != Token.GATEWAY || !onlyCallsGateways(party))
              .filter(party -> Files.exists(party.token(kind)) || lacksFetchToken(party))
              .map(party -> party.token(kind))
              .toList();
      if (files.isEmpty() || kind == Token.SANDBOX) {
        throw new Failure(
            Exit.USAGE,
            directory.dir() + " has no " + kind.label() + " token of its own to rotate",
            "Run this in the directory of the party whose nodes ask for it.");
      }
      for (Path file : files) {
        Tokens old = Files.exists(file) ? Tokens.read(file) : Tokens.of();
        (retire ? Tokens.of(old.newest()) : old.withFresh()).write(file);
      }
      if (kind == Token.GATEWAY) {
        Rehearsal.handOverGatewayToken(directory.dir());
      }
      if (kind == Token.LOG || kind == Token.GATEWAY) {
        ClusterFile.updateToken(directory.dir(), kind, Tokens.read(files.getFirst()).newest());
      }
      String done =
          retire
              ? "Only the newest token is accepted now."
              : "The first line of "
                  + files.getFirst()
                  + " is the new token. Give it to the callers, then run this with --retire.";
      report(Map.of("files", files.stream().map(Path::toString).toList()), done + SPREAD);
      return Exit.DONE;
    }

    /** Releases before 0.5.0 made none. */
    private boolean lacksFetchToken(PartyDirectory party) {
      return kind == Token.FETCH
          && !retire
          && Files.exists(party.token(Token.GATEWAY))
          && !onlyCallsGateways(party);
    }

    /** The operator holds a copy of the gateways' token, for its log. */
    private static boolean onlyCallsGateways(PartyDirectory party) {
      return Files.exists(party.token(Token.LOG))
          && Trust.read(party.trust()).nodes(Role.GATEWAY).stream()
              .noneMatch(gateway -> Files.exists(party.node(gateway.name())));
    }
  }
}
