package org.tallyway.reconcile;

import static org.tallyway.protocol.wire.InvalidException.require;
import static org.tallyway.reconcile.StatementColumns.ACCOUNT;
import static org.tallyway.reconcile.StatementColumns.AMOUNT;
import static org.tallyway.reconcile.StatementColumns.AMOUNTS;
import static org.tallyway.reconcile.StatementColumns.AMOUNT_MINOR;
import static org.tallyway.reconcile.StatementColumns.BANK;
import static org.tallyway.reconcile.StatementColumns.COUNTERPARTY;
import static org.tallyway.reconcile.StatementColumns.CREDIT;
import static org.tallyway.reconcile.StatementColumns.CURRENCY;
import static org.tallyway.reconcile.StatementColumns.DATE;
import static org.tallyway.reconcile.StatementColumns.DEBIT;
import static org.tallyway.reconcile.StatementColumns.DIRECTION;
import static org.tallyway.reconcile.StatementColumns.FEE;
import static org.tallyway.reconcile.StatementColumns.GROSS;
import static org.tallyway.reconcile.StatementColumns.KIND;
import static org.tallyway.reconcile.StatementColumns.NAME;
import static org.tallyway.reconcile.StatementColumns.NET;
import static org.tallyway.reconcile.StatementColumns.PARTY;
import static org.tallyway.reconcile.StatementColumns.REASON;
import static org.tallyway.reconcile.StatementColumns.RETURN;
import static org.tallyway.reconcile.StatementColumns.STATUS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;
import org.tallyway.csv.CsvTable;
import org.tallyway.csv.DecimalMark;
import org.tallyway.csv.UnusableFileException;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;

/** A bank's statement as CSV. Banks name their columns as they please, and others are ignored. */
public final class StatementTable {
  private static final Columns COLUMNS = new StatementColumns();

  /** ISO 4217's code for no currency. Rows that name none then give only their amounts' signs. */
  static final String NO_CURRENCY = "XXX";

  /** The columns whose cells say nothing of the direction, unless by a sign. */
  private static final List<String> EXPLAINED =
      Stream.concat(AMOUNTS.stream(), Stream.of(FEE, CURRENCY, ACCOUNT, COUNTERPARTY, BANK))
          .toList();

  /** A time of day, or a number that is too long to be a code. */
  private static final Pattern TIME_OR_SERIAL =
      Pattern.compile("(?i)[0-9]{1,2}:[0-9]{2}[0-9:.]*( ?[AP]M)?|[0-9]{5,}");

  private static final Pattern BIC_HEADING = Pattern.compile("(?i)\\b(bic|swift)\\b");
  private static final Pattern BIC = Pattern.compile("[A-Z]{6}[A-Z0-9]{2}([A-Z0-9]{3})?");

  /**
   * What the command line says of the statement.
   *
   * @param otherBanks rows that name one of these are passed over
   * @param currency for rows that name none; may be empty
   */
  public record Terms(Set<String> otherBanks, String currency, Optional<DecimalMark> mark) {}

  private final Terms terms;
  private final Amounts amounts;
  private final AccountColumn accounts;
  private final BalanceRows balanceRows;

  /** By their columns' places. */
  private final Map<Integer, RunningBalance> runningBalances = new HashMap<>();

  private final String amountColumn;

  /** Whether some payment's row has just the header's cells. If none has, a separator ends each. */
  private boolean someRowIsAligned;

  /** The currency that the amount's heading names. */
  private final Optional<String> headed;

  /** The status columns in which some row says anything, and unknown ones where one says "paid". */
  private final Set<Integer> statuses = new HashSet<>();

  /** Whether debits are written with a minus, as some amount shows. */
  private boolean signed;

  /** The columns in which some row with a minus says "debit". */
  private final Set<Integer> debitMarks = new HashSet<>();

  /** The stated directions in which some amount has no minus. */
  private final Set<Booking.Movement> unsigned = EnumSet.noneOf(Booking.Movement.class);

