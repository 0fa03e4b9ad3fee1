package org.tallyway.reconcile;

import static org.tallyway.reconcile.StatementColumns.ACCOUNT;
import static org.tallyway.reconcile.StatementColumns.COUNTERPARTY;
import static org.tallyway.reconcile.StatementColumns.PARTY;

import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;
import org.tallyway.csv.CsvTable;

/**
 * Finds the column that holds the other party's account. A wrong choice can only make findings,
 * since no other account opens a decision.
 */
final class AccountColumn {
  private static final Pattern LIKE_ACCOUNT =
      Pattern.compile("(?=(.*[0-9]){3})['=\"]*[A-Za-z0-9_ ]{3,50}\"?");

  private static final Pattern LIKE_IBAN = Pattern.compile("[A-Z]{2}[0-9]{2}[A-Z0-9 ]{11,38}");

  /** A column whose heading is not known, and which may turn out to hold IBANs. */
  private static final String UNKNOWN = "unknown";

  private static final class Candidate {
    private final String column;
    private final int place;
    private String first = "";
    private boolean varies;

    /** Cells that look like accounts, less those that do not. */
    private long accounts;

    Candidate(String column, int place) {
      this.column = column;
      this.place = place;
    }

    /** The statement's own account is the same in every row. */
    int merit() {
      return switch (column) {
        case COUNTERPARTY -> 6;
        case PARTY -> accounts > 0 ? 5 : 0;
        case UNKNOWN -> accounts <= 0 ? 0 : varies ? 3 : 1;
        default -> varies ? 4 : 2;
      };
    }
  }

  private final List<Candidate> candidates;

  AccountColumn(CsvTable table) {
    var columns = new StatementColumns();
    candidates =
        Stream.concat(
                Stream.of(COUNTERPARTY, PARTY, ACCOUNT)
                    .flatMap(
                        column ->
                            table.placesOf(column).stream().map(at -> new Candidate(column, at))),
                IntStream.range(0, table.width())
                    .filter(at -> columns.named(table.headingAt(at)).isEmpty())
                    .mapToObj(at -> new Candidate(UNKNOWN, at)))
            .toList();
  }

  /** Show it every row before reading any. */
  void observe(CsvTable row) {
    boolean isPayment = row.cells().stream().anyMatch(StatementColumns::holdsReference);
    for (Candidate candidate : candidates) {
      String cell = Cells.word(row.cellAt(candidate.place));
      boolean known = !candidate.column.equals(UNKNOWN);
      if (!cell.isEmpty() && (known || isPayment)) {
        candidate.first = candidate.first.isEmpty() ? cell : candidate.first;
        candidate.varies |= !cell.equals(candidate.first);
        Pattern form =
            known || Columns.key(row.headingAt(candidate.place)).contains("iban")
                ? LIKE_ACCOUNT
                : LIKE_IBAN;
        candidate.accounts += cell.length() < 64 && form.matcher(cell).matches() ? 1 : -1;
      }
    }
  }

  /** The row's cell; empty if no column holds accounts. Of equals, banks put their own first. */
  String cell(CsvTable row) {
    List<Candidate> possible = candidates.stream().filter(each -> each.merit() > 0).toList();
    return possible.stream()
        .max(
            Comparator.comparingInt(Candidate::merit)
                .thenComparing(
                    each -> each.column.equals(COUNTERPARTY) && !row.cellAt(each.place).isBlank())
                .thenComparingInt(each -> each.place))
        // One unchanging IBAN, and no other, is likely the statement's own.
        .filter(
            best ->
                best.merit() > 1
                    || possible.stream().anyMatch(other -> !other.first.equals(best.first)))
        .map(candidate -> row.cellAt(candidate.place))
        .orElse("");
  }
}
