package org.tallyway.cli.deploy;

import org.tallyway.cli.shell.Directory;
import org.tallyway.runtime.config.NodeConfig;
import picocli.CommandLine.Parameters;

/** The arguments that name a node whose files are on this machine. */
final class OwnNode extends Directory {
  @Parameters(index = "0", paramLabel = "NAME", description = "The node's name in trust.json.")
  private String name = "";

  NodeConfig config() {
    return NodeConfig.load(party(party -> party.settings(name)), name);
  }
}