  /** From here on the header does not hold. */
  private long otherHeaderLine = Long.MAX_VALUE;

  private StatementTable(CsvTable whole, Terms terms) {
    this.terms = terms;
    amountColumn = AMOUNTS.stream().filter(whole::has).findFirst().orElseThrow();
    headed = StatementColumns.currencyIn(whole.headingAt(whole.placesOf(amountColumn).getFirst()));
    if (!whole.has(CURRENCY) && headed.isEmpty() && terms.currency().isEmpty()) {
      throw new UnusableFileException("the header has no currency", "Give --currency.");
    }
    amounts = new Amounts(terms.mark());
    accounts = new AccountColumn(whole);
    balanceRows =
        new BalanceRows(
            new TableFigures(whole, amounts, amountColumn.equals(AMOUNT_MINOR), this::currency));
    for (int place = 0; place < whole.width(); place++) {
      if (BankWords.tellOfBalance(whole.headingAt(place))) {
        runningBalances.put(place, new RunningBalance());
      }
    }
    while (whole.advance()) {
      whole.requireOneRow(Integer.MAX_VALUE);
      if (whole.repeatsHeader()) {
        continue;
      }
      if (isOtherHeader(whole)) {
        otherHeaderLine = whole.line();
        break;
      }
      accounts.observe(whole);
      balanceRows.observe(whole);
      if (!namesBalance(whole)) {
        runningBalances.forEach(
            (place, balance) -> balance.observe(whole.cell(amountColumn), whole.cellAt(place)));
      }
      whole.placesOf(STATUS).stream()
          .filter(place -> !whole.cellAt(place).isBlank())
          .forEach(statuses::add);
      banksOwnPlaces(whole)
          .filter(place -> BankWords.meanPaid(whole.cellAt(place)))
          .filter(place -> COLUMNS.named(whole.headingAt(place)).isEmpty())
          .forEach(statuses::add);
      Stream.of(AMOUNT, DEBIT, CREDIT, GROSS, NET).map(whole::cell).forEach(amounts::observe);
      signed |=
          !isTwoSided() && Amounts.isNegative(whole.cell(amountColumn)) && !namesBalance(whole);
      if (Amounts.isNegative(whole.cell(amountColumn))) {
        debitMarksOf(whole).forEach(debitMarks::add);
      }
      someRowIsAligned |=
          whole.isAligned() && whole.cells().stream().anyMatch(StatementColumns::holdsReference);
      directed(whole)
          .forEach(
              (direction, cell) -> {
                if (!Amounts.isNegative(cell)) {
                  unsigned.add(direction);
                }
              });
    }
  }

  static Dating read(Path file, Terms terms, Consumer<Booking> bookings) throws IOException {
    try (CsvTable whole = CsvTable.open(file, COLUMNS);
        CsvTable rows = CsvTable.open(file, COLUMNS)) {
      var statement = new StatementTable(whole, terms);
      var dates = new TableDates();
      while (rows.advance()) {
        if (rows.line() >= statement.otherHeaderLine) {
          var fault =
              new InvalidException(
                  "line %s is a second header, which differs from the first; put each table in a file of its own"
                      .formatted(statement.otherHeaderLine));
          bookings.accept(Booking.unreadable(rows.line(), textOf(rows), fault));
        } else if (statement.isBalance(rows)) {
          dates.take(rows, true);
        } else if (statement.isPassedOver(rows)) {
          statement.balanceRows.passOver(rows);
        } else {
          dates.take(rows, false);
          Booking booking = statement.booking(rows);
          statement.balanceRows.add(rows, booking);
          bookings.accept(booking);
        }
      }
      statement.balanceRows.unclear().forEach(bookings);
      statement.balanceRows.gap().ifPresent(bookings);
      return dates;
    }
  }

