package org.tallyway.cli.deploy;

import org.tallyway.cli.shell.Directory;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.runtime.NodeProcess;
import org.tallyway.runtime.config.NodeConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "node",
    description = {
      "Run one node in the foreground.",
      "SIGTERM stops it in good order, and hands over leadership first."
    },
    footer = "  tallyway node log-0-a --dir /var/lib/tallyway")
public final class NodeCommand extends Subcommand {
  @Parameters(paramLabel = "NAME", description = "The node's name in trust.json.")
  private String name = "";

  @Mixin private Directory directory = new Directory();

  @Override
  protected Exit run() {
    NodeProcess.run(
        NodeConfig.load(directory.party(party -> party.settings(name)), name), Roles::start);
    return Exit.DONE;
  }
}
