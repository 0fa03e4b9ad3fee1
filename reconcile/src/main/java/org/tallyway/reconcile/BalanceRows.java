package org.tallyway.reconcile;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;
import org.tallyway.csv.CsvTable;
import org.tallyway.protocol.wire.InvalidException;

/**
 * Tells a table's balances and totals from its transfers. One word is not enough, since a firm may
 * be called Total, and a wallet Balance.
 */
final class BalanceRows {
  private static final Set<String> TOTALS = Set.of("total", "totals", "sum");
  private static final Set<String> BALANCES = Set.of("balance", "saldo");
  private static final Pattern OPENING = Pattern.compile("(opening|starting|anfangs).*");
  private static final Pattern CLOSING = Pattern.compile("(closing|end).*");

  private final TableFigures figures;

  /** The columns in which a payment's row has such a word too. */
  private final Set<Integer> usedByPayments = new HashSet<>();

  /** The cells of the first payment's row, which show the account holder's name if rows have it. */
  private List<String> firstPayment = List.of();

  private Sum all = Sum.NONE;
  private Sum sinceTotal = Sum.NONE;
  private final Map<String, Sum> byCurrency = new HashMap<>();

  /** Of the rows that are not booked, or are another bank's. A total may count them. */
  private BigDecimal passedOver = BigDecimal.ZERO;

  private boolean someTransferIsUndated;

  /** Whether some amount could not be added, so that the sums refute nothing. */
  private boolean sumsAreUnsure;

  /** Whether some transfer may have changed the balance by another amount than its own. */
  private boolean stepsAreUnsure;

  private long lastLine;
  private final BalanceChain chain = new BalanceChain();
  private final StatedBalances stated = new StatedBalances();
  private final List<BareBalance> bareBalances = new ArrayList<>();
  private final List<Booking> unclearTotals = new ArrayList<>();
  private final List<TotalOnTop> totalsOnTop = new ArrayList<>();

  private record TotalOnTop(List<BigDecimal> amounts, String currency, Booking ifWrong) {}

  private record BareBalance(StatedBalances.Stated stated, Booking ifUnconfirmed) {}

  private record Sum(BigDecimal in, BigDecimal out) {
    static final Sum NONE = new Sum(BigDecimal.ZERO, BigDecimal.ZERO);

    Sum plus(BigDecimal amount, boolean cameIn) {
      return cameIn ? new Sum(in.add(amount), out) : new Sum(in, out.add(amount));
    }

    BigDecimal net() {
      return in.subtract(out);
    }

    boolean is(BigDecimal total) {
      return Stream.of(in, out, net().abs()).anyMatch(sum -> sum.compareTo(total) == 0);
    }
  }

  BalanceRows(TableFigures figures) {
    this.figures = figures;
  }

  /** Show it every row before asking about any. */
  void observe(CsvTable row) {
    figures.observe(row);
    if (row.cells().stream().anyMatch(StatementColumns::holdsReference)) {
      naming(row).forEach(usedByPayments::add);
      firstPayment = firstPayment.isEmpty() ? List.copyOf(row.cells()) : firstPayment;
    }
  }

  /** Counts a transfer towards the totals below it. */
  void add(CsvTable row, Booking booking) {
    boolean cameIn = booking.cameBack();
    lastLine = row.line();
    stepsAreUnsure |= !movesBalanceByItsAmount(booking);
    someTransferIsUndated = someTransferIsUndated || !isDated(row);
    amounts(row)
        .findFirst()
        .ifPresent(
            amount -> {
              all = all.plus(amount, cameIn);
              sinceTotal = sinceTotal.plus(amount, cameIn);
              String currency = row.cell(StatementColumns.CURRENCY);
              byCurrency.put(
                  currency, byCurrency.getOrDefault(currency, Sum.NONE).plus(amount, cameIn));
              sumsAreUnsure |= amount.signum() < 0;
              chain.add(
                  cameIn ? amount : amount.negate(),
                  figures.balances(row),
                  row.cell(StatementColumns.DATE));
            });
  }

