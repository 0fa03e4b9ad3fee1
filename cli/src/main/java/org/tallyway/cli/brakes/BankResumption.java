package org.tallyway.cli.brakes;

import java.io.PrintWriter;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.client.payout.PayoutQueries;
import org.tallyway.client.payout.WaitingPayouts;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.text.Money;
import org.tallyway.runtime.text.Terminal;
import picocli.CommandLine.Option;

/**
 * {@code payout --resume --bank}. It first shows what would be paid, and pays only when it is run
 * again with the count, the totals and the name of that listing.
 */
public final class BankResumption {
  private static final int IDS_AT_ONCE = 1000;
  private static final int ACCOUNTS_SHOWN = 10;

  /** When the newest of them was listed, and their digest. */
  private static final Pattern LISTING = Pattern.compile("([0-9]{1,16})-([0-9a-f]+)");

  @Option(
      names = "--except-account",
      order = 20,
      paramLabel = "ACCOUNT",
      description = "With --resume --bank: leave this account's payouts waiting. Once for each.")
  private List<String> exceptAccounts = new ArrayList<>();

  @Option(
      names = "--count",
      order = 21,
      paramLabel = "N",
      description = "With --resume --bank: how many payouts it showed.")
  private @Nullable Long count;

  @Option(
      names = "--total",
      order = 22,
      paramLabel = CurrencyAmounts.LABEL,
      description = "With --resume --bank: their sum in major units. Once for each currency.")
  private List<String> totals = new ArrayList<>();

  @Option(
      names = "--listing",
      order = 23,
      paramLabel = "NAME",
      description = "With --resume --bank: the name under which it showed them.")
  private @Nullable String listing;

  /** Whether any of its options was given. */
  public boolean isGiven() {
    return confirms() || !exceptAccounts.isEmpty();
  }

  private boolean confirms() {
    return count != null || !totals.isEmpty() || listing != null;
  }

  public Exit run(
      PayoutQueries log, String bank, boolean overLimit, PrintWriter out, PrintWriter err) {
    if (!confirms()) {
      return show(log, bank, overLimit, out, err);
    }
    Matcher name = LISTING.matcher(String.valueOf(listing));
    if (count == null || totals.isEmpty() || !name.matches()) {
      throw new Failure(
          Exit.USAGE,
          "it needs --count, --total and --listing, as they were shown",
          "Run it without those to see them.");
    }
    var expected = new BatchSums(count, CurrencyAmounts.read("--total", totals));
    WaitingPayouts seen =
        log.waitingAt(bank, overLimit)
            .listedBy(Long.parseLong(name.group(1)))
            .without(Set.copyOf(exceptAccounts));
    if (!seen.sums().equals(expected) || !seen.digest().equals(name.group(2))) {
      throw new Failure(
          Exit.REFUSED,
          seen.sums().equals(expected)
              ? "what waits is not what that listing showed"
              : "what waits is " + seen.sums().words() + ", and not " + expected.words(),
          "Nothing was resumed. Run it without --count, --total and --listing to see it again.");
    }
    var resumption = new Resumption(log);
    seen.lines().stream()
        .gather(Gatherers.windowFixed(IDS_AT_ONCE))
        .map(WaitingPayouts::new)
        .forEach(some -> resumption.send(some.ids(), some.seenAtMs()));
    long resumed = resumption.resumed();
    printCounts(out, resumed, count - resumed);
    if (resumed < count) {
      err.println(
          (count - resumed)
              + " still wait, or have changed. A stop must be lifted first, and what is over a limit needs another caller than its sender.");
    }
    return resumed == count ? Exit.DONE : Exit.REFUSED;
  }

  private Exit show(
      PayoutQueries log, String bank, boolean overLimit, PrintWriter out, PrintWriter err) {
    // Lanes are read in turn, so only a second reading has all that was listed by one time.
    long byMs = log.waitingAt(bank, overLimit).newestMs();
    WaitingPayouts all = log.waitingAt(bank, overLimit).listedBy(byMs);
    for (String account : exceptAccounts) {
      if (all.lines().stream().noneMatch(line -> line.account().equals(account))) {
        throw new Failure(
            Exit.USAGE,
            "none of these payouts is for the account " + Terminal.printable(account),
            "Write it just as this command shows it.");
      }
    }
    WaitingPayouts chosen = all.without(Set.copyOf(exceptAccounts));
    BatchSums sums = chosen.sums();
    printCounts(out, 0, sums.count());
    if (sums.count() == 0) {
      return Exit.DONE;
    }
    err.println("This would resume " + sums.words() + ". These accounts would get the most:");
    for (WaitingPayouts.Share share : chosen.largest(ACCOUNTS_SHOWN)) {
      err.println(
          "  %s  %s in %s"
              .formatted(
                  Terminal.printable(share.account()),
                  Money.words(share.totalMinor(), share.currency()),
                  share.count()));
    }
    err.println(
        "Nothing was resumed. Leave one out with --except-account, or pay these by adding:");
    err.println(
        "  --count %s%s --listing %s-%s"
            .formatted(sums.count(), asOptions(sums), byMs, chosen.digest()));
    return Exit.REFUSED;
  }

  private static String asOptions(BatchSums sums) {
    return sums.totals().entrySet().stream()
        .map(
            total ->
                " --total %s=%s"
                    .formatted(
                        total.getKey(),
                        BigDecimal.valueOf(total.getValue(), Decision.decimalsOf(total.getKey()))
                            .toPlainString()))
        .collect(Collectors.joining());
  }

  private static void printCounts(PrintWriter out, long resumed, long unchanged) {
    out.println("{\"resumed\":%s,\"unchanged\":%s}".formatted(resumed, unchanged));
  }
}
