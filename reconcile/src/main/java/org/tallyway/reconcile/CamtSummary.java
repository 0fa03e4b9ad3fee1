package org.tallyway.reconcile;

import java.math.BigDecimal;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Checks that a statement lists no less than its summary counts. Banks differ on whether that
 * counts batches or their transfers, and pending entries, so a smaller summary says nothing.
 */
final class CamtSummary {
  private static final Pattern COUNT = Pattern.compile("/TxsSummry/Ttl(Dbt|Cdt)?Ntries/NbOfNtries");
  private static final Pattern SUM = Pattern.compile("/TxsSummry/Ttl(Dbt|Cdt)?Ntries/Sum");
  private static final Pattern NUMBER = Pattern.compile("[0-9]{1,18}(\\.[0-9]{0,18})?");

  private BigDecimal statedCount = BigDecimal.ZERO;
  private BigDecimal statedSum = BigDecimal.ZERO;
  private long count;
  private Optional<BigDecimal> sum = Optional.of(BigDecimal.ZERO);

  /** Takes an element by its path below the statement. */
  void take(String path, String text) {
    if (path.equals("/Ntry/Amt")) {
      sum = sum.flatMap(before -> number(text).map(before::add));
    } else if (COUNT.matcher(path).matches()) {
      statedCount = number(text).map(statedCount::max).orElse(statedCount);
    } else if (SUM.matcher(path).matches()) {
      statedSum = number(text).map(statedSum::max).orElse(statedSum);
    }
  }

  void addEntry(long transfers) {
    count += Math.max(1, transfers);
  }

  boolean countsMore() {
    return statedCount.compareTo(BigDecimal.valueOf(count)) > 0
        || sum.filter(listed -> statedSum.compareTo(listed) > 0).isPresent();
  }

  private static Optional<BigDecimal> number(String text) {
    return Optional.of(text).filter(NUMBER.asMatchPredicate()).map(BigDecimal::new);
  }
}
