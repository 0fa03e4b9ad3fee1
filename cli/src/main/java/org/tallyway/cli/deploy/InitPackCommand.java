package org.tallyway.cli.deploy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.tallyway.ceremony.IndexSetup;
import org.tallyway.ceremony.Packing;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.replication.GroupMarker;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.IndexSettings;
import org.tallyway.runtime.config.NodeConfig;
import org.tallyway.runtime.config.PartyDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "pack",
    description = {
      "Gather what one node's machine needs, and no other secret.",
      "Move the result there, and keep no copy. Pack again after a rotation, or for a new machine."
    },
    footer =
        "  tallyway init pack log-0-a --out pack && rsync -a pack/ a:/var/lib/tallyway && rm -r pack")
public final class InitPackCommand extends Subcommand {
  @Mixin private OwnNode node = new OwnNode();

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Where to put the files.")
  private Path to = Path.of("");

  @Override
  protected Exit run() throws IOException {
    var pack = new PartyDirectory(to.toAbsolutePath().normalize());
    Optional<PartyDirectory> index = node.ofIndex();
    if (index.isPresent()) {
      Address address = IndexSettings.read(index.get()).address();
      IndexSetup.pack(index.get(), pack);
      return packed(IndexSettings.NAME, address);
    }
    NodeConfig config = node.config();
    Packing.pack(config, pack, GroupMarker::in);
    return packed(config.name(), config.self().httpAddress());
  }

  private Exit packed(String name, Address address) {
    report(
        Map.of("out", to.toString()),
        "Move "
            + to
            + " to "
            + address.host()
            + ", keeping its modes, and give it to `tallyway node "
            + name
            + "` as --dir.");
    return Exit.DONE;
  }
}