  private static boolean isOtherHeader(CsvTable row) {
    return row.endsWithHeader(Columns.FEWEST - 1, StatementTable::namesAmount)
        || (row.cells().stream().noneMatch(Amounts::isNumber) && row.isHeader());
  }

  private static boolean namesAmount(List<String> cells) {
    return COLUMNS.known(cells).stream().anyMatch(AMOUNTS::contains);
  }

  private boolean isPassedOver(CsvTable row) {
    return terms.otherBanks().contains(Cells.word(row.cell(BANK)).toLowerCase(Locale.ROOT))
        || row.repeatsHeader()
        || (isNotBooked(row) && !mayBeReturn(row));
  }

  /** A bank may give a return the status of the transfer that failed. */
  private boolean mayBeReturn(CsvTable row) {
    String amount = row.cell(amountColumn);
    boolean cameIn =
        directed(row).containsKey(Booking.Movement.CREDIT)
            || (directed(row).isEmpty()
                && !isZero(amount)
                && (signed ? !Amounts.isNegative(amount) : hintsAtCredit(row)));
    return cameIn
        && cells(row, STATUS).anyMatch(BankWords::meanFailed)
        && !Columns.key(row.cell(KIND)).equals(Kind.CLAWBACK.code())
        && row.cells().stream()
            .filter(cell -> !BankWords.meanFailed(cell))
            .anyMatch(
                cell ->
                    StatementColumns.holdsReference(cell)
                        || BankWords.tellOfReturn(cell)
                        || ReasonCodes.inText(cell));
  }

  /** The transfer's own status must say so, and no other may say anything else. */
  private boolean isNotBooked(CsvTable row) {
    return row.placesOf(STATUS).stream()
            .anyMatch(
                place ->
                    BankWords.meanNotBooked(row.cellAt(place))
                        && StatementColumns.isOwnStatus(row.headingAt(place)))
        && statuses.stream()
            .map(row::cellAt)
            .allMatch(status -> status.isBlank() || BankWords.meanNotBooked(status));
  }

  /** A row that names no payment and no account, and calls itself a balance or a total. */
  private boolean isBalance(CsvTable row) {
    return accounts.cell(row).isBlank()
        && cells(row, PARTY).allMatch(String::isBlank)
        && balanceRows.take(row, asTransfer(row));
  }

  /**
   * Which way a row's money went, if it is a transfer. Only a list with no signs leaves it open.
   */
  private Booking.Movement asTransfer(CsvTable row) {
    if (directed(row).containsKey(Booking.Movement.PAY)
        || Amounts.isNegative(row.cell(amountColumn))
        || (!signed && saysDebit(row))) {
      return Booking.Movement.PAY;
    }
    return signed || isTwoSided() || !unsigned.isEmpty() || hintsAtCredit(row)
        ? Booking.Movement.CREDIT
        : Booking.Movement.UNSTATED;
  }

  private static boolean namesBalance(CsvTable row) {
    return row.cells().stream().anyMatch(BankWords::nameBalance)
        && row.cells().stream().noneMatch(StatementColumns::holdsReference);
  }

  private static String textOf(CsvTable row) {
    return Cells.word(String.join(Booking.NEXT_FIELD, row.cells()));
  }

  private String currency(CsvTable row) {
    List<String> stated =
        Stream.concat(headed.stream(), cells(row, CURRENCY))
            .map(cell -> Cells.word(cell).toUpperCase(Locale.ROOT))
            .filter(code -> headed.isEmpty() ? !code.isEmpty() : Cells.isCurrency(code))
            .distinct()
            .toList();
    require(stated.size() <= 1, "the row's currencies disagree: " + String.join(" and ", stated));
    return stated.isEmpty() ? terms.currency().toUpperCase(Locale.ROOT) : stated.getFirst();
  }

