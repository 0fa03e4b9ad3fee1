package org.tallyway.cli.pay;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;
import org.tallyway.csv.CsvTable;
import org.tallyway.csv.UnusableFileException;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PostalAddress;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.text.Terminal;

/**
 * Decisions as a spreadsheet saves them. A copy of the file is read twice: first for what only the
 * whole of it shows, so that a broken structure or one of the {@link TableDoubts} issues nothing.
 */
final class DecisionTable implements Rows<Decision>, AutoCloseable {
  static final String AMOUNT = "amount";
  static final String AMOUNT_MINOR = "amount_minor";
  private static final String ACCOUNT = "account";
  private static final List<String> REQUIRED =
      List.of("id", "worker", "kind", "currency", "bank", ACCOUNT);
  private static final List<String> ADDRESS =
      List.of(
          "payee_street",
          "payee_building",
          "payee_post_code",
          "payee_town",
          "payee_region",
          "payee_country");
  private static final List<String> DETAILS =
      Stream.concat(Stream.of("replaces", "payee_bank", "descriptor"), ADDRESS.stream()).toList();
  private static final List<String> OTHERS =
      Stream.concat(
              Stream.of(AMOUNT, AMOUNT_MINOR, "reason", "payee_name", "ref"), DETAILS.stream())
          .toList();
  private static final Map<String, String> BY_KEY =
      Stream.concat(REQUIRED.stream(), OTHERS.stream())
          .collect(Collectors.toMap(Columns::key, name -> name));

  /** A reason is only ever shown, so any word may be one. */
  private static final List<String> NAMES =
      Stream.concat(Stream.of("id", "worker", ACCOUNT, "payee_name", "ref"), DETAILS.stream())
          .toList();

  private record Known(TableOptions.Given options) implements Columns {
    @Override
    public Optional<String> named(String heading) {
      return Optional.ofNullable(BY_KEY.get(Columns.key(heading))).filter(_ -> !ignores(heading));
    }

    @Override
    public boolean ignores(String heading) {
      return !options.ignored().isEmpty() && options.ignored().contains(Columns.key(heading));
    }

    @Override
    public boolean standsForNothing(String cell) {
      return !options.nulls().isEmpty() && options.nulls().contains(cell.strip());
    }

    @Override
    public String example() {
      return "id,worker,kind,amount,currency,bank,account";
    }

    @Override
    public boolean isRow(List<String> headings, List<String> cells) {
      long filled = Columns.filled(cells);
      return (filled >= FEWEST
              && under(headings, cells, List.of("kind")).anyMatch(DecisionTable::isKind))
          || (filled > FEWEST
              && under(headings, cells, List.of(AMOUNT, AMOUNT_MINOR)).anyMatch(Amounts::isNumber));
    }

    @Override
    public boolean holdsValues(List<String> headings, List<String> cells) {
      return DecisionTable.holdsValues(cells);
    }
  }

  /** A spreadsheet keeps 15 digits of a number, and writes zeros for the rest. */
  private static final Pattern ROUNDED = Pattern.compile("[1-9][0-9]{14}0+");

  private static final Pattern TOO_LONG_FOR_A_NUMBER = Pattern.compile("[0-9]{15,}[1-9]0*");

  /** After a space, quotation marks are read as text. */
  private static final Pattern PADDED_QUOTES =
      Pattern.compile("(?s)\\p{javaWhitespace}+\".*\"\\p{javaWhitespace}*");

  private final Snapshot file;
  private final Columns columns;
  private final Amounts amounts;
  private final CsvTable table;
  private final boolean hasDetails;
  private final TwinLines twins = new TwinLines();

  /** Whether some account, or some id, has digits that only a column of text keeps. */
  private boolean accountsAreText;

  private boolean idsAreText;
  private boolean hasFragileIds;
  private boolean hasNamedIds;

  /** The id of one row, as it stands in its cell. */
  record Id(long line, String text, String worker, String bank, String account) {}

  DecisionTable(Path path, TableOptions.Given options) throws IOException {
    file = new Snapshot(path);
    columns = new Known(options);
    amounts = new Amounts(options.mark());
    try {
      judge(new TableDoubts(options, amounts));
      table = open();
    } catch (IOException | RuntimeException unusable) {
      file.close();
      throw unusable;
    }
    hasDetails = DETAILS.stream().anyMatch(table::has);
  }

  private CsvTable open() throws IOException {
    return CsvTable.open(file.open(), file.size(), columns);
  }

