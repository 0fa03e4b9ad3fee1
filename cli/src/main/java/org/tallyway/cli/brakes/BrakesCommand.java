package org.tallyway.cli.brakes;

import java.nio.charset.StandardCharsets;
import java.util.Set;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.brakes.Brakes;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.Problem;
import org.tallyway.runtime.json.Json;
import picocli.CommandLine.Mixin;

/** A command that makes one call about limits or a batch. */
abstract class BrakesCommand extends Subcommand {
  @Mixin private Target target = new Target();

  abstract Exit run(Brakes log);

  @Override
  protected final Exit run() {
    try (var network = new Network(target::trust)) {
      return run(new Brakes(network.http(), target.urls(Role.LOG), target.token(Token.LOG)));
    } catch (Problem problem) {
      if (problem.reason().equals(Brakes.WOULD_LIFT)) {
        throw new Failure(
            Exit.REFUSED,
            problem.detail().replaceFirst("\\.$", ""),
            "Nothing was changed. To lift a limit, give it as CUR=none.");
      }
      throw Set.of("own_batch", "no_such_batch", "mismatch", "cancelled").contains(problem.reason())
          ? new Failure(
              Exit.REFUSED, problem.detail().replaceFirst("\\.$", ""), "Nothing was changed.")
          : Failure.of(problem);
    }
  }

  final void print(Json.Fields fields, String text) {
    out().println(json ? new String(Json.object(fields), StandardCharsets.UTF_8) : text);
  }
}
