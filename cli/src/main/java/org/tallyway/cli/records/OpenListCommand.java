package org.tallyway.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.TextTable;
import org.tallyway.client.records.OpenList;
import org.tallyway.client.records.OpenPage;
import org.tallyway.client.records.RecordQueries;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.json.Json;
import org.tallyway.runtime.text.Money;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tallyway owed} and {@code tallyway holds}. */
public abstract class OpenListCommand extends RecordsCommand {
  private static final int IN_PAGE = 1000;
  private static final String FORM =
      "With --json, each is a line, and the totals are the last. Exits with 3 if the list may be incomplete.";

  @Command(
      name = "owed",
      description = {
        "List the wages that were rejected or came back, and are not yet paid again.",
        FORM
      },
      footer = {"  tallyway owed", "  tallyway owed --as-of 2027-02-01 --limit 0"})
  public static final class Owed extends OpenListCommand {
    @Option(
        names = "--cancelled",
        order = 3,
        description = "List instead the payouts that were cancelled and never paid again.")
    private boolean cancelled;

    @Override
    OpenList list() {
      return cancelled ? OpenList.CANCELLED : OpenList.OWED;
    }
  }

  @Command(
      name = "holds",
      description = {"List the holds of which something is left.", FORM},
      footer = {"  tallyway holds", "  tallyway holds --as-of 2027-02-01 --limit 0"})
  public static final class Holds extends OpenListCommand {
    @Override
    OpenList list() {
      return OpenList.HOLDS;
    }
  }

  @Option(
      names = "--as-of",
      order = 1,
      paramLabel = "TIME",
      description = "As it stood just before this RFC 3339 time, or date in UTC. Default: now")
  private @Nullable String asOf;

  @Option(
      names = "--limit",
      order = 2,
      paramLabel = "N",
      description = "Only the oldest N. The totals are still of all. Default: all")
  private long limit = Long.MAX_VALUE;

  abstract OpenList list();

  @Override
  void ask(RecordQueries records) {
    if (limit < 0) {
      throw new Failure(Exit.USAGE, "--limit is out of range", "Give 0 or more.");
    }
    Optional<Instant> moment = Optional.ofNullable(asOf).map(text -> time("--as-of", text));
    var table =
        new TextTable(
            out(),
            "since (UTC)",
            ">days",
            "id",
            "worker",
            "bank",
            "outcome",
            ">rest",
            ">under way",
            "may be paid by");
    OpenPage first = records.open(list(), moment, Optional.empty(), Math.clamp(limit, 1, IN_PAGE));
    long left = limit;
    for (OpenPage page = first; ; ) {
      List<OpenPage.Item> items = page.items().stream().limit(left).toList();
      if (json) {
        items.forEach(
            item -> out().println(new String(Json.write(item, OpenPage.Item::write), UTF_8)));
      } else {
        table.print(items.stream().map(item -> row(item, first.coverage().until())).toList());
      }
      left -= items.size();
      if (left == 0 || page.next().isEmpty() || out().checkError()) {
        break;
      }
      page = records.open(list(), moment, page.next(), Math.clamp(left, 1, IN_PAGE));
    }
    if (json) {
      out().println(new String(Json.object(first::writeSummary), UTF_8));
    } else {
      printTotals(first, left != limit);
    }
    requireComplete(first.gaps());
  }

  private static List<String> row(OpenPage.Item item, Instant until) {
    Decision decision = item.payout().particulars().decision().orElseThrow();
    return List.of(
        TextTable.minute(item.sinceMs()),
        Long.toString(Duration.between(Instant.ofEpochMilli(item.sinceMs()), until).toDays()),
        decision.id(),
        decision.worker(),
        decision.bank(),
        outcomeInWords(item.payout()),
        Money.words(item.restMinor(), decision.currency()),
        item.underWayMinor() == 0 ? "" : Money.words(item.underWayMinor(), decision.currency()),
        String.join(", ", item.mayBePaidBy()));
  }

  private void printTotals(OpenPage page, boolean followsRows) {
    if (followsRows) {
      out().println();
    }
    new TextTable(out(), "bank", ">count", ">total")
        .print(
            page.totals().stream()
                .map(
                    line ->
                        List.of(
                            line.bank(),
                            Long.toString(line.count()),
                            Money.words(line.restMinor(), line.currency())))
                .toList());
    for (OpenPage.Balance line : page.totals()) {
      if (line.mayBePaidMinor().signum() > 0) {
        out()
            .println(
                "Of that, %s at %s may be paid already. See what the payments under \"may be paid by\" were for."
                    .formatted(Money.words(line.mayBePaidMinor(), line.currency()), line.bank()));
      }
    }
    out()
        .println(
            (page.totals().isEmpty() ? "There is none as of " : "This is as of ")
                + page.coverage().until()
                + (page.coverage().closed() ? ", and will not change." : "."));
  }
}