  private void judge(TableDoubts doubts) throws IOException {
    try (CsvTable whole = open()) {
      List<String> names = NAMES.stream().filter(whole::has).toList();
      long lastLine = 0;
      checkHeader(whole);
      while (whole.advance()) {
        whole.requireOneRow(REQUIRED.size() + 1);
        refuseOtherHeader(whole);
        accountsAreText |= TOO_LONG_FOR_A_NUMBER.matcher(whole.cell(ACCOUNT).strip()).matches();
        idsAreText |= TOO_LONG_FOR_A_NUMBER.matcher(whole.cell("id").strip()).matches();
        hasFragileIds = hasFragileIds || FragileIds.causeFor(whole.cell("id")).isPresent();
        lastLine = whole.line();
        if (isDecision(whole)) {
          if (whole.isAligned()) {
            doubts.requireMinorUnits(whole);
            doubts.requireValues(whole, names);
          }
          hasNamedIds |= !whole.cell("ref").isBlank() || !whole.cell("replaces").isBlank();
          twins.add(
              whole.line(),
              whole.cell("id").strip(),
              whole.cell("worker").strip(),
              Cells.word(whole.cell(ACCOUNT)));
        }
      }
      file.requireAtRest();
      doubts.requireEnd(whole, lastLine, columns.named(whole.headingAt(whole.width() - 1)));
    }
  }

  @Override
  public Optional<Row<Decision>> next() {
    do {
      if (!table.advance()) {
        return Optional.empty();
      }
    } while (table.repeatsHeader());
    try {
      Decision decision = read();
      return Optional.of(new Row.Send<>(table.line(), decision.id(), decision));
    } catch (InvalidException invalid) {
      String id = table.cell("id").strip();
      var refusal =
          new DecisionResult.Refused(
              id.isEmpty() ? null : id,
              DecisionResult.Refusal.INVALID,
              String.valueOf(invalid.getMessage()));
      return Optional.of(new Row.Settled<>(ResultLine.of(table.line(), refusal)));
    }
  }

  @Override
  public void close() throws IOException {
    try (file) {
      table.close();
    }
  }

  TwinLines twins() {
    return twins;
  }

  boolean hasFragileIds() {
    return hasFragileIds;
  }

  /** Whether an id is what a spreadsheet makes of a long number, and no other shows otherwise. */
  boolean mayBeRounded(String id) {
    return !idsAreText && ROUNDED.matcher(id).matches();
  }

  /** Reads the file once more, and passes over totals and notes. Close the stream. */
  Stream<Id> ids() throws IOException {
    return decisions()
        .map(
            row ->
                new Id(
                    row.line(),
                    row.cell("id").strip(),
                    row.cell("worker").strip(),
                    row.cell("bank"),
                    row.cell(ACCOUNT)));
  }

  /** The same for each id that a row names by {@code ref} or {@code replaces}, and no row has. */
  Stream<Id> idsNamedElsewhere() throws IOException {
    return (hasNamedIds ? decisions() : Stream.<CsvTable>empty())
        .flatMap(
            row ->
                Stream.of("ref", "replaces")
                    .map(column -> new Id(row.line(), row.cell(column).strip(), "", "", "")))
        .filter(named -> !named.text().isEmpty() && !twins.has(named.text()));
  }

  /** Each item is the one table, at its next row. */
  private Stream<CsvTable> decisions() throws IOException {
    CsvTable whole = open();
    return Stream.generate(whole::advance)
        .takeWhile(more -> more)
        .map(_ -> whole)
        .filter(DecisionTable::isDecision)
        .onClose(
            () -> {
              try {
                whole.close();
              } catch (IOException failure) {
                throw new UncheckedIOException(failure);
              }
            });
  }

  private static boolean isDecision(CsvTable row) {
    return !row.repeatsHeader()
        && REQUIRED.stream().noneMatch(name -> row.cell(name).isBlank())
        && row.cell("id").strip().length() <= Decision.MAX_ID_BYTES;
  }

  private static void checkHeader(CsvTable table) {
    if (!table.unknownHeadings().isEmpty()) {
      throw new UnusableFileException(
          "the header has unknown columns: "
              + Terminal.printable(String.join(", ", table.unknownHeadings())),
          "Give --ignore-column for each, or delete them, or rename each to one of %s, %s."
              .formatted(String.join(", ", REQUIRED), String.join(", ", OTHERS)));
    }
    var missing = new ArrayList<>(REQUIRED);
    missing.removeIf(table::has);
    if (!table.has(AMOUNT) && !table.has(AMOUNT_MINOR)) {
      missing.add(AMOUNT);
    }
    if (!missing.isEmpty()) {
      throw new UnusableFileException(
          "the header lacks columns: " + String.join(", ", missing), "Add them.");
    }
  }