  private static boolean movesBalanceByItsAmount(Booking booking) {
    return booking.fault().isEmpty()
        && booking.feeMinor() == 0
        && booking.movement() != Booking.Movement.HOLD
        && booking.movement() != Booking.Movement.CLAWBACK
        && booking.flow() != Booking.Flow.UNSURE
        && booking.cameBack() != (booking.flow() == Booking.Flow.OUT);
  }

  void passOver(CsvTable row) {
    if (!row.repeatsHeader()) {
      passedOver = passedOver.add(amounts(row).findFirst().orElse(BigDecimal.ZERO));
    }
  }

  /**
   * Says whether a row that names no account is a balance or a total. If it may as well be a debit,
   * it is among the {@link #unclear} ones.
   *
   * @param asTransfer which way its money would have gone
   */
  boolean take(CsvTable row, Booking.Movement asTransfer) {
    List<String> words =
        naming(row)
            .filter(place -> !usedByPayments.contains(place))
            .mapToObj(place -> Columns.key(row.cellAt(place)))
            .toList();
    if (row.cells().stream().anyMatch(StatementColumns::holdsReference)) {
      return false;
    }
    boolean mayBeDebit = asTransfer != Booking.Movement.CREDIT;
    if (words.isEmpty()) {
      boolean sum =
          !byCurrency.isEmpty()
              && !someTransferIsUndated
              && !isDated(row)
              && row.cells().stream().filter(BalanceRows::mayDescribeTransfer).count() == 1
              && amounts(row).findAny().isPresent()
              && addsUp(row);
      if (sum && mayBeDebit && row.cells().stream().noneMatch(BankWords::tellOfTotal)) {
        unclearTotals.add(
            unclear(
                row,
                "it has no date and is the sum of the rows above it, so it may be a total or a debit; if it is a total, call it Total"));
      }
      return sum;
    }
    if (words.stream().anyMatch(word -> !TOTALS.contains(word) && !BALANCES.contains(word))) {
      return takeBalance(row, words, asTransfer, false); // Such as "Closing balance".
    }
    boolean alone = row.cells().stream().noneMatch(BalanceRows::mayDescribeTransfer);
    if (words.stream().noneMatch(TOTALS::contains)) {
      return alone
          && takeBalance(row, words, asTransfer, mayBeDebit && figures.balances(row).isEmpty());
    }
    boolean uncheckable = sumsAreUnsure || byCurrency.isEmpty();
    boolean total = (alone && !isDated(row) && uncheckable) || addsUp(row);
    if (total && mayBeDebit && byCurrency.isEmpty()) {
      String why =
          "it is called a total, and is not the sum of the rows below it, so it may be a debit; if it is a total of something else, delete it";
      totalsOnTop.add(
          new TotalOnTop(
              amounts(row).toList(), row.cell(StatementColumns.CURRENCY), unclear(row, why)));
    }
    sinceTotal = total ? Sum.NONE : sinceTotal;
    return total;
  }

  /** The rows that were taken, and that nothing shows to be no debits. Call it last. */
  Stream<Booking> unclear() {
    return Stream.of(
            unclearTotals.stream(),
            totalsOnTop.stream()
                .filter(total -> !sumsAreUnsure && !addUp(total.amounts(), total.currency()))
                .map(TotalOnTop::ifWrong),
            bareBalances.stream()
                .filter(bare -> !stated.confirm(bare.stated(), all.net()))
                .map(BareBalance::ifUnconfirmed))
        .flatMap(rows -> rows);
  }

  /** What stands for the transfers that the balances show to be missing. Call it last. */
  Optional<Booking> gap() {
    boolean checkable =
        !sumsAreUnsure && !stepsAreUnsure && byCurrency.size() <= 1 && passedOver.signum() == 0;
    return checkable && chain.isBroken()
        ? Optional.of(
            Booking.gap(lastLine, "the rows do not lead from one of its balances to the next"))
        : Optional.empty();
  }

