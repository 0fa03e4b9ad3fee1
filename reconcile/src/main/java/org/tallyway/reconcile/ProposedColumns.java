package org.tallyway.reconcile;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;
import org.tallyway.reconcile.TableLayout.Column;
import org.tallyway.reconcile.TableLayout.Meaning;
import org.tallyway.reconcile.TableLayout.Role;
import org.tallyway.runtime.json.Codes;

/** Proposes what each column holds, by its heading and the table's first rows. */
final class ProposedColumns {
  private static final int SAMPLE_ROWS = 1000;

  private static final Set<String> NAMES =
      Set.of(
          StatementColumns.NAME,
          StatementColumns.PARTY,
          StatementColumns.COUNTERPARTY,
          StatementColumns.ACCOUNT);

  /** A time of day, or a number that is too long to be a code. */
  private static final Pattern SERIAL = Pattern.compile("[0-9][-0-9:./]{3,}([AP]M)?");

  private final List<String> header;
  private final Map<String, Role> given;
  private final List<List<String>> sample = new ArrayList<>();
  private final List<List<String>> payments;
  private final List<Integer> names;
  private final List<Column> columns = new ArrayList<>();

  /** The columns of text in which the bank may give a status, until one is seen to. */
  private final Set<Integer> banksText = new TreeSet<>();

  ProposedColumns(TableFile file, Answers answers) throws IOException {
    header = file.header();
    names = places().filter(this::isName).boxed().toList();
    given = answers.rolesByKey();
    for (String key : given.keySet()) {
      require(
          header.stream().map(Columns::key).anyMatch(key::equals),
          "the table has no column called " + key);
    }
    file.forEach(
        row -> {
          if (row.isAligned() || row.differsByLastSeparator()) {
            sample.add(IntStream.range(0, header.size()).mapToObj(row::cellAt).toList());
          }
          return sample.size() < SAMPLE_ROWS;
        });
    payments =
        sample.stream()
            .filter(row -> row.stream().anyMatch(StatementColumns::holdsReference))
            .toList();
    List<Integer> accounts =
        given.containsValue(Role.ACCOUNT) ? List.of() : AccountColumn.placesIn(header, sample);
    List<Role> roles =
        places()
            .mapToObj(
                at ->
                    given(at)
                        .orElseGet(
                            () ->
                                accounts.contains(at)
                                    ? Role.ACCOUNT
                                    : isOwnAccount(at, accounts) ? Role.OWN_ACCOUNT : role(at)))
            .toList();
    for (int place = 0; place < header.size(); place++) {
      Role role = roles.get(place);
      // Only the first column of dates counts.
      if (role == Role.DATE && given(place).isEmpty()) {
        role = given.containsValue(role) || roles.indexOf(role) < place ? Role.TEXT : role;
      }
      String heading = header.get(place);
      columns.add(
          new Column(heading, role, role.isCoded() ? answers.valuesUnder(heading) : Map.of()));
      if (role == Role.TEXT && given(place).isEmpty() && !isName(place)) {
        banksText.add(place);
      }
    }
  }

  List<Column> all() {
    return columns;
  }

  /** The headings that the manual does not list. A column with none counts if it is filled. */
  Stream<String> unlisted() {
    return places()
        .filter(at -> listed(at).isEmpty() && !(header.get(at).isBlank() && cells(at).isEmpty()))
        .mapToObj(header::get);
  }

  boolean hasListedDirection() {
    return places().anyMatch(at -> listed(at).equals(Optional.of(Codes.of(Role.DIRECTION))));
  }

  /** The columns in which this row is the first to have words that may be a status. */
  List<Integer> newlyTroubled(TableRow row) {
    List<Integer> troubled = banksText.stream().filter(at -> tellsOfTrouble(row, at)).toList();
    troubled.forEach(banksText::remove);
    return troubled;
  }

  /** A column in which payments differ by more than their references and numbers. */
  Optional<String> possibleMark() {
    return places()
        .filter(
            at ->
                columns.get(at).holds() == Role.BALANCE
                    || (banksText.contains(at)
                        && payments.stream().map(row -> form(row.get(at))).distinct().count() > 1))
        .mapToObj(header::get)
        .findFirst();
  }

  private static String form(String cell) {
    String rest = Mentions.ANY_REFERENCE.matcher(cell.replace(" ", "")).replaceAll("");
    return SERIAL.matcher(rest).replaceAll("#");
  }

