package org.tallyway.cli.deploy;

import java.io.IOException;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.records.IndexNode;
import org.tallyway.replication.GroupMarker;
import org.tallyway.runtime.NodeProcess;
import org.tallyway.runtime.config.NodeConfig;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "node",
    description = {
      "Run one node in the foreground.",
      "SIGTERM stops it in good order, and hands over leadership first."
    },
    footer = "  tallyway node log-0-a --dir /var/lib/tallyway")
public final class NodeCommand extends Subcommand {
  @Mixin private OwnNode node = new OwnNode();

  @Override
  protected Exit run() throws IOException {
    node.ofIndex().ifPresent(files -> NodeProcess.runIndex(files, () -> new IndexNode(files)));
    NodeConfig config = node.config();
    GroupMarker.fetch(config);
    NodeProcess.run(config, Roles::start);
    return Exit.DONE;
  }
}
