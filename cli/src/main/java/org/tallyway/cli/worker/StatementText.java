package org.tallyway.cli.worker;

import java.io.PrintWriter;
import java.util.Objects;
import org.tallyway.client.statement.StatementEntry;
import org.tallyway.client.statement.StatementSink;
import org.tallyway.client.statement.Verdict;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.text.Terminal;

/** Prints a statement for a terminal, one entry a line. */
record StatementText(PrintWriter out, Genesis genesis, SeparateTotals totals)
    implements StatementSink {
  @Override
  public void entry(StatementEntry entry) {
    print(entry, "");
  }

  void print(StatementEntry entry, String ending) {
    String what =
        entry
            .decision()
            .map(
                decision ->
                    String.format(
                        "%-8s %16s  %-9s  %s",
                        decision.kind().code(),
                        Words.amount(decision),
                        entry.outcome().code(),
                        Objects.requireNonNullElse(decision.reason(), "")
                            + Words.replaced(decision)))
            .orElse("an entry that the passbook does not open");
    out.println(
        Terminal.printable(
                String.format(
                    "%s  %-24s %s%s%s%s",
                    Words.time(entry.sealedAt()),
                    entry.reference().format(genesis),
                    what,
                    Words.partBack(entry).map(part -> "  (" + part + ")").orElse(""),
                    Words.isHidden(entry) ? "  (HIDDEN from the count)" : "",
                    totals.add(entry).map(words -> "  (" + words + ")").orElse("") + ending))
            .stripTrailing());
  }

  @Override
  public void end(Verdict verdict) {
    totals.lines(verdict.heldAtMost()).forEach(out::println);
    Words.verdict(verdict).forEach(out::println);
  }
}
