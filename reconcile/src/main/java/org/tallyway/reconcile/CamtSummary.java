package org.tallyway.reconcile;

import java.math.BigDecimal;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Checks that a statement lists no less than its summary counts, in all and in each direction.
 * Banks differ on whether that counts batches or their transfers, and pending entries, so a smaller
 * summary says nothing.
 */
final class CamtSummary {
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}(\\.[0-9]{0,18})?");

  private final Total all = new Total("/TxsSummry/TtlNtries/");
  private final Total debits = new Total("/TxsSummry/TtlDbtNtries/");
  private final Total credits = new Total("/TxsSummry/TtlCdtNtries/");
  private Optional<BigDecimal> amount = Optional.of(BigDecimal.ZERO);

  private static final class Total {
    private final String countPath;
    private final String sumPath;
    private BigDecimal statedCount = BigDecimal.ZERO;
    private BigDecimal statedSum = BigDecimal.ZERO;
    private long count;
    private Optional<BigDecimal> sum = Optional.of(BigDecimal.ZERO);

    Total(String path) {
      countPath = path + "NbOfNtries";
      sumPath = path + "Sum";
    }

    void take(String path, String text) {
      if (path.equals(countPath)) {
        statedCount = number(text).map(statedCount::max).orElse(statedCount);
      } else if (path.equals(sumPath)) {
        statedSum = number(text).map(statedSum::max).orElse(statedSum);
      }
    }

    void add(long transfers, Optional<BigDecimal> amount) {
      count += Math.max(1, transfers);
      sum = sum.flatMap(before -> amount.map(before::add));
    }

    boolean countsMore() {
      return statedCount.compareTo(BigDecimal.valueOf(count)) > 0
          || sum.filter(listed -> statedSum.compareTo(listed) > 0).isPresent();
    }
  }

  /** Takes an element by its path below the statement. */
  void take(String path, String text) {
    if (path.equals("/Ntry/Amt")) {
      amount = number(text);
    } else if (path.startsWith("/TxsSummry/")) {
      Stream.of(all, debits, credits).forEach(total -> total.take(path, text));
    }
  }

  void addEntry(String direction, long transfers) {
    all.add(transfers, amount);
    if (!direction.equals(CamtFacts.CREDIT)) {
      debits.add(transfers, amount);
    }
    if (!direction.equals(CamtFacts.DEBIT)) {
      credits.add(transfers, amount);
    }
    amount = Optional.of(BigDecimal.ZERO);
  }

  boolean countsMore() {
    return Stream.of(all, debits, credits).anyMatch(Total::countsMore);
  }

  private static Optional<BigDecimal> number(String text) {
    return Optional.of(text).filter(NUMBER.asMatchPredicate()).map(BigDecimal::new);
  }
}
