package org.tallyway.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.records.PayoutSearch;
import org.tallyway.client.records.RecordQueries;
import org.tallyway.client.records.SearchPage;
import org.tallyway.runtime.json.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tallyway search}. */
@Command(
    name = "search",
    description = {
      "Find payouts by worker, account, reference or batch.",
      "Prints one JSON line for each, newest first. Exits with 1 if there is none."
    },
    footer = {
      "  tallyway search --worker w-48211",
      "  tallyway search --bank bank-3 --account DE89370400440532013000 --from 2027-01-01"
    })
public final class SearchCommand extends RecordsCommand {
  private static final int IN_PAGE = 1000;

  @Option(
      names = "--worker",
      order = 1,
      paramLabel = "WORKER",
      description = "As the engine wrote it.")
  private @Nullable String worker;

  @Option(names = "--bank", order = 2, paramLabel = "BANK", description = "With --account.")
  private @Nullable String bank;

  @Option(
      names = "--account",
      order = 3,
      paramLabel = "ACCOUNT",
      description = "Spaces and letter case are ignored.")
  private @Nullable String account;

  @Option(
      names = "--reference",
      order = 4,
      paramLabel = "TEXT",
      description = "A reference, or a line of a bank's statement that holds one.")
  private @Nullable String reference;

  @Option(
      names = "--batch",
      order = 5,
      paramLabel = "NAME",
      description = "The payouts of a batch.")
  private @Nullable String batch;

  @Option(names = "--from", order = 6, paramLabel = "TIME", description = FROM_HELP)
  private @Nullable String from;

  @Option(names = "--to", order = 7, paramLabel = "TIME", description = TO_HELP)
  private @Nullable String to;

  @Option(
      names = "--limit",
      order = 8,
      paramLabel = "N",
      description = "Only the newest N. Default: all")
  private long limit = Long.MAX_VALUE;

  @Override
  void ask(RecordQueries records) {
    PayoutSearch search = subject();
    search = from == null ? search : search.from(time("--from", from));
    search = to == null ? search : search.to(time("--to", to));
    long left = limit;
    Optional<String> next = Optional.empty();
    do {
      SearchPage page = records.search(search.inPagesOf(Math.clamp(left, 1, IN_PAGE)), next);
      page.payouts()
          .forEach(
              payout -> out().println(new String(Json.write(payout, PayoutEvent::write), UTF_8)));
      if (next.isEmpty() && from == null) {
        page.keptFrom()
            .ifPresent(time -> err().println("The index keeps nothing from before " + time + "."));
      }
      left -= page.payouts().size();
      next = page.next();
    } while (next.isPresent() && left > 0 && !out().checkError());
    if (left == limit) {
      throw new Failure(Exit.REFUSED, "no payout was found", "Check the spelling, and the period.");
    }
  }

  private PayoutSearch subject() {
    List<PayoutSearch> given =
        Stream.of(
                Optional.ofNullable(worker).map(PayoutSearch::ofWorker),
                Optional.ofNullable(account)
                    .map(
                        number ->
                            PayoutSearch.ofAccount(Objects.requireNonNullElse(bank, ""), number)),
                Optional.ofNullable(reference).map(PayoutSearch::ofReference),
                Optional.ofNullable(batch).map(PayoutSearch::ofBatch))
            .flatMap(Optional::stream)
            .toList();
    if (given.size() != 1 || (bank == null) != (account == null)) {
      throw new Failure(
          Exit.USAGE,
          "these options do not say what to find",
          "Give one of --worker, --reference, --batch, and --bank with --account.");
    } else if (limit < 1) {
      throw new Failure(Exit.USAGE, "--limit is out of range", "Give 1 or more.");
    }
    return given.getFirst();
  }
}
