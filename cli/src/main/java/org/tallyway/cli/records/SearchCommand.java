package org.tallyway.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.TextTable;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.records.PayoutSearch;
import org.tallyway.client.records.RecordQueries;
import org.tallyway.client.records.SearchPage;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.text.Money;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tallyway search}. */
@Command(
    name = "search",
    description = {
      "Find payouts by worker, account, reference, batch, link, failure or kind.",
      "Prints them newest first: a table on a terminal, and otherwise JSON lines. Exits with 1 if there is none."
    },
    footer = {
      "  tallyway search --worker w-48211",
      "  tallyway search --bank bank-3 --account DE89370400440532013000 --from 2027-01-01",
      "  tallyway search --batch week-01 --outcome rejected"
    })
public final class SearchCommand extends RecordsCommand {
  private static final int IN_PAGE = 1000;

  @Option(
      names = "--worker",
      order = 1,
      paramLabel = "WORKER",
      description = "As the engine wrote it.")
  private @Nullable String worker;

  @Option(
      names = "--bank",
      order = 2,
      paramLabel = "BANK",
      description = "Only at this bank. --account needs it.")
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

  @Option(names = "--ref", order = 5, paramLabel = "ID", description = "Those whose ref names it.")
  private @Nullable String ref;

  @Option(names = "--replaces", order = 5, paramLabel = "ID", description = "Its reissues.")
  private @Nullable String replaces;

  @Option(
      names = "--outcome",
      order = 5,
      paramLabel = "OUTCOME",
      description = "Only those that stand so now. Alone: rejected, returned or cancelled.")
  private @Nullable String outcome;

  @Option(
      names = "--kind",
      order = 5,
      paramLabel = "KIND",
      description = "Only of this kind. Alone: hold, release or clawback.")
  private @Nullable String kind;

  @Option(names = "--table", order = 9, description = "Print a table, also to a file or a pipe.")
  private boolean table;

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
  @SuppressWarnings("SystemConsoleNull") // From JDK 25 it is null again where there is no terminal.
  void ask(RecordQueries records) {
    PayoutSearch search = subject();
    search = from == null ? search : search.from(time("--from", from));
    search = to == null ? search : search.to(time("--to", to));
    boolean forPerson =
        !json && (table || (System.console() != null && System.console().isTerminal()));
    var rows =
        new TextTable(
            out(), "logged (UTC)", "id", "worker", "kind", ">amount", "bank", "outcome", "links");
    long left = limit;
    Optional<String> next = Optional.empty();
    do {
      SearchPage page = records.search(search.inPagesOf(Math.clamp(left, 1, IN_PAGE)), next);
      if (forPerson) {
        rows.print(page.payouts().stream().map(payout -> row(payout, page)).toList());
      } else {
        page.payouts()
            .forEach(payout -> out().println(new String(Json.write(payout, page::write), UTF_8)));
      }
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
                Optional.ofNullable(batch).map(PayoutSearch::ofBatch),
                Optional.ofNullable(ref).map(PayoutSearch::ofRef),
                Optional.ofNullable(replaces).map(PayoutSearch::ofReissues))
            .flatMap(Optional::stream)
            .toList();
    if (given.size() > 1
        || (given.isEmpty() && outcome == null && kind == null)
        || (bank == null && account != null)) {
      throw new Failure(
          Exit.USAGE,
          "these options do not say what to find",
          "Give one of --worker, --reference, --batch, --ref, --replaces, and --bank with --account; or give --outcome or --kind.");
    } else if (limit < 1) {
      throw new Failure(Exit.USAGE, "--limit is out of range", "Give 1 or more.");
    }
    PayoutSearch search = given.isEmpty() ? PayoutSearch.ofAll() : given.getFirst();
    search = bank == null || account != null ? search : search.bank(bank);
    try {
      search = outcome == null ? search : search.outcome(PaymentOutcome.of(outcome));
      return kind == null ? search : search.kind(Kind.of(kind));
    } catch (InvalidException unknown) {
      throw new Failure(Exit.USAGE, "--" + unknown.getMessage(), "Correct it.");
    }
  }

  private static List<String> row(PayoutEvent payout, SearchPage page) {
    Decision decision = payout.particulars().decision().orElseThrow();
    var links = new StringJoiner(", ");
    Optional.ofNullable(decision.ref()).ifPresent(id -> links.add("ref " + id));
    Optional.ofNullable(decision.details().replaces()).ifPresent(id -> links.add("replaces " + id));
    Optional.ofNullable(page.replacedBy().get(payout.id()))
        .ifPresent(id -> links.add("replaced by " + id));
    return List.of(
        TextTable.minute(payout.particulars().loggedAtMs()),
        decision.id(),
        decision.worker(),
        decision.kind().code(),
        Money.words(decision.amountMinor(), decision.currency()),
        decision.bank(),
        outcomeInWords(payout),
        links.toString());
  }
}
