package org.tallyway.cli.worker;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.statement.WorkerLinks;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.Slips;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.Trust;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "passbook",
    description = {
      "Print an account's passbook, for the bank to hand to the worker. A platform uses `passbooks`.",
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

  // It gains the statement of an account that was logged before the log's checks would have refused
  // it. It is off because a mistyped account has a passbook too, whose statement is whole and
  // empty. Turn it on for an account that the bank has paid. See journal/one-certified-moment.md.
  @Option(
      names = "--unchecked",
      description = "Take an account that the log refuses today, but has decisions about.")
  private boolean unchecked;

  @Mixin private Target target = new Target();

  @Override
  protected Exit run() {
    Trust trust = target.trust();
    BankKey key = target.bankKey(bank);
    String passbook;
    try {
      if (!unchecked) {
        requireLoggable(key);
      }
      passbook = key.passbook(account).format(trust.genesis());
    } catch (InvalidException notAnAccount) {
      throw new Failure(Exit.USAGE, notAnAccount.getMessage(), "Check --account.");
    }
    if (!link) {
      report(Map.of("passbook", passbook), passbook);
      return Exit.DONE;
    }
    var _ = Deployment.watches(trust);
    List<String> links = WorkerLinks.to(passbook, trust);
    report(
        new TreeMap<>(Map.of("passbook", passbook, "link", links.getFirst(), "links", links)),
        links.getFirst());
    if (!json) {
      links.stream().skip(1).forEach(other -> err().println("If that does not open: " + other));
    }
    return Exit.DONE;
  }

  /** Refuses an account as the log would, by putting a decision about it to the log's checks. */
  private void requireLoggable(BankKey key) {
    Decision trial =
        Decision.of("id", "worker", Kind.PAY, 1, "EUR", bank, account, null, null, null);
    // With no form in this directory, the log may still have one that allows more than the usual.
    AccountForm form = key.accounts().equals(AccountForm.USUAL) ? AccountForm.WORD : key.accounts();
    Optional<String> slip = Slips.in(key.accounts().spell(trial), form);
    if (form.equals(AccountForm.WORD) && form.faultOf(trial.account()).isPresent()) {
      throw new Failure(
          Exit.USAGE,
          "account must be 1 to 34 ASCII letters and digits",
          "Check --account. If the bank's accounts have another form, put its "
              + bank
              + ".accounts beside its key.");
    } else if (slip.isPresent()) {
      throw new InvalidException(slip.get());
    }
  }
}
