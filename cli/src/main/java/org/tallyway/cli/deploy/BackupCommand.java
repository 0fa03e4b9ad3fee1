package org.tallyway.cli.deploy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Subcommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = {
      "Copy a node's state, with checksums.",
      "A log, ledger or watch node may be running. Stop a board node first. Keys are not included."
    },
    footer = "  tallyway backup log-0-c --to /mnt/backups/log-0-c-monday")
public final class BackupCommand extends Subcommand {
  @Mixin private OwnNode node = new OwnNode();

  @Option(names = "--to", required = true, paramLabel = "DIR", description = "A new directory.")
  private Path to = Path.of("");

  @Override
  protected Exit run() throws IOException {
    Backup backup = Backup.take(node.config(), to.toAbsolutePath().normalize());
    int files = backup.files().size();
    report(Map.of("files", files), "Copied " + files + " files to " + to + ".");
    return Exit.DONE;
  }
}
