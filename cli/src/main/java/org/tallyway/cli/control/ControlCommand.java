package org.tallyway.cli.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.control.LogControls;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.text.Terminal;
import picocli.CommandLine.Mixin;

/** A command that makes calls of {@link LogControls}. */
abstract class ControlCommand extends Subcommand {
  @Mixin Target target = new Target();

  abstract Exit run(LogControls log);

  @Override
  protected final Exit run() {
    try (var network = new Network(target::trust)) {
      return run(new LogControls(network.http(), target.urls(Role.LOG), target.token(Token.LOG)));
    } catch (Problem problem) {
      if (problem.status() >= 500) {
        throw new Failure(
            Exit.UNKNOWN, "the outcome is unknown", problem.detail() + " See `tallyway status`.");
      }
      throw new Failure(
          problem.status() > 403 ? Exit.REFUSED : Exit.USAGE,
          "the log answered HTTP " + problem.status(),
          problem.detail());
    }
  }

  final <T> void print(T value, Json.Writer<T> writer, String text) {
    out().println(json ? new String(Json.write(value, writer), UTF_8) : Terminal.printable(text));
  }
}
