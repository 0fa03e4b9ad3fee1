package org.tallyway.cli.worker;

import java.util.Map;
import java.util.TreeMap;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.Trust;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "passbook",
    description = {
      "Print an account's passbook, for the bank to hand to the worker.",
      "It is a secret: it opens the account's whole history, though it cannot move money."
    },
    footer = "  tallyway passbook --bank bank-3 --account DE89370400440532013000 --link")
public final class PassbookCommand extends Subcommand {
  @Option(names = "--bank", required = true, paramLabel = "B", description = "The bank's name.")
  private String bank = "";

  @Option(
      names = "--account",
      required = true,
      paramLabel = "A",
      description = "The account, in any spacing and letter case.")
  private String account = "";

  @Option(names = "--link", description = "Print the address of the worker's page instead.")
  private boolean link;

  @Mixin private Target target = new Target();

  @Override
  protected Exit run() {
    Trust trust = target.trust();
    BankKey key = target.bankKey(bank);
    String passbook;
    try {
      passbook = key.passbook(account).format(trust.genesis());
    } catch (InvalidException notAnAccount) {
      throw new Failure(Exit.USAGE, notAnAccount.getMessage(), "Check --account.");
    }
    if (!link) {
      report(Map.of("passbook", passbook), passbook);
      return Exit.DONE;
    }
    // A fragment stays in the browser, so the watch never sees the passbook.
    String address = Deployment.watches(trust).getFirst().resolve("/") + "#" + passbook;
    report(new TreeMap<>(Map.of("passbook", passbook, "link", address)), address);
    return Exit.DONE;
  }
}
