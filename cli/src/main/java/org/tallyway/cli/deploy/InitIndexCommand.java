package org.tallyway.cli.deploy;

import java.util.Map;
import org.tallyway.ceremony.IndexSetup;
import org.tallyway.cli.shell.Directory;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.runtime.config.Address;
import org.tallyway.runtime.config.PartyDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "index",
    description = {
      "Set up the operator's index, which serves search, totals and export.",
      "It holds personal data in the clear. Run this again to give it another address."
    },
    footer = "  tallyway init index records.acme.example:7200")
public final class InitIndexCommand extends Subcommand {
  @Parameters(paramLabel = "HOST:PORT", description = "Where the log nodes reach it.")
  private String address = "";

  @Mixin private Directory directory = new Directory();

  @Override
  protected Exit run() {
    Address parsed;
    try {
      parsed = Address.parse(address);
    } catch (IllegalArgumentException malformed) {
      throw new Failure(Exit.USAGE, "that is no address", "Write it as HOST:PORT.");
    }
    IndexSetup.place(directory.party(PartyDirectory::signingKeys), parsed);
    report(
        Map.of("url", parsed.url()),
        "Set up. Run `tallyway init pack` for the index and again for each log node, and copy the packs. Then run `tallyway node index`.");
    return Exit.DONE;
  }
}
