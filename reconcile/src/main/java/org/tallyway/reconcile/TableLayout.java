package org.tallyway.reconcile;

import static java.util.Objects.requireNonNull;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;
import org.tallyway.csv.DecimalMark;

/**
 * How to read the tables that have one header.
 *
 * @param labels what a row is that has this text, and no reference or account
 * @param currency for rows that name none; may be empty
 * @param decimalMark without one, an amount that has two readings is refused
 * @param dateOrder without one, so is a date that has two
 */
public record TableLayout(
    List<Column> columns,
    Map<String, Meaning> labels,
    Debits debits,
    String currency,
    @Nullable DecimalMark decimalMark,
    @Nullable DateOrder dateOrder) {
  /**
   * @param values what the cells of a status or direction mean, in lower case, beyond the manual's
   *     words
   */
  public record Column(String heading, Role holds, Map<String, Meaning> values) {
    public Column {
      requireNonNull(heading, "heading");
      requireNonNull(holds, "holds");
      requireNonNull(values, "values");
    }

    Optional<Meaning> meaningOf(String cell) {
      return Optional.ofNullable(values.get(valueKey(cell)))
          .or(() -> holds == Role.DIRECTION ? BankWords.direction(cell) : status(cell));
    }

    /** The status of something else, such as the paperwork, must hide no debit. */
    private Optional<Meaning> status(String cell) {
      return BankWords.status(cell)
          .filter(its -> its == Meaning.BOOKED || StatementColumns.isOwnStatus(heading));
    }
  }

  /** What a column holds. */
  public enum Role {
    /** Anything. It is searched for a reference, and decides nothing. */
    TEXT,
    AMOUNT,
    AMOUNT_MINOR,
    DEBIT,
    CREDIT,
    /** A charge, which the amount may include. */
    FEE,
    BALANCE,
    CURRENCY,
    /** The other party's. Of several, the first that is filled counts. */
    ACCOUNT,
    /** The platform's account, on which the row is booked. */
    OWN_ACCOUNT,
    DIRECTION,
    STATUS,
    KIND,
    BANK,
    DATE;

    boolean isAmount() {
      return this == AMOUNT || this == AMOUNT_MINOR || this == DEBIT || this == CREDIT;
    }

    boolean isCoded() {
      return this == DIRECTION || this == STATUS;
    }
  }

  /** What a status, a direction or a row's label says. */
  public enum Meaning {
    NOTHING,
    DEBIT,
    CREDIT,
    FEE,
    BOOKED,
    PENDING,
    FAILED,
    RETURNED,
    OPENING_BALANCE,
    CLOSING_BALANCE,
    BALANCE,
    TOTAL;

    boolean isFigure() {
      return compareTo(OPENING_BALANCE) >= 0;
    }
  }

  /** How debits are written. Plain ones with no column for the direction make every row a debit. */
  public enum Debits {
    MINUS,
    PLAIN
  }

  public TableLayout {
    requireNonNull(labels, "labels");
    requireNonNull(debits, "debits");
    List<Role> amounts = columns.stream().map(Column::holds).filter(Role::isAmount).toList();
    require(
        amounts.size() == 1
            || (amounts.size() == 2 && amounts.containsAll(List.of(Role.DEBIT, Role.CREDIT))),
        "a table needs one column of amounts, or one of debits and one of credits");
    require(currency.isEmpty() || Cells.isCurrency(currency), currency + " is no currency's code");
  }

  static String valueKey(String cell) {
    return Cells.word(cell).toLowerCase(Locale.ROOT);
  }

  List<String> header() {
    return columns.stream().map(Column::heading).toList();
  }

  boolean isFor(List<String> header) {
    return keys(header).equals(keys(header()));
  }

  private static List<String> keys(List<String> header) {
    return header.reversed().stream().dropWhile(String::isBlank).map(Columns::key).toList();
  }
}
