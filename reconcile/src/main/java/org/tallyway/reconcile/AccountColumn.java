package org.tallyway.reconcile;

import static org.tallyway.reconcile.StatementColumns.ACCOUNT;
import static org.tallyway.reconcile.StatementColumns.COUNTERPARTY;
import static org.tallyway.reconcile.StatementColumns.PARTY;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;

/**
 * Proposes the column that holds the other party's account. A wrong choice can only make findings,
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

  private final List<String> header;
  private final List<Candidate> candidates;

  private AccountColumn(List<String> header) {
    this.header = header;
    candidates =
        IntStream.range(0, header.size())
            .mapToObj(
                at -> new Candidate(StatementColumns.listed(header.get(at)).orElse(UNKNOWN), at))
            .filter(its -> Set.of(COUNTERPARTY, PARTY, ACCOUNT, UNKNOWN).contains(its.column))
            .toList();
  }

  /** Where the accounts stand in these rows, which are as wide as the header. */
  static List<Integer> placesIn(List<String> header, List<List<String>> rows) {
    var column = new AccountColumn(header);
    rows.forEach(column::observe);
    return column.places();
  }

  private void observe(List<String> row) {
    boolean isPayment = row.stream().anyMatch(StatementColumns::holdsReference);
    for (Candidate candidate : candidates) {
      String cell = Cells.word(row.get(candidate.place));
      boolean known = !candidate.column.equals(UNKNOWN);
      if (!cell.isEmpty() && (known || isPayment)) {
        candidate.first = candidate.first.isEmpty() ? cell : candidate.first;
        candidate.varies |= !cell.equals(candidate.first);
        Pattern form =
            known || Columns.key(header.get(candidate.place)).contains("iban")
                ? LIKE_ACCOUNT
                : LIKE_IBAN;
        candidate.accounts += cell.length() < 64 && form.matcher(cell).matches() ? 1 : -1;
      }
    }
  }

  /** Of equals, banks put their own first. One unchanging IBAN, and no other, is likely that. */
  private List<Integer> places() {
    List<Candidate> possible = candidates.stream().filter(each -> each.merit() > 0).toList();
    return possible.stream()
        .max(Comparator.comparingInt(Candidate::merit).thenComparingInt(each -> each.place))
        .filter(
            best ->
                best.merit() > 1
                    || possible.stream().anyMatch(other -> !other.first.equals(best.first)))
        .stream()
        .flatMap(
            best ->
                best.column.equals(COUNTERPARTY)
                    ? possible.stream().filter(each -> each.column.equals(COUNTERPARTY))
                    : Stream.of(best))
        .map(each -> each.place)
        .toList();
  }
}
