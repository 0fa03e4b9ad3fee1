package org.tallyway.cli.scale;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.tallyway.sandbox.scale.Findings;
import org.tallyway.sandbox.scale.Restart;
import org.tallyway.sandbox.scale.Site;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "restart",
    description =
        "Kill a log replica or a watch, start it, and time it until it proves the newest seal.",
    footer = "  tallyway scale restart log-0-1")
final class RestartCommand extends ScenarioCommand {
  @Parameters(paramLabel = "NAME", arity = "1..*", description = "The node, or all of a lane's.")
  private List<String> nodes = new ArrayList<>();

  @Option(
      names = "--empty",
      description = "Delete its data first. A watch then needs every entry to be kept.")
  private boolean empty;

  @Option(names = "--timeout", paramLabel = "SECONDS", description = "Default: 1800")
  private int timeoutSeconds = 1800;

  @Override
  Findings runOn(Site site) throws IOException, InterruptedException {
    return Restart.run(site, nodes, empty, Duration.ofSeconds(timeoutSeconds));
  }
}