  private static Booking unclear(CsvTable row, String why) {
    return Booking.unreadable(row.line(), "", new InvalidException(why));
  }

  private boolean takeBalance(
      CsvTable row, List<String> words, Booking.Movement asTransfer, boolean needsProof) {
    if (movesMoney(row, asTransfer)) {
      return false;
    }
    lastLine = row.line();
    Optional<BigDecimal> balance = balanceIn(row, asTransfer);
    if (words.stream().anyMatch(OPENING.asMatchPredicate())) {
      balance.ifPresent(chain::opensAt);
    } else if (words.stream().anyMatch(CLOSING.asMatchPredicate())) {
      balance.ifPresent(chain::closesAt);
    }
    var its = new StatedBalances.Stated(balance.orElse(BigDecimal.ZERO), all.net());
    balance.ifPresent(_ -> stated.add(its));
    if (needsProof && amounts(row).findAny().isPresent()) {
      String why =
          "it may be a balance or a debit, and no other balance leads to it; if it is a balance, call it Opening balance or Closing balance";
      bareBalances.add(new BareBalance(its, unclear(row, why)));
    }
    return true;
  }

  private Optional<BigDecimal> balanceIn(CsvTable row, Booking.Movement asTransfer) {
    List<BigDecimal> beside = figures.balances(row);
    if (!beside.isEmpty()) {
      return Optional.of(beside.getFirst());
    }
    return StatementColumns.AMOUNTS.stream()
        .flatMap(column -> figures.amount(row, column).stream())
        .map(BigDecimal::abs)
        .max(BigDecimal::compareTo)
        .filter(_ -> amounts(row).allMatch(amount -> amount.signum() > 0))
        .map(amount -> asTransfer == Booking.Movement.PAY ? amount.negate() : amount);
  }

  private boolean addsUp(CsvTable row) {
    return addUp(amounts(row).toList(), row.cell(StatementColumns.CURRENCY));
  }

  private boolean addUp(List<BigDecimal> totals, String currency) {
    List<Sum> sums =
        List.of(
            all, sinceTotal, all.plus(passedOver, false), byCurrency.getOrDefault(currency, all));
    return totals.stream().allMatch(amount -> sums.stream().anyMatch(sum -> sum.is(amount)));
  }

  /**
   * Whether a row that calls itself a balance has another balance beside it, or is a debit to
   * someone.
   */
  private boolean movesMoney(CsvTable row, Booking.Movement asTransfer) {
    if (amounts(row).noneMatch(amount -> amount.signum() > 0)) {
      return false;
    }
    boolean minus = StatementColumns.AMOUNTS.stream().map(row::cell).anyMatch(Amounts::isNegative);
    List<BigDecimal> balances = figures.balances(row);
    if (!balances.isEmpty()) {
      return balances.stream()
          .filter(balance -> !minus || balance.signum() < 0)
          .noneMatch(
              balance -> amounts(row).anyMatch(amount -> amount.compareTo(balance.abs()) == 0));
    }
    return asTransfer == Booking.Movement.PAY
        && row.placesOf(StatementColumns.NAME).stream()
            .filter(place -> Columns.key(row.headingAt(place)).endsWith(StatementColumns.NAME))
            .map(row::cellAt)
            .anyMatch(name -> mayDescribeTransfer(name) && !firstPayment.contains(name));
  }

  private static boolean isDated(CsvTable row) {
    return row.cells().stream().anyMatch(TableDates::isDate);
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
  private Stream<BigDecimal> amounts(CsvTable row) {
    return StatementColumns.AMOUNTS.stream()
        .filter(column -> !BankWords.meanNothing(row.cell(column)))
        .map(
            column ->
                figures.amount(row, column).map(BigDecimal::abs).orElse(BigDecimal.ONE.negate()));
  }
}
