package org.tallyway.cli.deploy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.tallyway.ceremony.Joining;
import org.tallyway.ceremony.Rehearsal;
import org.tallyway.ceremony.Retiring;
import org.tallyway.cli.shell.Directory;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Group;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.PartyDirectory;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Tokens;
import org.tallyway.runtime.config.Trust;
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
    @Option(
        names = "--retire",
        description =
            "Issue none, and have trust.json refuse your older ones. Run it once every node has its new one.")
    private boolean retire;

    @Mixin private Directory directory = new Directory();

    @Override
    protected Exit run() {
      if (retire) {
        report(
            Map.of(
                "parties", Retiring.olderCertificates(directory.dir()).stream().sorted().toList()),
            "Your trust.json now refuses your older certificates. Send it to the other parties, for `tallyway init merge`."
                + SPREAD);
        return Exit.DONE;
      }
      List<String> nodes =
          PartyDirectory.all(directory.dir()).stream()
              .flatMap(party -> Joining.renewCertificates(party).stream())
              .map(Node::name)
              .toList();
      report(Map.of("nodes", nodes), "Issued " + nodes.size() + " certificates." + SPREAD);
      return Exit.DONE;
    }
  }

  @Command(
      name = "token",
      description =
          "Add a new token beside the old one; then, once callers have it, retire the old.",
      footer = {"  tallyway rotate token log", "  tallyway rotate token log --retire"})
  static final class BearerToken extends Subcommand {
    @Parameters(paramLabel = "KIND", description = "log, gateway or admin.")
    private Token kind = Token.LOG;

    @Option(names = "--retire", description = "Keep only the newest token.")
    private boolean retire;

    @Mixin private Directory directory = new Directory();

    @Override
    protected Exit run() {
      List<Path> files =
          PartyDirectory.all(directory.dir()).stream()
              .filter(party -> kind != Token.GATEWAY || !onlyCallsGateways(party))
              .map(party -> party.token(kind))
              .filter(Files::exists)
              .toList();
      if (files.isEmpty() || kind == Token.SANDBOX) {
        throw new Failure(
            Exit.USAGE,
            directory.dir() + " has no " + kind.label() + " token of its own to rotate",
            "Run this in the directory of the party whose nodes ask for it.");
      }
      for (Path file : files) {
        Tokens old = Tokens.read(file);
        (retire ? Tokens.of(old.newest()) : old.withFresh()).write(file);
      }
      if (kind == Token.GATEWAY) {
        Rehearsal.handOverGatewayToken(directory.dir());
      }
      if (kind != Token.ADMIN) {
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

    /** The operator holds a copy of the gateways' token, for its log. */
    private static boolean onlyCallsGateways(PartyDirectory party) {
      return Files.exists(party.token(Token.LOG))
          && Trust.read(party.trust()).nodes(Role.GATEWAY).stream()
              .noneMatch(gateway -> Files.exists(party.node(gateway.name())));
    }
  }
}
