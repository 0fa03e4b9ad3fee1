package org.tallyway.reconcile;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tallyway.reconcile.TableLayout.Meaning;

/**
 * Checks that a table's transfers lead from its opening balance to its closing one, and along its
 * column of balances. The rows may stand in any order.
 */
final class BalanceChain {
  private record Step(BigDecimal before, BigDecimal after, Optional<LocalDate> day) {
    boolean isBefore(Step other) {
      return day.isPresent() && other.day.filter(day.get()::isBefore).isPresent();
    }
  }

  /**
   * A balance in a row of its own.
   *
   * @param moved what the transfers above it add up to, debits negative
   */
  private record Stated(BigDecimal balance, BigDecimal moved) {
    BigDecimal atTopIfOldestFirst() {
      return balance.subtract(moved);
    }

    BigDecimal atTopIfNewestFirst() {
      return balance.add(moved);
    }
  }

  /** How the rows follow on from each other, if they stand in one order. */
  private static final class Order {
    private long breaks;
    private boolean falls;

    void follow(Step earlier, Step later) {
      int rise = later.before().compareTo(earlier.after());
      if (rise != 0 && ++breaks == 1) {
        falls = rise < 0 && !later.isBefore(earlier);
      }
    }

    boolean skipsADebit(Order other) {
      return breaks == 1 && falls && other.breaks > 0;
    }
  }

  private final List<Stated> stated = new ArrayList<>();
  private final List<Stated> opening = new ArrayList<>();
  private final List<Stated> closing = new ArrayList<>();

  /** How many more transfers lead to each balance than from it. Zeros are dropped. */
  private final Map<BigDecimal, Long> looseEnds = new HashMap<>();

  private final Order oldestFirst = new Order();
  private final Order newestFirst = new Order();
  private @Nullable Step last;

  private BigDecimal moved = BigDecimal.ZERO;
  private final TreeMap<LocalDate, BigDecimal> movedByDay = new TreeMap<>();
  private long transfers;
  private long withBalance;

  void state(Meaning label, BigDecimal balance) {
    var row = new Stated(balance, moved);
    stated.add(row);
    if (label != Meaning.BALANCE) {
      (label == Meaning.OPENING_BALANCE ? opening : closing).add(row);
    }
  }

  /** Equal balances with no transfer between them show nothing, since they may be two debits. */
  boolean statedBalancesAgree() {
    Set<BigDecimal> all = balances(stated);
    if (stated.stream().map(Stated::moved).distinct().count() <= 1) {
      return all.size() == 2
          && moved.signum() != 0
          && all.stream().anyMatch(from -> all.contains(from.add(moved).stripTrailingZeros()));
    }
    return stated.stream().map(Stated::atTopIfOldestFirst).distinct().count() == 1
        || stated.stream().map(Stated::atTopIfNewestFirst).distinct().count() == 1;
  }

  /** The balance before the first transfer, if the table shows just one. */
  Optional<BigDecimal> start() {
    return sole(balances(opening)).or(() -> looseEnd(-1));
  }

  boolean lastDayIsEven() {
    return movedByDay.isEmpty() || movedByDay.lastEntry().getValue().signum() == 0;
  }

  Optional<BigDecimal> end() {
    return start().map(moved::add).or(() -> sole(balances(closing)));
  }

  private Optional<BigDecimal> looseEnd(long end) {
    return looseEnds.keySet().stream()
        .filter(at -> withBalance == transfers && looseEnds.size() == 2)
        .filter(at -> looseEnds.getOrDefault(at, 0L) == end)
        .findFirst();
  }

  private static Optional<BigDecimal> sole(Set<BigDecimal> balances) {
    return balances.stream().findFirst().filter(_ -> balances.size() == 1);
  }

  /**
   * @param amount negative for a debit
   * @param beside the balance in its row
   */
  void add(BigDecimal amount, Optional<BigDecimal> beside, Optional<LocalDate> day) {
    moved = moved.add(amount);
    day.ifPresent(its -> movedByDay.merge(its, amount, BigDecimal::add));
    transfers++;
    if (beside.isPresent()) {
      withBalance++;
      var step = new Step(beside.get().subtract(amount), beside.get(), day);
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

  private boolean endsAtOneOf(Set<BigDecimal> balances, long end) {
    return balances.isEmpty()
        || balances.stream().anyMatch(at -> looseEnds.getOrDefault(at, 0L) == end);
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
