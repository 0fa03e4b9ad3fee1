package org.tallyway.reconcile;

import java.math.BigDecimal;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.tallyway.csv.Amounts;

/** A column of balances in a list with no signs, whose rows may be oldest or newest first. */
final class RunningBalance {
  private record Step(BigDecimal amount, BigDecimal balance) {}

  private final Set<Integer> directions = new HashSet<>();
  private @Nullable Step last;
  private boolean credited;

  void observe(String amountCell, String balanceCell) {
    Optional<BigDecimal> amount = Amounts.number(amountCell);
    Optional<BigDecimal> balance = Amounts.number(balanceCell);
    if (amount.isEmpty() || balance.isEmpty()) {
      return;
    }
    var step = new Step(amount.get(), balance.get());
    if (last != null && step.balance().compareTo(last.balance()) != 0) {
      BigDecimal rise = step.balance().subtract(last.balance());
      directions.add(rise.signum());
      credited |= isCredit(rise, last, step) && !isCredit(rise.negate(), last, step);
    }
    last = step;
  }

  /** Whether it shows that some row is money coming in. */
  boolean showsCredit() {
    return credited || directions.size() > 1;
  }

  private static boolean isCredit(BigDecimal rise, Step upper, Step lower) {
    return rise.compareTo(lower.amount()) == 0 || rise.negate().compareTo(upper.amount()) == 0;
  }
}
