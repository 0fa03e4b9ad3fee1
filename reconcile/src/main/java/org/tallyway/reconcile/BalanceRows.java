package org.tallyway.reconcile;

import java.math.BigDecimal;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;
import org.tallyway.csv.CsvTable;

/**
 * Tells a table's balances and totals from its transfers. One word is not enough, since a firm may
 * be called Total, and a wallet Balance.
 */
final class BalanceRows {
  private static final Set<String> TOTALS = Set.of("total", "totals", "sum");
  private static final Set<String> BALANCES = Set.of("balance", "saldo");

  /** The columns in which a payment's row has such a word too. */
  private final Set<Integer> usedByPayments = new HashSet<>();

  private Sum all = Sum.NONE;
  private Sum sinceTotal = Sum.NONE;

  private record Sum(BigDecimal in, BigDecimal out) {
    static final Sum NONE = new Sum(BigDecimal.ZERO, BigDecimal.ZERO);

    Sum plus(BigDecimal amount, boolean cameIn) {
      return cameIn ? new Sum(in.add(amount), out) : new Sum(in, out.add(amount));
    }

    boolean is(BigDecimal total) {
      return Stream.of(in, out, in.subtract(out).abs()).anyMatch(sum -> sum.compareTo(total) == 0);
    }
  }

  /** Show it every row before asking about any. */
  void observe(CsvTable row) {
    if (row.cells().stream().anyMatch(StatementColumns::holdsReference)) {
      naming(row).forEach(usedByPayments::add);
    }
  }

  /** Counts a transfer towards the totals below it. */
  void add(CsvTable row, boolean cameIn) {
    amounts(row)
        .findFirst()
        .ifPresent(
            amount -> {
              all = all.plus(amount, cameIn);
              sinceTotal = sinceTotal.plus(amount, cameIn);
            });
  }

  /** Says whether a row that names no account is a balance or a total. */
  boolean take(CsvTable row) {
    List<String> words =
        naming(row)
            .filter(place -> !usedByPayments.contains(place))
            .mapToObj(place -> Columns.key(row.cellAt(place)))
            .toList();
    if (words.isEmpty() || row.cells().stream().anyMatch(StatementColumns::holdsReference)) {
      return false;
    }
    if (words.stream().anyMatch(word -> !TOTALS.contains(word) && !BALANCES.contains(word))) {
      return true; // Such as "Closing balance".
    }
    boolean alone = row.cells().stream().noneMatch(BalanceRows::mayDescribeTransfer);
    if (words.stream().noneMatch(TOTALS::contains)) {
      return alone;
    }
    boolean total =
        (alone && row.cells().stream().noneMatch(TableDates::isDate))
            || amounts(row).allMatch(amount -> all.is(amount) || sinceTotal.is(amount));
    sinceTotal = total ? Sum.NONE : sinceTotal;
    return total;
  }

  private static IntStream naming(CsvTable row) {
    return IntStream.range(0, row.cells().size())
        .filter(place -> BankWords.nameBalance(row.cellAt(place)));
  }

  private static boolean mayDescribeTransfer(String cell) {
    return cell.chars().anyMatch(Character::isLetter)
        && !BankWords.nameBalance(cell)
        && !BankWords.meanPaid(cell)
        && BankWords.direction(cell) == Booking.Movement.UNSTATED
        && !Cells.isCurrency(cell)
        && !Amounts.isNumber(cell)
        && !TableDates.isDate(cell);
  }

  /** Without their signs. One that cannot be read is given as -1, which no sum is. */
  private static Stream<BigDecimal> amounts(CsvTable row) {
    return StatementColumns.AMOUNTS.stream()
        .map(row::cell)
        .filter(cell -> !BankWords.meanNothing(cell))
        .map(cell -> Amounts.number(cell).map(BigDecimal::abs).orElse(BigDecimal.ONE.negate()));
  }
}