  private boolean tellsOfTrouble(TableRow row, int place) {
    // A bank's sentence may repeat the payee's name, which may be any word.
    String text =
        names.stream()
            .map(at -> row.at(at).strip())
            .filter(name -> name.contains(" "))
            .reduce(row.at(place), (sentence, name) -> sentence.replace(name, "#"));
    boolean isPlatforms = Columns.key(header.get(place)).equals("reason") && row.has(Role.KIND);
    return isPlatforms ? BankWords.holdReasonCode(text) : BankWords.tellOfTrouble(text);
  }

  private boolean isName(int place) {
    return listed(place).filter(NAMES::contains).isPresent();
  }

  /** Gives a status its likely meaning, and says whether it has one. */
  boolean explain(int place, String cell) {
    Column column = columns.get(place);
    boolean nothing =
        BankWords.tellOfTrouble(column.heading())
            ? BankWords.meanNothing(cell)
            : cell.isBlank() && cells(place).isEmpty();
    Optional<Meaning> likely =
        nothing
            ? Optional.of(Meaning.NOTHING)
            : BankWords.status(cell).filter(_ -> given(place).isPresent());
    likely = likely.filter(_ -> column.holds() == Role.STATUS);
    likely.ifPresent(meaning -> column.values().put(TableLayout.valueKey(cell), meaning));
    return likely.isPresent();
  }

  /** A second column of accounts is the statement's own, unless it may spell the payee's anew. */
  private boolean isOwnAccount(int place, List<Integer> payees) {
    if (payees.isEmpty() || !listed(place).equals(Optional.of(StatementColumns.ACCOUNT))) {
      return false;
    }
    int payee = payees.getFirst();
    boolean standsFirst =
        place < payee && listed(payee).equals(Optional.of(StatementColumns.COUNTERPARTY));
    return standsFirst
        || (Set.copyOf(cells(place)).size() == 1 && Set.copyOf(cells(payee)).size() > 1);
  }

  private Role role(int place) {
    String listed = listed(place).orElse("");
    if (StatementColumns.AMOUNTS.contains(listed)) {
      return amountRole(listed);
    }
    List<String> cells = cells(place);
    if ((listed.isEmpty() || listed.equals(StatementColumns.TEXT))
        && all(cells, cell -> BankWords.direction(cell).isPresent())) {
      return Role.DIRECTION;
    }
    if (!listed.isEmpty()) {
      return Stream.of(Role.values())
          .filter(role -> role != Role.ACCOUNT && Codes.of(role).equals(listed))
          .findFirst()
          .orElse(Role.TEXT);
    }
    String heading = header.get(place);
    if (all(cells, DateOrder::isDate) && !BankWords.tellOfTrouble(heading)) {
      return Role.DATE;
    } else if (all(cells, Cells::isCurrency)) {
      return Role.CURRENCY;
    } else if (BankWords.likelyLabel(heading).equals(Optional.of(Meaning.BALANCE))
        && cells.stream().anyMatch(Amounts::isNumber)) {
      return Role.BALANCE;
    }
    boolean status =
        Columns.key(heading).endsWith("status")
            || BankWords.tellOfTrouble(heading)
            || BankWords.status(heading).equals(Optional.of(Meaning.BOOKED))
            || cells.stream().anyMatch(cell -> BankWords.status(cell).isPresent())
            || all(cells, BankWords::isPhraseWithStatus);
    return status ? Role.STATUS : Role.TEXT;
  }

  private Role amountRole(String listed) {
    if (given.values().stream().anyMatch(Role::isAmount)) {
      return Role.TEXT;
    }
    String best =
        StatementColumns.AMOUNTS.stream()
            .filter(column -> places().anyMatch(at -> listed(at).equals(Optional.of(column))))
            .findFirst()
            .orElseThrow();
    if (listed.equals(best) || (best.equals("debit") && listed.equals("credit"))) {
      boolean otherName =
          listed.equals(StatementColumns.GROSS) || listed.equals(StatementColumns.NET);
      return otherName ? Role.AMOUNT : Role.valueOf(listed.toUpperCase(Locale.ROOT));
    }
    return Role.TEXT;
  }

  /** The cells that the sample's payments have filled, or its other rows if it has no payments. */
  private List<String> cells(int place) {
    return (payments.isEmpty() ? sample : payments)
        .stream().map(row -> row.get(place)).filter(cell -> !cell.isBlank()).toList();
  }

  private static boolean all(List<String> cells, Predicate<String> fit) {
    return !cells.isEmpty() && cells.stream().allMatch(fit);
  }

  private Optional<Role> given(int place) {
    return Optional.ofNullable(given.get(Columns.key(header.get(place))));
  }

  private Optional<String> listed(int place) {
    return StatementColumns.listed(header.get(place));
  }

  private IntStream places() {
    return IntStream.range(0, header.size());
  }
}
