package org.tallyway.reconcile;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The balances in a table's rows. One is confirmed if the transfers lead to it from another. */
final class StatedBalances {
  /**
   * @param moved what the transfers above it add up to, debits negative
   */
  record Stated(BigDecimal balance, BigDecimal moved) {
    BigDecimal atTopIfOldestFirst() {
      return balance.subtract(moved).stripTrailingZeros();
    }

    BigDecimal atTopIfNewestFirst() {
      return balance.add(moved).stripTrailingZeros();
    }
  }

  /** For each balance at the top of the table, where the rows stand that imply it. */
  private final Map<BigDecimal, Set<BigDecimal>> oldestFirst = new HashMap<>();

  private final Map<BigDecimal, Set<BigDecimal>> newestFirst = new HashMap<>();
  private final Set<Stated> all = new HashSet<>();

  void add(Stated row) {
    oldestFirst.computeIfAbsent(row.atTopIfOldestFirst(), _ -> new TreeSet<>()).add(row.moved());
    newestFirst.computeIfAbsent(row.atTopIfNewestFirst(), _ -> new TreeSet<>()).add(row.moved());
    all.add(plain(row.balance(), row.moved()));
  }

  /**
   * Equal rows with no transfer between them confirm nothing, since they may be two debits. An
   * opening and a closing balance may stand together, and differ by all that was moved.
   */
  boolean confirm(Stated row, BigDecimal movedInAll) {
    return Stream.of(
                oldestFirst.getOrDefault(row.atTopIfOldestFirst(), Set.of()),
                newestFirst.getOrDefault(row.atTopIfNewestFirst(), Set.of()))
            .anyMatch(places -> places.size() > 1)
        || (movedInAll.signum() != 0
            && Stream.of(movedInAll, movedInAll.negate())
                .anyMatch(step -> all.contains(plain(row.balance().add(step), row.moved()))));
  }

  private static Stated plain(BigDecimal balance, BigDecimal moved) {
    return new Stated(balance.stripTrailingZeros(), moved.stripTrailingZeros());
  }
}
