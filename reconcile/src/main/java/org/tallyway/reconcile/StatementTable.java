package org.tallyway.reconcile;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;
import org.tallyway.csv.CsvTable;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.reconcile.Booking.Flow;
import org.tallyway.reconcile.Booking.Movement;
import org.tallyway.reconcile.TableLayout.Meaning;
import org.tallyway.reconcile.TableLayout.Role;
import org.tallyway.runtime.json.Codes;

/**
 * Reads a table's rows as its layout says. A row that the layout does not explain is unreadable.
 */
final class StatementTable {
  private static final Set<Meaning> STATUSES =
      EnumSet.of(Meaning.BOOKED, Meaning.PENDING, Meaning.FAILED, Meaning.RETURNED);

  private final TableLayout layout;
  private final Set<String> otherBanks;
  private final Consumer<PassedRows.Row> passed;
  private final BalanceRows balances;
  private final long fileId;
  private final Map<String, Fingerprint> byAccount = new HashMap<>();
  private final boolean hasDates;

  /** That of a payment's row. Another row with more cells has had them slip. */
  private final int width;

  private StatementTable(
      TableLayout layout, Set<String> otherBanks, Consumer<PassedRows.Row> passed, TableFile file) {
    this.passed = passed;
    List<String> firstPayment = file.firstPayment();
    fileId = file.id();
    this.layout = layout;
    this.otherBanks = otherBanks;
    var usual = new TableRow(layout, 0, firstPayment);
    balances = new BalanceRows(usual);
    hasDates = usual.places(Role.DATE::equals).anyMatch(file::isFilled);
    width = usual.isAligned() ? firstPayment.size() : layout.columns().size();
  }

  /**
   * @param otherBanks rows that name one of these are passed over
   * @return one for each of its own accounts
   */
  static List<Statement> read(
      TableFile file,
      TableLayout layout,
      Set<String> otherBanks,
      Consumer<Booking> bookings,
      Consumer<PassedRows.Row> passed)
      throws IOException {
    var table = new StatementTable(layout, otherBanks, passed, file);
    file.forEach(
        cells -> {
          table.read(cells).ifPresent(bookings);
          return true;
        });
    table.balances.faults().forEach(bookings);
    var statements = new ArrayList<Statement>();
    table
        .balances
        .spans()
        .forEach(
            (account, span) -> {
              Fingerprint its = table.fingerprintOf(account);
              statements.add(
                  new Statement(
                      its.id(),
                      Statement.Form.TABLE,
                      span,
                      Optional.empty(),
                      its.samples(),
                      table.balances.lastDayIsEven(account),
                      StatementColumns.isDatedByValue(layout),
                      0));
            });
    return statements;
  }

  private Fingerprint fingerprintOf(String account) {
    return byAccount.computeIfAbsent(
        account,
        _ -> {
          var its = new Fingerprint();
          its.add(fileId + " " + account);
          return its;
        });
  }

  private Optional<Booking> read(CsvTable cells) {
    var row = new TableRow(layout, cells.line(), cells.cells());
    try {
      require(
          row.cells().stream().noneMatch(cell -> cell.indexOf('\uFFFD') >= 0),
          "the row is not UTF-8; save the file as \"CSV UTF-8\", or give `tallyway profile` its --encoding");
      if (balances.take(row)) {
        return Optional.empty();
      }
      if (row.cells().size() != width) {
        cells.requireAligned();
      }
      Fingerprint statement = fingerprintOf(balances.accountOf(row));
      // A row that has failed shows too which bookings the table is about.
      row.dayIn(row.first(Role.DATE)).ifPresent(day -> statement.sample(day, row.text()));
      String bank = TableLayout.valueKey(row.first(Role.BANK));
      boolean isOtherBanks = otherBanks.contains(bank);
      if (isOtherBanks || isNotBooked(row)) {
        boolean failed = !isOtherBanks && row.meanings().contains(Meaning.FAILED);
        balances.passOver(row, failed);
        passOver(row, statement.id(), isOtherBanks ? bank : "", failed);
        return Optional.empty();
      }
      Booking booking = booking(row, statement.id());
      require(
          !hasDates
              || booking.day().isPresent()
              || !(booking.namesFile()
                  || StatementColumns.holdsReference(booking.text().replace(" ", ""))),
          "it has no date, as the other rows have, so it may not be booked yet; delete it, or export booked rows only");
      balances.add(row, booking);
      return Optional.of(booking);
    } catch (InvalidException fault) {
      balances.giveUp();
      return Optional.of(Booking.unreadable(row.line(), row.text(), fault));
    }
  }

