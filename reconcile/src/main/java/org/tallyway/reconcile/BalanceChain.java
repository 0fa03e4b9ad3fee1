package org.tallyway.reconcile;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that a table's transfers lead from its opening balance to its closing one, and along its
 * column of balances. The rows may stand in any order.
 */
final class BalanceChain {
  private final Set<BigDecimal> opening = new HashSet<>();
  private final Set<BigDecimal> closing = new HashSet<>();

  /** How many more transfers lead to each balance than from it. Zeros are dropped. */
  private final Map<BigDecimal, Long> looseEnds = new HashMap<>();

  private BigDecimal moved = BigDecimal.ZERO;
  private long transfers;
  private long withBalance;

  void opensAt(BigDecimal balance) {
    opening.add(balance.stripTrailingZeros());
  }

  void closesAt(BigDecimal balance) {
    closing.add(balance.stripTrailingZeros());
  }

  /**
   * @param amount negative for a debit
   * @param beside the balances in its row
   */
  void add(BigDecimal amount, List<BigDecimal> beside) {
    moved = moved.add(amount);
    transfers++;
    if (beside.size() == 1) {
      withBalance++;
      count(beside.getFirst(), 1);
      count(beside.getFirst().subtract(amount), -1);
    }
  }

  boolean isBroken() {
    return columnIsBroken()
        || (!opening.isEmpty()
            && !closing.isEmpty()
            && opening.stream()
                .noneMatch(from -> closing.contains(from.add(moved).stripTrailingZeros())));
  }

  /**
   * A column that mostly does not follow the amounts is something else, such as a day's balance.
   */
  private boolean columnIsBroken() {
    long pieces = looseEnds.values().stream().filter(ends -> ends > 0).mapToLong(n -> n).sum();
    long links = withBalance - pieces;
    if (withBalance < transfers || pieces == 0 || links == 0 || links < pieces - 1) {
      return false;
    }
    return pieces > 1 || !endsAtOneOf(opening, -1) || !endsAtOneOf(closing, 1);
  }

  private boolean endsAtOneOf(Set<BigDecimal> stated, long end) {
    return stated.isEmpty()
        || stated.stream().anyMatch(at -> looseEnds.getOrDefault(at, 0L) == end);
  }

  private void count(BigDecimal balance, long step) {
    BigDecimal key = balance.stripTrailingZeros();
    if (looseEnds.merge(key, step, Long::sum) == 0) {
      looseEnds.remove(key);
    }
  }
}
