package org.tallyway.cli.control;

import java.time.Instant;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Group;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.client.control.LogControls;
import org.tallyway.client.control.NamedToken;
import org.tallyway.runtime.http.Scope;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = "Create, list and revoke the tokens of the log's callers.",
    subcommands = {
      TokenCommand.Create.class,
      TokenCommand.Listing.class,
      TokenCommand.Revoke.class
    },
    footer = "  tallyway token create engine --scopes pay,read > engine.token")
public final class TokenCommand extends Group {
  @Command(
      name = "create",
      description = "Make a token, and print its secret, which is shown only now.",
      footer = "  tallyway token create engine --scopes pay,read --expires 90d > engine.token")
  static final class Create extends ControlCommand {
    @Parameters(
        paramLabel = "NAME",
        description = "The caller's name, which is kept with all that it does.")
    String name = "";

    @Option(
        names = "--scopes",
        required = true,
        split = ",",
        paramLabel = "SCOPE",
        description = "Any of read, pay, cancel, freeze, approve, passbook and admin.")
    Set<Scope> scopes = EnumSet.noneOf(Scope.class);

    @Mixin Expiry expiry = new Expiry();

    @Mixin ReasonOption reason = new ReasonOption();

    @Override
    Exit run(LogControls log) {
      String secret = log.createToken(name, scopes, expiry.time(), reason.text());
      report(new TreeMap<>(Map.of("name", name, "token", secret)), secret);
      return Exit.DONE;
    }
  }

  @Command(
      name = "list",
      description = "List every token, without its secret.",
      footer = "  tallyway token list")
  static final class Listing extends ControlCommand {
    @Override
    Exit run(LogControls log) {
      for (NamedToken token : log.tokens()) {
        print(
            token,
            NamedToken::write,
            "%-20s %-24s %s"
                .formatted(token.name(), String.join(",", token.scopeCodes()), standing(token)));
      }
      return Exit.DONE;
    }

    private static String standing(NamedToken token) {
      if (token.revokedAtMs() != 0) {
        return "revoked " + Instant.ofEpochMilli(token.revokedAtMs());
      } else if (token.expiresAtMs() == 0) {
        return "valid";
      }
      return (token.isValidAt(System.currentTimeMillis()) ? "valid until " : "expired ")
          + Instant.ofEpochMilli(token.expiresAtMs());
    }
  }

  @Command(
      name = "revoke",
      description = "End a token on every node. What it has logged is still paid.",
      footer = "  tallyway token revoke engine --reason leaked")
  static final class Revoke extends ControlCommand {
    @Parameters(paramLabel = "NAME", description = "The token's name.")
    String name = "";

    @Mixin ReasonOption reason = new ReasonOption();

    @Override
    Exit run(LogControls log) {
      log.revokeToken(name, reason.text());
      report(
          Map.of("name", name),
          "No node takes that token now. Payouts that it has logged still go out, unless you run `tallyway freeze`.");
      return Exit.DONE;
    }
  }
}
