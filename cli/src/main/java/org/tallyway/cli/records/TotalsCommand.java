package org.tallyway.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.tallyway.client.records.PeriodTotals;
import org.tallyway.client.records.RecordQueries;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.text.Money;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tallyway totals}. */
@Command(
    name = "totals",
    description = {
      "Add up a period by bank, currency, kind and outcome.",
      "A payout counts as paid in the period in which it was paid, and as returned in that of its return."
    },
    footer = "  tallyway totals --from 2027-01-01 --to 2027-02-01")
public final class TotalsCommand extends RecordsCommand {
  private static final String ROW = "%-16s %-8s %-9s %-10s %12s %22s%n";

  @Option(
      names = "--from",
      order = 1,
      required = true,
      paramLabel = "TIME",
      description = FROM_HELP)
  private String from = "";

  @Option(names = "--to", order = 2, required = true, paramLabel = "TIME", description = TO_HELP)
  private String to = "";

  @Override
  void ask(RecordQueries records) {
    PeriodTotals totals = records.totals(time("--from", from), time("--to", to));
    if (json) {
      out().println(new String(Json.object(totals::writeFields), UTF_8));
      return;
    }
    out().printf(ROW, "bank", "currency", "kind", "outcome", "count", "amount");
    for (PeriodTotals.Line line : totals.totals()) {
      out()
          .printf(
              ROW,
              line.bank(),
              line.currency(),
              line.kind().code(),
              line.outcome().code(),
              line.count(),
              Money.major(line.amountMinor(), line.currency()));
    }
    out().println(inWords(totals.coverage()));
  }
}
