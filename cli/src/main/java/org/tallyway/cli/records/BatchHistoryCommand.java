package org.tallyway.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.TextTable;
import org.tallyway.client.records.BatchPage;
import org.tallyway.client.records.RecordQueries;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.text.Money;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tallyway batch history}. */
@Command(
    name = "history",
    description = {
      "List past and open batches, newest first, with how their payouts stand now.",
      "Exits with 3 if the list may be incomplete."
    },
    footer = "  tallyway batch history --from 2027-01-01")
public final class BatchHistoryCommand extends RecordsCommand {
  @Option(names = "--from", order = 1, paramLabel = "TIME", description = FROM_HELP)
  private @Nullable String from;

  @Option(names = "--to", order = 2, paramLabel = "TIME", description = TO_HELP)
  private @Nullable String to;

  @Override
  void ask(RecordQueries records) {
    Instant start = from == null ? Instant.EPOCH : time("--from", from);
    Optional<Instant> end = Optional.ofNullable(to).map(text -> time("--to", text));
    var table =
        new TextTable(
            out(), "logged (UTC)", "batch", "bank", "kind", "outcome", ">count", ">amount");
    BatchPage page = records.batches(start, end, Optional.empty());
    if (page.batches().isEmpty()) {
      err().println("No batch began in this period.");
    }
    while (true) {
      if (json) {
        page.batches()
            .forEach(
                batch ->
                    out().println(new String(Json.write(batch, BatchPage.Batch::write), UTF_8)));
      } else {
        table.print(page.batches().stream().flatMap(BatchHistoryCommand::rows).toList());
      }
      if (page.next().isEmpty() || out().checkError()) {
        break;
      }
      page = records.batches(start, end, page.next());
    }
    requireComplete(page.gaps());
  }

  private static Stream<List<String>> rows(BatchPage.Batch batch) {
    return batch.totals().stream()
        .map(
            line ->
                List.of(
                    TextTable.minute(batch.loggedAtMs()),
                    batch.name(),
                    line.bank(),
                    line.kind().code(),
                    line.outcome().code(),
                    Long.toString(line.count()),
                    Money.words(line.amountMinor(), line.currency())));
  }
}