  private Booking booking(CsvTable row) {
    String text = textOf(row);
    try {
      row.requireUtf8();
      if (someRowIsAligned || !row.differsByLastSeparator()) {
        row.requireAligned();
      }
      String currency = currency(row);
      long amount = amount(row, currency);
      statuses.stream().map(row::cellAt).forEach(StatementTable::requirePaid);
      banksOwnPlaces(row)
          .forEach(
              place -> requireNoStop(row.headingAt(place), withoutNames(row, row.cellAt(place))));
      List<String> named = banksOwnWords(row).filter(Cells::isCurrency).map(Cells::word).toList();
      require(
          named.isEmpty() || named.contains(currency) || currency.equals(NO_CURRENCY),
          "the amount is read as "
              + currency
              + ", and the row names "
              + String.join(" and ", named));
      directed(row)
          .forEach(
              (direction, cell) ->
                  require(
                      !Amounts.isNegative(cell) || !unsigned.contains(direction),
                      "the amount has a minus and others in its direction do not, so it may be a reversal; give it the direction that the money went"));
      String account = accounts.cell(row);
      Booking.Movement movement = movement(row, amount);
      require(
          movement != Booking.Movement.CREDIT
              || StatementColumns.holdsReference(text)
              || debitMarksOf(row).noneMatch(debitMarks::contains),
          "it is marked as the debits are, and has no minus");
      if (movement != Booking.Movement.RETURN) {
        IntStream.range(0, row.cells().size())
            .filter(place -> !row.cellAt(place).equals(account))
            .forEach(place -> requireNoReasonCode(row, place));
      }
      return new Booking(
          row.line(),
          text,
          movement,
          flow(row, amount),
          Math.abs(amount),
          fee(row, currency),
          currency,
          account.isBlank() ? "" : Decision.canonicalAccount(Cells.account(account)),
          "");
    } catch (InvalidException fault) {
      return Booking.unreadable(row.line(), text, fault);
    }
  }

  /** A status may stand under a heading that is not known, or be the heading of a yes or no. */
  private static void requireNoStop(String heading, String cell) {
    boolean stopped =
        BankWords.meanNotBooked(cell)
            || BankWords.tellOfStop(cell)
            || (BankWords.tellOfStop(heading) && !BankWords.meanNothing(cell))
            || (BankWords.meanPaid(heading) && BankWords.sayNo(cell));
    require(
        !stopped,
        "\"%s\" under \"%s\" may mean that it was not paid"
            .formatted(Booking.shortened(cell), Booking.shortened(heading)));
  }

  private static void requireNoReasonCode(CsvTable row, int place) {
    String cell = row.cellAt(place);
    boolean coded;
    if (row.placesOf(NAME).contains(place) || row.placesOf(PARTY).contains(place)) {
      coded = ReasonCodes.inName(cell);
    } else if (row.placesOf(REASON).contains(place)) {
      coded = ReasonCodes.inReason(cell);
    } else {
      coded = ReasonCodes.inText(cell);
    }
    if (coded) {
      throw new InvalidException(
          "\"%s\" under \"%s\" may be a bank's code for a return or rejection"
              .formatted(Booking.shortened(cell), Booking.shortened(row.headingAt(place))));
    }
  }

  private static void requirePaid(String status) {
    require(!BankWords.tellOfReturn(status), "its status says that the money came back");
    require(
        BankWords.meanPaid(status),
        "its status \"" + Booking.shortened(status) + "\" is not known to mean paid");
  }

  /** Negative for a debit, where the statement shows that. */
  private long amount(CsvTable row, String currency) {
    if (!currency.equals(NO_CURRENCY) || !terms.currency().equals(NO_CURRENCY)) {
      Decision.decimalsOf(currency);
    }
    if (amountColumn.equals(AMOUNT_MINOR)) {
      return amounts.minor(row.cell(AMOUNT_MINOR));
    }
    if (!isTwoSided()) {
      return major(row.cell(amountColumn), currency);
    }
    long debit = side(row.cell(DEBIT), currency);
    long credit = side(row.cell(CREDIT), currency);
    require((debit == 0) != (credit == 0), "the row must have a debit or a credit, and not both");
    return credit - debit;
  }

