package org.tallyway.cli.deploy;

import java.util.Optional;
import org.tallyway.cli.shell.Directory;
import org.tallyway.runtime.config.IndexSettings;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import picocli.CommandLine.Parameters;

/** The arguments that name a node whose files are on this machine. */
final class OwnNode extends Directory {
  @Parameters(index = "0", paramLabel = "NAME", description = "The node's name in trust.json.")
  private String name = "";

  /** The operator's directory, if the name is that of its index. */
  Optional<PartyDirectory> ofIndex() {
    return name.equals(IndexSettings.NAME)
        ? Optional.of(party(PartyDirectory::index))
        : Optional.empty();
  }

  NodeConfig config() {
    return NodeConfig.load(party(party -> party.settings(name)), name);
  }
}
