package org.tallyway.cli.pay;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.records.PayoutSearch;
import org.tallyway.client.records.RecordQueries;
import org.tallyway.csv.UnusableFileException;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

/**
 * Refuses a table whose {@code amount} seems to count cents. The file alone cannot show that, but
 * what its accounts were paid before can (journal/a-table-is-judged-whole.md).
 *
 * @param history gives the last few decisions for a row's account. It may block, or throw.
 */
record UnitCheck(Function<Decision, List<Decision>> history) {
  private static final int ROWS_READ = 1000;
  private static final int ACCOUNTS_ASKED = 20;
  private static final int DECISIONS_ASKED = 10;

  /** Fewer could all be bonuses. */
  private static final int FEWEST_COMPARED = 5;

  /** Cents are 100 times a usual wage, which may be a third of the account's largest. */
  private static final int TIMES_TOO_HIGH = 30;

  private static final Duration PATIENCE = Duration.ofSeconds(3);

  private record Compared(Row.Send<Decision> row, long largestMinor) {
    boolean isTooHigh() {
      return row.item().amountMinor() / TIMES_TOO_HIGH >= largestMinor;
    }
  }

  static List<Decision> historyIn(RecordQueries index, Decision row) {
    PayoutSearch search =
        PayoutSearch.ofAccount(row.bank(), row.account()).inPagesOf(DECISIONS_ASKED);
    return index.search(search, Optional.empty()).payouts().stream()
        .flatMap(found -> found.particulars().decision().stream())
        .toList();
  }

  /** It leaves the table at its first row. Without the index it refuses nothing. */
  void require(DecisionTable table) throws IOException {
    if (!table.hasOnlyWholeAmounts()) {
      return;
    }
    List<Row.Send<Decision>> sample = sampleOf(table);
    if (sample.size() < FEWEST_COMPARED) {
      return;
    }
    List<Compared> known =
        sample.stream().map(this::compare).toList().stream()
            .flatMap(asked -> asked.join().stream())
            .toList();
    List<Compared> high = known.stream().filter(Compared::isTooHigh).toList();
    if (known.size() >= FEWEST_COMPARED && 3 * high.size() >= 2 * known.size()) {
      throw new UnusableFileException(
          "nothing was issued, since amount may count cents: it has no decimals, and %s of the %s rows that were compared pay at least %s times the most that their accounts have lately had, first line %s"
              .formatted(high.size(), known.size(), TIMES_TOO_HIGH, high.getFirst().row().line()),
          "If it counts cents, name the column amount_minor. If the amounts are right, write them with two decimals.");
    }
  }

  private static List<Row.Send<Decision>> sampleOf(DecisionTable table) throws IOException {
    List<Row.Send<Decision>> payments =
        Stream.generate(table::next)
            .limit(ROWS_READ)
            .takeWhile(Optional::isPresent)
            .<Row.Send<Decision>>mapMulti(
                (row, keep) -> {
                  if (row.orElseThrow() instanceof Row.Send<Decision> send
                      && send.item().kind() == Kind.PAY
                      && Decision.decimalsOf(send.item().currency()) > 0) {
                    keep.accept(send);
                  }
                })
            .toList();
    table.rewind();
    int size = Math.min(payments.size(), ACCOUNTS_ASKED);
    return IntStream.range(0, size)
        .mapToObj(i -> payments.get(i * payments.size() / size))
        .toList();
  }

  private CompletableFuture<Optional<Compared>> compare(Row.Send<Decision> row) {
    return CompletableFuture.supplyAsync(
            () ->
                history.apply(row.item()).stream()
                    .filter(earlier -> earlier.kind() == Kind.PAY)
                    .filter(earlier -> earlier.currency().equals(row.item().currency()))
                    .map(Decision::amountMinor)
                    .max(Long::compare)
                    .map(largest -> new Compared(row, largest)),
            Thread::startVirtualThread)
        .exceptionally(_ -> Optional.empty())
        .completeOnTimeout(Optional.empty(), PATIENCE.toMillis(), TimeUnit.MILLISECONDS);
  }
}
