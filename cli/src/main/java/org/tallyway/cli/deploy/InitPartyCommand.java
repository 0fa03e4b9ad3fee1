package org.tallyway.cli.deploy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.tallyway.cli.shell.Directory;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.runtime.ceremony.NewParty;
import org.tallyway.runtime.ceremony.Seat;
import org.tallyway.runtime.config.PartyDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "party",
    description = "Make your own keys, and the public card that you send to the other parties.",
    footer =
        "  tallyway init party --name acme --node log-0-a=a.acme.example:7100 \\%n      --node log-0-b=b.acme.example:7100 --node log-0-c=c.acme.example:7100")
public final class InitPartyCommand extends Subcommand {
  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Your party's name, which is also its board account's.")
  private String name = "";

  @Option(
      names = "--node",
      converter = SeatConverter.class,
      paramLabel = SeatConverter.LABEL,
      description = SeatConverter.HELP)
  private List<Seat> seats = new ArrayList<>();

  @Option(
      names = "--bank",
      split = ",",
      paramLabel = "BANK",
      description = "A bank whose key you make.")
  private List<String> banks = new ArrayList<>();

  @Mixin private Directory directory = new Directory();

  @Override
  protected Exit run() {
    PartyDirectory files = new PartyDirectory(directory.dir());
    try {
      NewParty.create(files, name, seats, banks);
    } catch (IllegalArgumentException e) {
      throw new Failure(Exit.USAGE, String.valueOf(e.getMessage()), "Choose another.");
    }
    String handOver =
        banks.isEmpty()
            ? " Everything else in the directory is secret."
            : "\nGive keys/banks to the operator and the payment side, privately. The rest is yours alone.";
    report(
        Map.of("card", files.card().toString()),
        "Send " + files.card() + " to the other parties." + handOver);
    return Exit.DONE;
  }
}