  private long side(String cell, String currency) {
    return cell.isBlank() ? 0 : Math.abs(major(cell, currency));
  }

  /** With no currency only the sign can be read. */
  private long major(String cell, String currency) {
    if (!currency.equals(NO_CURRENCY)) {
      return amounts.major(cell, currency);
    }
    require(cell.chars().anyMatch(Character::isDigit), "the amount is not a number");
    return isZero(cell) ? 0 : Amounts.isNegative(cell) ? -1 : 1;
  }

  private static boolean isZero(String amount) {
    return amount.chars().noneMatch(c -> c >= '1' && c <= '9');
  }

  /** A fee only ever explains a difference, so one that cannot be read explains none. */
  private long fee(CsvTable row, String currency) {
    try {
      return Math.min(
          cells(row, FEE).mapToLong(cell -> side(cell, currency)).sum(), Decoder.MAX_NUMBER);
    } catch (InvalidException unreadable) {
      return 0;
    }
  }

  /** A fee or a repeat that is given back is no part of the payment. */
  private Booking.Flow flow(CsvTable row, long amount) {
    Booking.Movement stated = direction(row);
    if (stated == Booking.Movement.PAY || (stated == Booking.Movement.UNSTATED && amount < 0)) {
      return Booking.Flow.OUT;
    }
    if (banksOwnWords(row)
        .anyMatch(words -> BankWords.tellOfFee(words) || BankWords.tellOfRepeat(words))) {
      return Booking.Flow.UNSURE;
    }
    if (stated == Booking.Movement.CREDIT || isTwoSided()) {
      // A credit with a minus may be one that was taken back.
      return directed(row).values().stream().anyMatch(Amounts::isNegative)
          ? Booking.Flow.UNSURE
          : Booking.Flow.IN;
    }
    if (signed) {
      return Booking.Flow.NO_MINUS;
    }
    return !row.cell(KIND).isBlank() || saysDebit(row) || isBare(row)
        ? Booking.Flow.OUT
        : Booking.Flow.UNSURE;
  }

  private static IntStream debitMarksOf(CsvTable row) {
    return banksOwnPlaces(row)
        .filter(place -> BankWords.direction(row.cellAt(place)) == Booking.Movement.PAY);
  }

  /** Single letters stand for too many other things. */
  private static boolean saysDebit(CsvTable row) {
    return banksOwnWords(row)
        .anyMatch(
            cell -> cell.strip().length() > 2 && BankWords.direction(cell) == Booking.Movement.PAY);
  }

  /** Whether the row has no cell in which a bank could have marked it, in whatever words. */
  private boolean isBare(CsvTable row) {
    return banksOwnPlaces(row)
        .filter(place -> !statuses.contains(place))
        .filter(place -> EXPLAINED.stream().noneMatch(known -> row.placesOf(known).contains(place)))
        .allMatch(place -> marksNothing(row, place));
  }

  private boolean marksNothing(CsvTable row, int place) {
    String cell = Cells.word(row.cellAt(place));
    String heading = row.headingAt(place);
    RunningBalance balance = runningBalances.get(place);
    if (balance != null && Amounts.isNumber(cell)) {
      return !balance.showsCredit();
    }
    return Columns.key(Mentions.ANY_REFERENCE.matcher(cell.replaceAll("\\s", "")).replaceAll(""))
            .isEmpty()
        || BankWords.meanNothing(cell)
        || Cells.isCurrency(cell)
        || TIME_OR_SERIAL.matcher(cell).matches()
        || (BIC_HEADING.matcher(heading.replace('_', ' ')).find() && BIC.matcher(cell).matches())
        || (row.placesOf(DATE).contains(place) && StatementColumns.surelyNamesDate(heading))
        || TableDates.isDate(cell);
  }