  private void passOver(TableRow row, long statement, String bank, boolean failed) {
    Booking line;
    try {
      if (!bank.isEmpty() && isNotBooked(row)) {
        return;
      }
      line = booking(row, statement);
    } catch (InvalidException fault) {
      line = Booking.unreadable(row.line(), row.text(), fault);
    }
    passed.accept(
        new PassedRows.Row(
            row.dayIn(row.first(Role.DATE)).map(line::orOn).orElse(line), bank, failed));
  }

  private static boolean isNotBooked(TableRow row) {
    List<Meaning> statuses = row.meanings().stream().filter(STATUSES::contains).toList();
    if (!statuses.contains(Meaning.PENDING) && !statuses.contains(Meaning.FAILED)) {
      return false;
    }
    require(
        !statuses.contains(Meaning.BOOKED) && !statuses.contains(Meaning.RETURNED),
        "its statuses disagree");
    // A bank may give a return the status of the transfer that failed.
    require(
        !statuses.contains(Meaning.FAILED)
            || row.mayBeDebit()
            || row.amountCells().findAny().isEmpty()
            || Columns.key(row.first(Role.KIND)).equals(Kind.CLAWBACK.code())
            || !(row.hasReference() || !row.first(Role.ACCOUNT).isEmpty()),
        "it is a credit that failed, so it may be a return");
    return true;
  }

  private static Booking booking(TableRow row, long statement) {
    String currency = row.currency();
    require(!currency.isEmpty(), "the row names no currency; give --currency");
    Decision.decimalsOf(currency);
    List<String> amounts = row.amountCells().toList();
    require(
        amounts.size() == 1 || !(row.has(Role.DEBIT) || row.has(Role.CREDIT)),
        "the row must have a debit or a credit, and not both");
    String cell =
        amounts.isEmpty()
            ? row.first(Role.AMOUNT) + row.first(Role.AMOUNT_MINOR)
            : amounts.getFirst();
    long amount = Math.abs(row.amount(cell, currency));
    Flow flow = flow(row, cell);
    String account = row.first(Role.ACCOUNT);
    String text = row.text();
    return new Booking(
        row.line(),
        text,
        movement(row, flow),
        flow != Flow.OUT && BankWords.tellOfRepeat(text) ? Flow.UNSURE : flow,
        amount,
        fee(row, currency),
        currency,
        account.isEmpty() ? "" : Decision.canonicalAccount(Cells.account(account)),
        row.day(),
        Mentions.fileIn(text),
        "",
        new Origin(statement, "", row.time(), row.wording()));
  }

  private static Flow flow(TableRow row, String amount) {
    boolean minus = Amounts.isNegative(amount);
    Meaning stated = row.statedDirection().orElse(null);
    if (stated == null) {
      require(
          row.isSigned() || !(minus || Amounts.hasPlus(amount) || row.has(Role.DIRECTION)),
          "the table's debits have no sign, and nothing says which way this amount went");
      return minus || !row.isSigned() ? Flow.OUT : Flow.NO_MINUS;
    }
    require(
        !row.meanings().contains(stated == Meaning.DEBIT ? Meaning.CREDIT : Meaning.DEBIT)
            && minus == (stated == Meaning.DEBIT && row.isSigned()),
        "its sign or marks are not those of the table's other %ss, so it may be a reversal; give it the direction that the money went"
            .formatted(Codes.of(stated)));
    return stated == Meaning.DEBIT ? Flow.OUT : Flow.IN;
  }

  /** A row's kind never hides that its money went the other way, as a returned payment's does. */
  private static Movement movement(TableRow row, Flow flow) {
    Set<Meaning> meanings = row.meanings();
    if (meanings.contains(Meaning.RETURNED)) {
      return Movement.RETURN;
    }
    if (meanings.contains(Meaning.FEE) && flow == Flow.OUT) {
      return Movement.FEE;
    }
    Movement movement = flow == Flow.OUT ? Movement.PAY : Movement.CREDIT;
    if (row.first(Role.KIND).isEmpty()) {
      return movement;
    }
    Kind kind = Kind.of(Columns.key(row.first(Role.KIND)));
    boolean onlyKindTells = !row.isSigned() && row.statedDirection().isEmpty();
    return onlyKindTells || kind == Kind.HOLD || movement.fits(kind) ? Movement.of(kind) : movement;
  }

  /** A fee only ever explains a difference, so one that cannot be read explains none. */
  private static long fee(TableRow row, String currency) {
    return row.filled(Role.FEE)
        .flatMap(cell -> row.figure(cell, currency).stream())
        .map(BigDecimal::abs)
        .reduce(BigDecimal.ZERO, BigDecimal::add)
        .min(BigDecimal.valueOf(Decoder.MAX_NUMBER))
        .longValue();
  }
}
