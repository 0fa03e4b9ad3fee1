package org.tallyway.cli.worker;

import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Terminal;
import org.tallyway.client.statement.AccountHistory;
import org.tallyway.client.statement.CertifiedCount;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.StatementSink;
import org.tallyway.client.statement.Verdict;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.receipt.Reference;
import org.tallyway.protocol.window.Windows;

/** Looks for one line of a bank statement among the entries. */
final class ReferenceSearch implements StatementSink {
  private final Reference wanted;
  private final Genesis genesis;
  private @Nullable StatementEntry found;
  private boolean covered;

  ReferenceSearch(String text, Genesis genesis) {
    this.genesis = genesis;
    wanted =
        Reference.findIn(text, genesis)
            .orElseThrow(
                () ->
                    new Failure(
                        Exit.REFUSED,
                        "that text holds no reference of this deployment, so it is not in the statement",
                        "A reference looks like " + new Reference(0, 5).format(genesis) + "."));
  }

  @Override
  public void begin(AccountHistory history) {
    covered =
        history.counts().stream()
            .map(CertifiedCount::window)
            .anyMatch(
                counted ->
                    counted.lane() == wanted.lane()
                        && counted.window() >= Windows.windowOf(wanted.slot()));
  }

  @Override
  public void entry(StatementEntry entry) {
    if (entry.reference().equals(wanted)) {
      found = entry;
    }
  }

  boolean isFound() {
    return found != null;
  }

  String sentence(Verdict verdict) {
    String reference = wanted.format(genesis);
    if (found != null) {
      return Terminal.printable(
          reference
              + " is in the statement: "
              + found.decision().map(Words::decision).orElse("it cannot be read")
              + ".");
    }
    if (!covered) {
      return reference
          + " is NOT in the statement: its slot is not sealed. If the payment is new, try again in a minute.";
    }
    return reference
        + (verdict.complete()
            ? " is NOT in the statement. Either the passbook is not this account's, or the bank acted on something that is not in the log."
            : " is NOT among the entries shown, and the statement is not complete.");
  }
}
