package org.tallyway.reconcile;

import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;
import org.tallyway.csv.CsvTable;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.InvalidException;

/** Reads a table's amounts and its column of balances, in the unit of its amounts. */
final class TableFigures {
  private static final Pattern RUNNING_BALANCE =
      Pattern.compile(
          "(running|current|account|ledger|booked|closing|ending)?bal(ance)?(after\\w*)?");
  private static final Pattern WITH_SIDE = Pattern.compile("(?i)([^-(]*[0-9]) ?([CD])R?");

  private final Amounts amounts;
  private final Function<CsvTable, String> currencyOf;
  private final List<Integer> balancePlaces;
  private final boolean amountsAreMinor;
  private boolean balancesHaveDecimals;

  /** {@code currencyOf} may throw an {@link InvalidException}. */
  TableFigures(
      CsvTable header,
      Amounts amounts,
      boolean amountsAreMinor,
      Function<CsvTable, String> currencyOf) {
    this.amounts = amounts;
    this.amountsAreMinor = amountsAreMinor;
    this.currencyOf = currencyOf;
    List<Integer> plain =
        places(header, its -> BankWords.tellOfBalance(its) && !Columns.key(its).contains("total"));
    balancePlaces =
        plain.isEmpty()
            ? places(header, its -> RUNNING_BALANCE.matcher(Columns.key(its)).matches())
            : plain;
  }

  /** Show it every row before asking about any. */
  void observe(CsvTable row) {
    balancesHaveDecimals |=
        amountsAreMinor
            && balancePlaces.stream()
                .flatMap(place -> balance(row, place).stream())
                .anyMatch(balance -> balance.scale() > 0);
  }

  Optional<BigDecimal> amount(CsvTable row, String column) {
    String cell = row.cell(column);
    return Amounts.number(cell)
        .or(
            () ->
                column.equals(StatementColumns.AMOUNT_MINOR)
                    ? unlessInvalid(() -> BigDecimal.valueOf(amounts.minor(cell)))
                    : major(row, cell));
  }

  List<BigDecimal> balances(CsvTable row) {
    return balancePlaces.stream()
        .flatMap(place -> balance(row, place).stream())
        .flatMap(balance -> inUnitOfAmounts(row, balance).stream())
        .toList();
  }

  private Optional<BigDecimal> inUnitOfAmounts(CsvTable row, BigDecimal balance) {
    return balancesHaveDecimals
        ? unlessInvalid(() -> balance.movePointRight(Decision.decimalsOf(currencyOf.apply(row))))
        : Optional.of(balance);
  }

  private Optional<BigDecimal> balance(CsvTable row, int place) {
    Matcher sided = WITH_SIDE.matcher(Cells.word(row.cellAt(place)));
    String cell =
        sided.matches()
            ? (sided.group(2).equalsIgnoreCase("D") ? "-" : "") + sided.group(1)
            : row.cellAt(place);
    return Amounts.number(cell).or(() -> major(row, cell));
  }

  /** For a cell that takes the currency or the decimal mark to read, such as 12,550. */
  private Optional<BigDecimal> major(CsvTable row, String cell) {
    if (cell.isBlank()) {
      return Optional.empty();
    }
    return unlessInvalid(
        () -> {
          String currency = currencyOf.apply(row);
          return BigDecimal.valueOf(amounts.major(cell, currency), Decision.decimalsOf(currency));
        });
  }

  private static Optional<BigDecimal> unlessInvalid(Supplier<BigDecimal> reading) {
    try {
      return Optional.of(reading.get());
    } catch (InvalidException unreadable) {
      return Optional.empty();
    }
  }

  private static List<Integer> places(CsvTable header, Predicate<String> heading) {
    return IntStream.range(0, header.width())
        .filter(place -> heading.test(header.headingAt(place)))
        .boxed()
        .toList();
  }
}
