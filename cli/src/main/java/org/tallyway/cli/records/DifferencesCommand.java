package org.tallyway.cli.records;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.DecimalMarkOption;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.InputFile;
import org.tallyway.cli.shell.TextTable;
import org.tallyway.cli.table.TableOptions;
import org.tallyway.client.records.RecordQueries;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallyway differences}. */
@Command(
    name = "differences",
    description = {
      "List where an old system's payouts and those of its mirror bank differ.",
      "It changes nothing. Exits with 1 if there is a difference."
    },
    footer = "  tallyway differences old.csv --bank mirror-old --from 2027-01-04")
public final class DifferencesCommand extends RecordsCommand {
  private static final Instant NEVER = Instant.parse("9999-01-01T00:00:00Z");

  @Parameters(
      paramLabel = "FILE",
      description = "The old system's CSV table: id, amount, currency, account and outcome.")
  private String file = "";

  @Option(names = "--bank", required = true, paramLabel = "B", description = "The mirror bank.")
  private String bank = "";

  @Option(
      names = "--from",
      required = true,
      paramLabel = "TIME",
      description = "Compare what was logged from this RFC 3339 time, or date in UTC.")
  private String from = "";

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description = "Where FILE ends, so that later decisions are not missed in it. Default: now")
  private @Nullable String to;

  @Mixin private DecimalMarkOption decimalMark = new DecimalMarkOption();

  @Mixin private TableOptions tableOptions = new TableOptions();

  @Override
  void ask(RecordQueries records) throws IOException {
    Instant start = time("--from", from);
    Instant end = to == null ? NEVER : time("--to", to);
    if (end.isBefore(start)) {
      throw new Failure(Exit.USAGE, "--to is before --from", "Correct it.");
    }
    target.requireMirror(bank);
    List<OldPayouts.Row> old;
    try (var input = new InputFile(file)) {
      old = OldPayouts.read(input.path(), tableOptions.with(decimalMark.given()));
    }
    var comparison = new Comparison(bank, end.toEpochMilli(), old);
    records
        .export(start, NEVER, Optional.empty())
        .forEachOrdered(page -> page.rows().forEach(comparison::take));
    List<Comparison.Difference> found = comparison.differences();
    if (json) {
      found.forEach(this::printJson);
    } else {
      new TextTable(out(), "id", "difference", "Tallyway", "old system")
          .print(
              found.stream()
                  .map(its -> List.of(its.id(), its.difference(), its.tallyway(), its.old()))
                  .toList());
    }
    if (!found.isEmpty()) {
      throw new Failure(
          Exit.REFUSED,
          "differences: %s, beside %s rows of the old system".formatted(found.size(), old.size()),
          "docs/shadow.md says what each sort means.");
    }
    err().println("The two agree on all " + old.size() + " rows of the old system.");
  }
}
