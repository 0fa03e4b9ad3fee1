package org.tallyway.cli.reconcile;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.tallyway.cli.csv.Amounts;
import org.tallyway.cli.csv.Cells;
import org.tallyway.cli.csv.Columns;
import org.tallyway.cli.csv.CsvTable;
import org.tallyway.cli.csv.DecimalMark;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.InvalidException;

/** A bank's statement as CSV. Banks name their columns as they please, and others are ignored. */
final class StatementTable {
  private static final String AMOUNT = "amount";
  private static final String AMOUNT_MINOR = "amount_minor";
  private static final String DEBIT = "debit";
  private static final String CREDIT = "credit";
  private static final String CURRENCY = "currency";
  private static final String ACCOUNT = "account";
  private static final String COUNTERPARTY = "counterparty";
  private static final List<String> AMOUNTS = List.of(AMOUNT, AMOUNT_MINOR, DEBIT, CREDIT);

  /** Statuses of a row that moved no money. */
  private static final Set<String> NOT_BOOKED =
      Set.of(
          "pending",
          "pdng",
          "info",
          "futr",
          "scheduled",
          "rejected",
          "rjct",
          "declined",
          "failed",
          "cancelled",
          "canceled");

  private static final Set<String> UNDONE = Set.of("returned", "reversed");

  private static final Map<String, List<String>> HEADINGS =
      Map.ofEntries(
          Map.entry(AMOUNT, List.of(AMOUNT)),
          Map.entry(AMOUNT_MINOR, List.of(AMOUNT_MINOR)),
          Map.entry(DEBIT, List.of(DEBIT, "debit amount", "paid out", "money out")),
          Map.entry(CREDIT, List.of(CREDIT, "credit amount", "paid in", "money in")),
          Map.entry(CURRENCY, List.of(CURRENCY, "ccy")),
          Map.entry(ACCOUNT, List.of(ACCOUNT, "iban", "account number")),
          Map.entry(
              COUNTERPARTY,
              Stream.of("counterparty", "payee", "beneficiary", "creditor")
                  .flatMap(party -> Stream.of(party + " account", party + " iban"))
                  .toList()),
          Map.entry(
              "direction",
              List.of(
                  "direction",
                  "debit/credit",
                  "credit/debit",
                  "CdtDbtInd",
                  "D/C",
                  "C/D",
                  "Dr/Cr",
                  "Cr/Dr",
                  "debit/credit indicator",
                  "credit/debit indicator")),
          Map.entry("reference", List.of("reference")),
          Map.entry("description", List.of("description")),
          Map.entry("status", List.of("status")),
          Map.entry("kind", List.of("kind")),
          Map.entry("bank", List.of("bank")));