  /** A row's kind never hides that its money went the other way, as a returned payment's does. */
  private Booking.Movement movement(CsvTable row, long amount) {
    Booking.Movement flow = direction(row);
    require(
        flow != Booking.Movement.UNSTATED || Columns.key(row.cell(DIRECTION)).isEmpty(),
        "the direction must be debit or credit");
    if (banksOwnWords(row).anyMatch(BankWords::tellOfReturn)) {
      return Booking.Movement.RETURN;
    }
    for (int place : row.placesOf(RETURN)) {
      if (!BankWords.meanNothing(row.cellAt(place))) {
        require(
            flow == Booking.Movement.CREDIT || (flow == Booking.Movement.UNSTATED && amount > 0),
            "it is a debit, but \"%s\" under \"%s\" may mean that it came back"
                .formatted(
                    Booking.shortened(row.cellAt(place)), Booking.shortened(row.headingAt(place))));
        return Booking.Movement.RETURN;
      }
    }
    if (flow == Booking.Movement.UNSTATED && (signed || isTwoSided() || hintsAtCredit(row))) {
      flow = amount < 0 ? Booking.Movement.PAY : Booking.Movement.CREDIT;
    }
    if (flow == Booking.Movement.UNSTATED
        && saysDebit(row)
        && flow(row, amount) == Booking.Flow.OUT) {
      flow = Booking.Movement.PAY;
    }
    if (row.cell(KIND).isBlank()) {
      return flow;
    }
    Kind kind = Kind.of(Columns.key(row.cell(KIND)));
    return kind == Kind.HOLD || flow.fits(kind) ? Booking.Movement.of(kind) : flow;
  }

  /** With no minus in a file, its rows are payments unless they show otherwise. */
  private boolean hintsAtCredit(CsvTable row) {
    return Amounts.hasPlus(row.cell(amountColumn))
        || (!isTwoSided() && !BankWords.meanNothing(row.cell(CREDIT)))
        || banksOwnWords(row).anyMatch(BankWords::tellOfCredit);
  }

  private static Stream<String> banksOwnWords(CsvTable row) {
    return banksOwnPlaces(row).mapToObj(place -> withoutNames(row, row.cellAt(place)));
  }

  /** A bank's sentence may repeat the payee's name, which may be any word. */
  private static String withoutNames(CsvTable row, String sentence) {
    return Stream.concat(cells(row, NAME), cells(row, PARTY))
        .map(String::strip)
        .filter(name -> name.contains(" ") && name.length() < sentence.strip().length())
        .reduce(sentence, (text, name) -> text.replace(name, "#"));
  }

  private static IntStream banksOwnPlaces(CsvTable row) {
    return IntStream.range(0, row.cells().size())
        .filter(at -> !row.placesOf(NAME).contains(at) && !row.placesOf(PARTY).contains(at))
        .filter(at -> !(row.has(KIND) && row.placesOf(REASON).contains(at)));
  }

  private static Stream<String> cells(CsvTable row, String column) {
    return row.placesOf(column).stream().map(row::cellAt);
  }

  /** The row's amounts, other than zero, whose direction a column or a word states. */
  private Map<Booking.Movement, String> directed(CsvTable row) {
    var cells = new EnumMap<Booking.Movement, String>(Booking.Movement.class);
    if (isTwoSided()) {
      cells.put(Booking.Movement.PAY, row.cell(DEBIT));
      cells.put(Booking.Movement.CREDIT, row.cell(CREDIT));
    } else if (direction(row) != Booking.Movement.UNSTATED) {
      cells.put(direction(row), row.cell(amountColumn));
    }
    cells.values().removeIf(StatementTable::isZero);
    return cells;
  }

  private boolean isTwoSided() {
    return amountColumn.equals(DEBIT) || amountColumn.equals(CREDIT);
  }

  private static Booking.Movement direction(CsvTable row) {
    return BankWords.direction(row.cell(DIRECTION));
  }
}
