package org.tallyway.cli.table;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;
import org.tallyway.csv.CsvTable;
import org.tallyway.protocol.decision.Ibans;

/** What {@link JudgedTable} must know of one command's tables. */
public abstract class TableKind implements Columns {
  public static final String ACCOUNT = "account";
  public static final String AMOUNT = "amount";
  public static final String AMOUNT_MINOR = "amount_minor";

  private final TableOptions.Given options;
  private final Map<String, String> byKey;

  protected TableKind(TableOptions.Given options, List<String> columns) {
    this.options = options;
    byKey = columns.stream().collect(Collectors.toMap(Columns::key, name -> name));
  }

  /** What a refusal of the table means, such as "nothing was issued". */
  protected abstract String nothingDone();

  /** Refuses a header that the command cannot use. */
  protected abstract void checkHeader(CsvTable table);

  /** How many cells every row fills. */
  protected abstract int fewestCells();

  /** The columns that name something, so that a word for nothing would pass for a name. */
  protected abstract List<String> names();

  /** Whether the command would act on the row, which is then no total or note. */
  protected boolean isItem(CsvTable row) {
    return true;
  }

  /** Whether a row that is not this table's header is another's. */
  protected boolean isOtherHeader(CsvTable row) {
    return row.isHeader();
  }

  /** Whether no longer cell of the column begins like this one. */
  protected boolean isComplete(String column, String cell) {
    return switch (column) {
      case "currency" -> isCurrency(cell);
      case ACCOUNT -> isIban(cell);
      default -> false;
    };
  }

  final TableOptions.Given options() {
    return options;
  }

  @Override
  public final Optional<String> named(String heading) {
    return Optional.ofNullable(byKey.get(Columns.key(heading))).filter(_ -> !isIgnored(heading));
  }

  @Override
  public boolean ignores(String heading) {
    return isIgnored(heading);
  }

  private boolean isIgnored(String heading) {
    return !options.ignored().isEmpty() && options.ignored().contains(Columns.key(heading));
  }

  @Override
  public final boolean standsForNothing(String cell) {
    return !options.nulls().isEmpty() && options.nulls().contains(cell.strip());
  }

  protected static boolean isCurrency(String cell) {
    return Cells.isCurrency(cell.toUpperCase(Locale.ROOT));
  }

  protected static boolean isIban(String cell) {
    return Ibans.isValid(Cells.word(cell).replace(" ", "").toUpperCase(Locale.ROOT));
  }
}
