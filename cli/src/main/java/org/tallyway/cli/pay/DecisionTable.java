package org.tallyway.cli.pay;

import static org.tallyway.cli.table.TableKind.ACCOUNT;
import static org.tallyway.cli.table.TableKind.AMOUNT;
import static org.tallyway.cli.table.TableKind.AMOUNT_MINOR;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.table.JudgedTable;
import org.tallyway.cli.table.TableKind;
import org.tallyway.cli.table.TableOptions;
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
 * Decisions as a spreadsheet saves them. A table that {@link JudgedTable} refuses issues nothing.
 */
final class DecisionTable implements Rows<Decision>, AutoCloseable {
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

  /** A reason is only ever shown, so any word may be one. */
  private static final List<String> NAMES =
      Stream.concat(Stream.of("id", "worker", ACCOUNT, "payee_name", "ref"), DETAILS.stream())
          .toList();

  /** Not a group of thousands, nor the one zero that data frames write after a whole number. */
  private static final Pattern DECIMALS = Pattern.compile("[.,](?:[0-9]{2}|[1-9])(?![0-9])");

  /** Columns that a command reads beside a decision's own. */
  interface Beside {
    Beside NONE = new Beside() {};

    default List<String> columns() {
      return List.of();
    }

    /** See {@link TableKind#isComplete}. */
    default boolean isComplete(String column, String cell) {
      return false;
    }

    /** It may refuse the row with an {@link InvalidException}, and may be given it again. */
    default void read(Decision decision, CsvTable row) {}
  }

  private static final class Known extends TableKind {
    private final Beside beside;

    Known(TableOptions.Given options, Beside beside) {
      super(options, Stream.of(REQUIRED, OTHERS, beside.columns()).flatMap(List::stream).toList());
      this.beside = beside;
    }

    @Override
    protected String nothingDone() {
      return "nothing was issued";
    }

    @Override
    protected void checkHeader(CsvTable table) {
      DecisionTable.checkHeader(table);
    }

    @Override
    protected int fewestCells() {
      return REQUIRED.size();
    }

    @Override
    protected List<String> names() {
      return NAMES;
    }

    @Override
    protected boolean isItem(CsvTable row) {
      return isDecision(row);
    }

    @Override
    protected boolean isOtherHeader(CsvTable row) {
      return !isCurrency(row.cell("currency"))
          && (row.isHeader()
              || (Columns.filled(row.cells()) > REQUIRED.size()
                  && !holdsValues(List.of(), row.cells())
                  && Stream.of(AMOUNT, AMOUNT_MINOR).map(row::cell).noneMatch(Amounts::isNumber)));
    }

    @Override
    protected boolean isComplete(String column, String cell) {
      return column.equals("kind")
          ? isKind(cell)
          : super.isComplete(column, cell) || beside.isComplete(column, cell);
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

    /** Whether cells have a kind, or an amount and a currency, in whatever places. */
    @Override
    public boolean holdsValues(List<String> headings, List<String> cells) {
      return (cells.stream().anyMatch(cell -> isCurrency(cell))
              && cells.stream().anyMatch(Amounts::isNumber))
          || (cells.stream().anyMatch(DecisionTable::isKind)
              && cells.stream().anyMatch(DecisionTable::hasDigit));
    }
  }

  private final JudgedTable file;
  private final Amounts amounts;
  private final Beside beside;
  private final boolean hasDetails;
  private final TwinLines twins = new TwinLines();

  private CsvTable table;
  private boolean hasFragileIds;
  private boolean hasNamedIds;
  private boolean hasOnlyWholeAmounts = true;

  /** The id of one row, as it stands in its cell. */
  record Id(long line, String text, String worker, String bank, String account) {}

  DecisionTable(Path path, TableOptions.Given options) throws IOException {
    this(path, options, Beside.NONE);
  }

  DecisionTable(Path path, TableOptions.Given options, Beside beside) throws IOException {
    this.beside = beside;
    amounts = new Amounts(options.mark());
    file = new JudgedTable(path, new Known(options, beside), this::survey);
    try {
      table = file.open();
    } catch (IOException | RuntimeException unusable) {
      file.close();
      throw unusable;
    }
    hasDetails = DETAILS.stream().anyMatch(table::has);
  }

  private void survey(CsvTable row) {
    hasFragileIds = hasFragileIds || FragileIds.causeFor(row.cell("id")).isPresent();
    if (isDecision(row)) {
      hasNamedIds |= !row.cell("ref").isBlank() || !row.cell("replaces").isBlank();
      hasOnlyWholeAmounts =
          hasOnlyWholeAmounts
              && row.cell(AMOUNT_MINOR).isBlank()
              && !DECIMALS.matcher(row.cell(AMOUNT)).find();
      twins.add(
          row.line(),
          row.cell("id").strip(),
          row.cell("worker").strip(),
          Cells.word(row.cell(ACCOUNT)));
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
      beside.read(decision, table);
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

  /** Goes back to the first row of the same copy. */
  void rewind() throws IOException {
    table.close();
    table = file.open();
  }

  TwinLines twins() {
    return twins;
  }

  /** Whether nothing in the cells shows that {@code amount} is in major units. */
  boolean hasOnlyWholeAmounts() {
    return hasOnlyWholeAmounts;
  }

  boolean hasFragileIds() {
    return hasFragileIds;
  }

  /** Whether an id is what a spreadsheet makes of a long number, and no other shows otherwise. */
  boolean mayBeRounded(String id) {
    return file.mayBeRounded("id", id);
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
    CsvTable whole = file.open();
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

  private static boolean isKind(String cell) {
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
    String currency = Cells.currency(table.cell("currency"));
    Decision decision =
        Decision.of(
            name("id"),
            name("worker"),
            Kind.of(Columns.key(table.cell("kind"))),
            amount(currency),
            currency,
            Cells.word(table.cell("bank")).toLowerCase(Locale.ROOT),
            file.account(table),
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
    return file.name(table, column);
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

  private static @Nullable String unlessEmpty(String cell) {
    return cell.isEmpty() ? null : cell;
  }
}
