package org.tallyway.cli.control;

import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.EnumSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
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
    private static final Pattern SPAN = Pattern.compile("([0-9]{1,9})([smhd])");
    private static final Map<String, ChronoUnit> UNITS =
        Map.of(
            "s",
            ChronoUnit.SECONDS,
            "m",
            ChronoUnit.MINUTES,
            "h",
            ChronoUnit.HOURS,
            "d",
            ChronoUnit.DAYS);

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

    @Option(
        names = "--expires",
        paramLabel = "WHEN",
        description =
            "A span such as 90d, 12h, 30m or 10s, a date, or an RFC 3339 time. Default: never")
    @Nullable String expires;

    @Mixin ReasonOption reason = new ReasonOption();

    @Override
    Exit run(LogControls log) {
      String secret =
          log.createToken(
              name, scopes, Optional.ofNullable(expires).map(Create::time), reason.text());
      report(new TreeMap<>(Map.of("name", name, "token", secret)), secret);
      return Exit.DONE;
    }

    private static Instant time(String when) {
      Matcher span = SPAN.matcher(when);
      try {
        if (span.matches()) {
          return Instant.now().plus(Long.parseLong(span.group(1)), UNITS.get(span.group(2)));
        }
        return Instant.ofEpochMilli(
            OffsetDateTime.parse(when.contains(":") ? when : when + "T00:00Z")
                .toInstant()
                .toEpochMilli());
      } catch (DateTimeException | ArithmeticException unreadable) {
        throw new Failure(
            Exit.USAGE,
            "--expires is not a span or a time",
            "Write it as 90d, 12h, 2030-01-31 or 2030-01-31T12:00:00Z.");
      }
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
