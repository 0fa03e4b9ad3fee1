package org.tallyway.reconcile;

import static org.tallyway.protocol.wire.InvalidException.require;
import static org.tallyway.reconcile.StatementColumns.AMOUNT;
import static org.tallyway.reconcile.StatementColumns.AMOUNTS;
import static org.tallyway.reconcile.StatementColumns.AMOUNT_MINOR;
import static org.tallyway.reconcile.StatementColumns.BANK;
import static org.tallyway.reconcile.StatementColumns.CREDIT;
import static org.tallyway.reconcile.StatementColumns.CURRENCY;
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
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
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

  private final String amountColumn;

  /** Whether some payment's row has just the header's cells. If none has, a separator ends each. */
  private boolean someRowIsAligned;

  /** The currency that the amount's heading names. */
  private final Optional<String> headed;

  /** The status columns in which some row says anything, and unknown ones where one says "paid". */
  private final Set<Integer> statuses = new HashSet<>();

  /** Whether debits are written with a minus, as some amount shows. */
  private boolean signed;

  /** The stated directions in which some amount has no minus. */
  private final Set<Booking.Movement> unsigned = EnumSet.noneOf(Booking.Movement.class);

  private StatementTable(CsvTable whole, Terms terms) {
    this.terms = terms;
    amountColumn = AMOUNTS.stream().filter(whole::has).findFirst().orElseThrow();
    headed = StatementColumns.currencyIn(whole.headingAt(whole.placesOf(amountColumn).getFirst()));
    if (!whole.has(CURRENCY) && headed.isEmpty() && terms.currency().isEmpty()) {
      throw new UnusableFileException("the header has no currency", "Give --currency.");
    }
    amounts = new Amounts(terms.mark());
    accounts = new AccountColumn(whole);
    while (whole.advance()) {
      accounts.observe(whole);
      whole.placesOf(STATUS).stream()
          .filter(place -> !whole.cellAt(place).isBlank())
          .forEach(statuses::add);
      banksOwnPlaces(whole)
          .filter(place -> BankWords.meanPaid(whole.cellAt(place)))
          .filter(place -> COLUMNS.named(whole.headingAt(place)).isEmpty())
          .forEach(statuses::add);
      Stream.of(AMOUNT, DEBIT, CREDIT, GROSS, NET).map(whole::cell).forEach(amounts::observe);
      signed |= !isTwoSided() && Amounts.isNegative(whole.cell(amountColumn));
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

  static void read(Path file, Terms terms, Consumer<Booking> bookings) throws IOException {
    try (CsvTable whole = CsvTable.open(file, COLUMNS);
        CsvTable rows = CsvTable.open(file, COLUMNS)) {
      var statement = new StatementTable(whole, terms);
      while (rows.advance()) {
        if (!terms.otherBanks().contains(Cells.word(rows.cell(BANK)).toLowerCase(Locale.ROOT))
            && cells(rows, STATUS).noneMatch(BankWords::meanNotBooked)
            && !statement.isBalance(rows)) {
          bookings.accept(statement.booking(rows));
        }
      }
    }
  }

  /** A row that names no payment and no account, and calls itself a balance or a total. */
  private boolean isBalance(CsvTable row) {
    return accounts.cell(row).isBlank()
        && cells(row, PARTY).allMatch(String::isBlank)
        && row.cells().stream().anyMatch(BankWords::nameBalance)
        && row.cells().stream().noneMatch(StatementColumns::holdsReference);
  }

  private Booking booking(CsvTable row) {
    String text = Cells.word(String.join(Booking.NEXT_FIELD, row.cells()));
    try {
      if (someRowIsAligned || !row.differsByLastSeparator()) {
        row.requireAligned();
      }
      String stated = headed.orElseGet(() -> Cells.word(row.cell(CURRENCY)));
      String currency = (stated.isEmpty() ? terms.currency() : stated).toUpperCase(Locale.ROOT);
      long amount = amount(row, currency);
      statuses.stream().map(row::cellAt).forEach(StatementTable::requirePaid);
      banksOwnPlaces(row)
          .forEach(
              place -> requireNoStop(row.headingAt(place), withoutNames(row, row.cellAt(place))));
      List<String> named =
          banksOwnWords(row).filter(StatementColumns::isCurrency).map(Cells::word).toList();
      require(
          named.isEmpty() || named.contains(currency),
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
    Decision.decimalsOf(currency);
    if (amountColumn.equals(AMOUNT_MINOR)) {
      return amounts.minor(row.cell(AMOUNT_MINOR));
    }
    if (!isTwoSided()) {
      return amounts.major(row.cell(amountColumn), currency);
    }
    long debit = side(row.cell(DEBIT), currency);
    long credit = side(row.cell(CREDIT), currency);
    require((debit == 0) != (credit == 0), "the row must have a debit or a credit, and not both");
    return credit - debit;
  }

  private long side(String cell, String currency) {
    return cell.isBlank() ? 0 : Math.abs(amounts.major(cell, currency));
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
      return Booking.Flow.IN;
    }
    return signed ? Booking.Flow.NO_MINUS : Booking.Flow.UNSURE;
  }

  /** A row's kind never hides that its money went the other way, as a returned payment's does. */
  private Booking.Movement movement(CsvTable row, long amount) {
    Booking.Movement flow = direction(row);
    require(
        flow != Booking.Movement.UNSTATED || Columns.key(row.cell(DIRECTION)).isEmpty(),
        "the direction must be debit or credit");
    if (cells(row, RETURN).anyMatch(cell -> !BankWords.meanNothing(cell))
        || banksOwnWords(row).anyMatch(BankWords::tellOfReturn)) {
      return Booking.Movement.RETURN;
    }
    if (flow == Booking.Movement.UNSTATED && (signed || isTwoSided() || hintsAtCredit(row))) {
      flow = amount < 0 ? Booking.Movement.PAY : Booking.Movement.CREDIT;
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
    cells.values().removeIf(cell -> cell.chars().noneMatch(c -> c >= '1' && c <= '9'));
    return cells;
  }

  private boolean isTwoSided() {
    return amountColumn.equals(DEBIT) || amountColumn.equals(CREDIT);
  }

  private static Booking.Movement direction(CsvTable row) {
    return BankWords.direction(row.cell(DIRECTION));
  }
}
