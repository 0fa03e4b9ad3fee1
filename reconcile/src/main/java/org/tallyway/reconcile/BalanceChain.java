package org.tallyway.reconcile;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallyway.reconcile.StatedBalances.Stated;

/**
 * Checks that a table's transfers lead from its opening balance to its closing one, and along its
 * column of balances. The rows may stand in any order.
 */
final class BalanceChain {
  private record Step(BigDecimal before, BigDecimal after, String date) {}

  /** How the rows follow on from each other, if they stand in one order. */
  private static final class Order {
    private long breaks;
    private boolean falls;

    void follow(Step earlier, Step later) {
      int rise = later.before().compareTo(earlier.after());
      if (rise != 0 && ++breaks == 1) {
        falls = rise < 0 && !TableDates.isBefore(later.date(), earlier.date());
      }
    }

    boolean skipsADebit(Order other) {
      return breaks == 1 && falls && other.breaks > 0;
    }
  }

  private final List<Stated> opening = new ArrayList<>();
  private final List<Stated> closing = new ArrayList<>();

  /** How many more transfers lead to each balance than from it. Zeros are dropped. */
  private final Map<BigDecimal, Long> looseEnds = new HashMap<>();

  private final Order oldestFirst = new Order();
  private final Order newestFirst = new Order();
  private @Nullable Step last;

  private BigDecimal moved = BigDecimal.ZERO;
  private long transfers;
  private long withBalance;

  void opensAt(BigDecimal balance) {
    opening.add(new Stated(balance, moved));
  }

  void closesAt(BigDecimal balance) {
    closing.add(new Stated(balance, moved));
  }

  /**
   * @param amount negative for a debit
   * @param beside the balances in its row
   */
  void add(BigDecimal amount, List<BigDecimal> beside, String date) {
    moved = moved.add(amount);
    transfers++;
    if (beside.size() == 1) {
      withBalance++;
      var step = new Step(beside.getFirst().subtract(amount), beside.getFirst(), date);
      count(step.after(), 1);
      count(step.before(), -1);
      if (last != null) {
        oldestFirst.follow(last, step);
        newestFirst.follow(step, last);
      }
      last = step;
    }
  }

  boolean isBroken() {
    Set<BigDecimal> starts = balances(opening);
    Set<BigDecimal> ends = lastPeriodIsOpen() ? Set.of() : balances(closing);
    return columnIsBroken(starts, ends)
        || (!starts.isEmpty()
            && !ends.isEmpty()
            && starts.stream()
                .noneMatch(from -> ends.contains(from.add(moved).stripTrailingZeros())));
  }

  /** Whether a period has not closed yet, and the rows of all the others add up. */
  private boolean lastPeriodIsOpen() {
    if (closing.isEmpty() || opening.size() <= closing.size()) {
      return false;
    }
    BigDecimal unexplained =
        opening.getFirst().moved().signum() == 0
            ? opening
                .getFirst()
                .atTopIfOldestFirst()
                .subtract(closing.getLast().atTopIfOldestFirst())
            : opening
                .getLast()
                .atTopIfNewestFirst()
                .subtract(closing.getFirst().atTopIfNewestFirst());
    return unexplained.signum() == 0;
  }

  /**
   * A column that mostly does not follow the amounts is something else, such as a day's balance.
   */
  private boolean columnIsBroken(Set<BigDecimal> starts, Set<BigDecimal> ends) {
    long pieces = looseEnds.values().stream().filter(n -> n > 0).mapToLong(n -> n).sum();
    long links = withBalance - pieces;
    if (withBalance < transfers || pieces == 0 || links == 0 || links < pieces - 1) {
      return false;
    }
    return pieces > 1
        || !endsAtOneOf(starts, -1)
        || !endsAtOneOf(ends, 1)
        || (starts.isEmpty() && ends.isEmpty() && isRingWithAGap());
  }

  /** An account that ends where it began is still one piece when a row is taken out. */
  private boolean isRingWithAGap() {
    return oldestFirst.skipsADebit(newestFirst) || newestFirst.skipsADebit(oldestFirst);
  }

  private boolean endsAtOneOf(Set<BigDecimal> stated, long end) {
    return stated.isEmpty()
        || stated.stream().anyMatch(at -> looseEnds.getOrDefault(at, 0L) == end);
  }

  private static Set<BigDecimal> balances(List<Stated> rows) {
    return rows.stream().map(row -> row.balance().stripTrailingZeros()).collect(Collectors.toSet());
  }

  private void count(BigDecimal balance, long step) {
    BigDecimal key = balance.stripTrailingZeros();
    if (looseEnds.merge(key, step, Long::sum) == 0) {
      looseEnds.remove(key);
    }
  }
}
