package org.tallyway.cli.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Optional;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.log.LogAdmin;
import org.tallyway.client.log.LogState;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Json;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that gives the log an order, and waits for it to take effect. */
abstract class OrderCommand extends Subcommand {
  @Mixin Target target = new Target();

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait. Default: ${DEFAULT-VALUE}")
  int timeoutSeconds = 30;

  @Mixin ReasonOption reason = new ReasonOption();

  abstract Optional<LogState> give(LogAdmin log, Duration patience) throws InterruptedException;

  /** What to tell the operator, or a {@link Failure} if the order has not taken effect. */
  abstract String conclude(LogState state) throws InterruptedException;

  @Override
  protected final Exit run() throws InterruptedException {
    LogState state;
    try (var network = new Network(target::trust)) {
      var log =
          new LogAdmin(
              network.http(), target.urls(Role.LOG), target.token(Token.LOG), reason.text());
      state = give(log, Duration.ofSeconds(timeoutSeconds)).orElseThrow(OrderCommand::unanswered);
    } catch (Problem refusal) {
      throw new Failure(
          Exit.USAGE,
          "the log answered HTTP " + refusal.status(),
          refusal.status() == 401
              ? "Check that --dir or --token-file gives the log's token."
              : refusal.detail());
    }
    if (json) {
      out().println(new String(Json.object(state::writeFields), UTF_8));
    }
    String conclusion = conclude(state);
    if (!json) {
      out().println(conclusion);
    }
    return Exit.DONE;
  }

  private static Failure unanswered() {
    return new Failure(
        Exit.UNKNOWN,
        "the log is out of reach, or one of its lanes has no leader",
        "Check `tallyway status`, then run the command again.");
  }
}