  private static final Columns COLUMNS =
      new Columns(
          HEADINGS.entrySet().stream()
              .flatMap(
                  each ->
                      each.getValue().stream()
                          .map(name -> Map.entry(Columns.key(name), each.getKey())))
              .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)),
          3,
          "reference,amount,currency,account");

  /**
   * What the command line says of the statement.
   *
   * @param otherBanks rows that name one of these are passed over
   * @param currency for rows that name none; may be empty
   */
  record Terms(Set<String> otherBanks, String currency, Optional<DecimalMark> mark) {}

  private final Terms terms;
  private final Amounts amounts;

  /** Whether debits are written with a minus, as some amount shows. */
  private boolean signed;

  /** The stated directions in which some amount has no minus. */
  private final Set<Booking.Movement> unsigned = EnumSet.noneOf(Booking.Movement.class);

  private StatementTable(CsvTable whole, Terms terms) {
    this.terms = terms;
    if (AMOUNTS.stream().noneMatch(whole::has)) {
      throw new Failure(Exit.USAGE, "the header has no amount", "Name that column amount.");
    }
    if (!whole.has(CURRENCY) && terms.currency().isEmpty()) {
      throw new Failure(Exit.USAGE, "the header has no currency", "Give --currency.");
    }
    amounts = new Amounts(terms.mark(), whole.isCommaSeparated());
    while (whole.advance()) {
      Stream.of(AMOUNT, DEBIT, CREDIT).map(whole::cell).forEach(amounts::observe);
      signed |=
          Amounts.isNegative(whole.cell(AMOUNT)) || Amounts.isNegative(whole.cell(AMOUNT_MINOR));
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
        if (!terms.otherBanks().contains(Cells.word(rows.cell("bank")).toLowerCase(Locale.ROOT))
            && !NOT_BOOKED.contains(Columns.key(rows.cell("status")))) {
          bookings.accept(statement.booking(rows));
        }
      }
    }
  }

  private Booking booking(CsvTable row) {
    String text = Cells.word(String.join(" ", row.cells()));
    try {
      row.requireAligned();
      String stated = Cells.word(row.cell(CURRENCY));
      String currency = (stated.isEmpty() ? terms.currency() : stated).toUpperCase(Locale.ROOT);
      long amount = amount(row, currency);
      require(
          !UNDONE.contains(Columns.key(row.cell("status"))),
          "its status says that the money came back");
      directed(row)
          .forEach(
              (direction, cell) ->
                  require(
                      !Amounts.isNegative(cell) || !unsigned.contains(direction),
                      "the amount has a minus and others in its direction do not, so it may be a reversal; give it the direction that the money went"));
      String account = row.cell(row.has(COUNTERPARTY) ? COUNTERPARTY : ACCOUNT);
      return new Booking(
          row.line(),
          text,
          movement(row, amount),
          Math.abs(amount),
          currency,
          account.isBlank() ? "" : Cells.account(account),
          "");
    } catch (InvalidException fault) {
      return Booking.unreadable(row.line(), text, fault);
    }
  }

  /** Negative for a debit, where the statement shows that. */
  private long amount(CsvTable row, String currency) {
    Decision.decimalsOf(currency);
    if (row.has(AMOUNT)) {
      return amounts.major(row.cell(AMOUNT), currency);
    }
    if (row.has(AMOUNT_MINOR)) {
      return amounts.minor(row.cell(AMOUNT_MINOR));
    }
    long debit = side(row.cell(DEBIT), currency);
    long credit = side(row.cell(CREDIT), currency);
    require((debit == 0) != (credit == 0), "the row must have a debit or a credit, and not both");
    return credit - debit;
  }

  private long side(String cell, String currency) {
    return cell.isBlank() ? 0 : Math.abs(amounts.major(cell, currency));
  }

  /** A row's kind never hides that its money went the other way, as a returned payment's does. */
  private Booking.Movement movement(CsvTable row, long amount) {
    Booking.Movement flow = direction(row);
    require(
        flow != Booking.Movement.UNSTATED || Columns.key(row.cell("direction")).isEmpty(),
        "the direction must be debit or credit");
    if (flow == Booking.Movement.UNSTATED && (signed || isTwoSided(row))) {
      flow = amount < 0 ? Booking.Movement.PAY : Booking.Movement.CREDIT;
    }
    if (row.cell("kind").isBlank()) {
      return flow;
    }
    Kind kind = Kind.of(Columns.key(row.cell("kind")));
    return kind == Kind.HOLD || flow.fits(kind) ? Booking.Movement.of(kind) : flow;
  }

  /** The row's amounts, other than zero, whose direction a column or a word states. */
  private static Map<Booking.Movement, String> directed(CsvTable row) {
    var cells = new EnumMap<Booking.Movement, String>(Booking.Movement.class);
    if (isTwoSided(row)) {
      cells.put(Booking.Movement.PAY, row.cell(DEBIT));
      cells.put(Booking.Movement.CREDIT, row.cell(CREDIT));
    } else if (direction(row) != Booking.Movement.UNSTATED) {
      cells.put(direction(row), row.cell(row.has(AMOUNT) ? AMOUNT : AMOUNT_MINOR));
    }
    cells.values().removeIf(cell -> cell.chars().noneMatch(c -> c >= '1' && c <= '9'));
    return cells;
  }

  private static boolean isTwoSided(CsvTable row) {
    return !row.has(AMOUNT) && !row.has(AMOUNT_MINOR);
  }

  private static Booking.Movement direction(CsvTable row) {
    return switch (Columns.key(row.cell("direction"))) {
      case "d", "dr", "dbit", "debit" -> Booking.Movement.PAY;
      case "c", "cr", "crdt", "credit" -> Booking.Movement.CREDIT;
      default -> Booking.Movement.UNSTATED;
    };
  }
}