  /** The rows below another header would be paid by the first one's columns and units. */
  private static void refuseOtherHeader(CsvTable row) {
    if (isOtherHeader(row)) {
      throw new UnusableFileException(
          "line " + row.line() + " looks like a second header, which differs from the first",
          "Put each table in a file of its own.");
    }
    if (row.endsWithHeader(REQUIRED.size(), parts -> !holdsValues(parts))) {
      throw new UnusableFileException(
          "line " + row.line() + " seems to end with a second header",
          "Put each table in a file of its own, or put quotation marks around a cell that holds the separator.");
    }
  }

  private static boolean isOtherHeader(CsvTable row) {
    if (isCurrency(row.cell("currency")) || row.repeatsHeader()) {
      return false;
    }
    return row.isHeader()
        || (Columns.filled(row.cells()) > REQUIRED.size()
            && !holdsValues(row.cells())
            && Stream.of(AMOUNT, AMOUNT_MINOR).map(row::cell).noneMatch(Amounts::isNumber));
  }

  static boolean isCurrency(String cell) {
    return Cells.isCurrency(cell.toUpperCase(Locale.ROOT));
  }

  /** Whether cells have a kind, or an amount and a currency, in whatever places. */
  private static boolean holdsValues(List<String> cells) {
    return (cells.stream().anyMatch(DecisionTable::isCurrency)
            && cells.stream().anyMatch(Amounts::isNumber))
        || (cells.stream().anyMatch(DecisionTable::isKind)
            && cells.stream().anyMatch(DecisionTable::hasDigit));
  }

  static boolean isKind(String cell) {
    return Kind.ALL.stream().map(Kind::code).anyMatch(Columns.key(cell)::equals);
  }

  private static boolean hasDigit(String cell) {
    return cell.chars().anyMatch(Character::isDigit);
  }

  private Decision read() {
    table.requireWhole();
    List<String> empty = REQUIRED.stream().filter(name -> table.cell(name).isBlank()).toList();
    if (!empty.isEmpty()) {
      throw new InvalidException(
          "the row has no "
              + String.join(", ", empty)
              + "; fill it in, or delete it if it is a total or a note");
    }
    String currency = Cells.word(table.cell("currency")).toUpperCase(Locale.ROOT);
    Decision decision =
        Decision.of(
            name("id"),
            name("worker"),
            Kind.of(Columns.key(table.cell("kind"))),
            amount(currency),
            currency,
            Cells.word(table.cell("bank")).toLowerCase(Locale.ROOT),
            account(),
            unlessEmpty(table.cell("reason")),
            unlessEmpty(text("payee_name")),
            unlessEmpty(name("ref")));
    return hasDetails ? decision.with(details()) : decision;
  }

  private Details details() {
    return new Details(
        unlessEmpty(name("replaces")),
        address(),
        unlessEmpty(Cells.account(table.cell("payee_bank"))),
        unlessEmpty(text("descriptor")));
  }

  private @Nullable PostalAddress address() {
    List<String> parts = ADDRESS.stream().map(column -> text(column).strip()).toList();
    if (parts.stream().allMatch(String::isEmpty)) {
      return null;
    }
    require(
        !parts.get(3).isEmpty() && !parts.get(5).isEmpty(),
        "an address needs payee_town and payee_country");
    return new PostalAddress(
        unlessEmpty(parts.get(0)),
        unlessEmpty(parts.get(1)),
        unlessEmpty(parts.get(2)),
        parts.get(3),
        unlessEmpty(parts.get(4)),
        parts.get(5).toUpperCase(Locale.ROOT));
  }

  private String text(String column) {
    return Cells.text(column, table.cell(column));
  }

  private String name(String column) {
    String cell = table.cell(column);
    if (PADDED_QUOTES.matcher(cell).matches()) {
      throw new InvalidException(
          column
              + " has a space before its quotation marks, which makes them part of it; delete the space");
    }
    return Cells.name(column, cell);
  }

  private long amount(String currency) {
    String major = table.cell(AMOUNT);
    String minor = table.cell(AMOUNT_MINOR);
    boolean inMajor = !major.isBlank() || !table.has(AMOUNT_MINOR);
    long amount = inMajor ? amounts.major(major, currency) : amounts.minor(minor);
    require(
        !inMajor || minor.isBlank() || amounts.minor(minor) == amount,
        "amount and amount_minor disagree; keep the right one");
    require(amount > 0, "the amount must be above zero; to take money back, use the kind clawback");
    return amount;
  }

  private String account() {
    String cell = table.cell(ACCOUNT).strip();
    if (!accountsAreText && ROUNDED.matcher(cell).matches()) {
      throw new InvalidException(
          Cells.turnedIntoNumber(ACCOUNT, cell).getMessage()
              + ", with a space among its digits if it is right");
    }
    return Cells.account(cell);
  }

  private static @Nullable String unlessEmpty(String cell) {
    return cell.isEmpty() ? null : cell;
  }
}
