package org.tallyway.reconcile;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.tallyway.csv.DecimalMark;
import org.tallyway.csv.UnusableFileException;
import org.tallyway.reconcile.TableLayout.Column;
import org.tallyway.reconcile.TableLayout.Debits;
import org.tallyway.reconcile.TableLayout.Meaning;
import org.tallyway.reconcile.TableLayout.Role;

/**
 * A layout for a table that has none yet. All guessing happens here and in {@link ProposedColumns},
 * and a guess counts only once a person has confirmed it.
 */
public final class Proposal {
  private static final int MAX_QUESTIONS = 20;
  private static final Pattern DECIMALS = Pattern.compile("([.,])[0-9]{1,2}[^0-9]*$");

  private final Answers answers;
  private final ProposedColumns columns;
  private final List<String> usual;
  private final Map<String, Meaning> labels;
  private final Set<String> guesses = new LinkedHashSet<>();
  private final Set<String> questions = new LinkedHashSet<>();
  private final Set<DateOrder> orders = EnumSet.allOf(DateOrder.class);
  private final Set<DecimalMark> marks = EnumSet.noneOf(DecimalMark.class);

  /** The layout so far. Its columns' values and its labels grow as rows are seen. */
  private final TableLayout draft;

  private boolean someDebitHasMinus;
  private boolean firstStatedDebitIsPlain;
  private boolean hasTransfers;
  private boolean datesNeedOrder;

  /** The first date that names its day only by the order of the others; empty if none does. */
  private String unclearDate = "";

  Proposal(TableFile file, Answers answers) throws IOException {
    this.answers = answers;
    usual = file.firstPayment();
    columns = new ProposedColumns(file, answers);
    labels = new TreeMap<>(answers.labels());
    draft =
        new TableLayout(
            columns.all(), labels, Debits.PLAIN, answers.currency(), answers.decimalMark(), null);
    columns.unlisted().forEach(its -> guesses.add("the manual has no heading " + quoted(its)));
    file.forEach(
        cells -> {
          observe(new TableRow(draft, cells.line(), cells.cells()));
          return true;
        });
    conclude(new TableRow(draft, 0, usual));
  }

  /** What keeps it from being the manual's own table, which needs no confirmation. */
  public List<String> guesses() {
    return List.copyOf(guesses);
  }

  /** What a person must answer before it can be confirmed. */
  public List<String> questions() {
    return List.copyOf(questions);
  }

  /** The layout to confirm. */
  public TableLayout layout() {
    return layout(marks.size() == 1 ? marks.iterator().next() : null);
  }

  /** One that takes no mark for thousands on the strength of other amounts. */
  TableLayout cautiousLayout() {
    return layout(null);
  }

  private TableLayout layout(@Nullable DecimalMark shown) {
    DateOrder order =
        (unclearDate.isEmpty() && !datesNeedOrder) || orders.size() != 1
            ? null
            : orders.iterator().next();
    Debits debits = someDebitHasMinus && !firstStatedDebitIsPlain ? Debits.MINUS : Debits.PLAIN;
    return new TableLayout(
        columns.all(),
        labels,
        requireNonNullElse(answers.debits(), debits),
        answers.currency(),
        answers.decimalMark() == null ? shown : answers.decimalMark(),
        answers.dateOrder() == null ? order : answers.dateOrder());
  }

  private void observe(TableRow row) {
    if (isLabelled(row) || !row.isAligned()) {
      row.filled(Role.DATE).filter(DateOrder::isDate).forEach(this::observeDate);
      return;
    }
    hasTransfers = true;
    row.places(Role::isCoded).forEach(place -> observeValue(row, place));
    observeDate(row.first(Role.DATE));
    row.amountCells()
        .map(cell -> DECIMALS.matcher(Booking.shortened(cell)))
        .filter(Matcher::find)
        .forEach(
            its -> marks.add(its.group(1).equals(".") ? DecimalMark.POINT : DecimalMark.COMMA));
    Optional<Meaning> stated = row.statedDirection();
    someDebitHasMinus |= row.hasMinus() && !stated.equals(Optional.of(Meaning.CREDIT));
    boolean statedDebit = stated.equals(Optional.of(Meaning.DEBIT));
    firstStatedDebitIsPlain |=
        statedDebit && !someDebitHasMinus && row.amountCells().findAny().isPresent();
    if (row.hasReference() && (row.hasMinus() || statedDebit || !isSigned(row))) {
      columns.newlyTroubled(row).forEach(place -> askAboutText(row, place));
    }
  }

  private boolean isSigned(TableRow row) {
    return someDebitHasMinus || row.statedDirection().isPresent();
  }

  private boolean isLabelled(TableRow row) {
    List<String> found = row.labels(usual);
    if (found.stream().anyMatch(label -> row.labelled(label).isPresent())) {
      return true;
    }
    if (found.size() != 1 || labels.size() >= MAX_QUESTIONS) {
      return false;
    }
    String label = found.getFirst();
    Optional<Meaning> likely =
        row.numbers().findAny().isEmpty() && !row.isAligned()
            ? Optional.of(Meaning.NOTHING)
            : BankWords.likelyLabel(label);
    likely.ifPresent(
        meaning -> {
          labels.put(label, meaning);
          guesses.add("line %s may be no transfer".formatted(row.line()));
        });
    return likely.isPresent();
  }

  private void observeValue(TableRow row, int place) {
    Column column = columns.all().get(place);
    String cell = row.at(place);
    if (column.meaningOf(cell).isEmpty() && !columns.explain(place, cell)) {
      ask(
          "What does %1$s under %2$s mean? Give --means '%3$s=MEANING', or --column '%4$s=text'."
              .formatted(quoted(cell), quoted(column.heading()), cell, column.heading()));
    }
  }

  private void observeDate(String cell) {
    if (cell.isEmpty() || answers.dateOrder() != null) {
      return;
    }
    datesNeedOrder |= DateOrder.isNeededFor(cell);
    orders.removeIf(order -> order.read(cell).isEmpty());
    if (unclearDate.isEmpty() && DateOrder.plainDay(cell).isEmpty()) {
      unclearDate = cell;
    }
  }

  /** Text decides nothing, so a column that turns out to hold a status must be called one. */
  private void askAboutText(TableRow row, int place) {
    String heading = columns.all().get(place).heading();
    guesses.add("%s in line %s may be a status".formatted(quoted(row.at(place)), row.line()));
    ask(
        "Can %1$s say that a debit was not paid, as %2$s may? Give --column '%3$s=status' or '%3$s=text'."
            .formatted(quoted(heading), quoted(row.at(place)), heading));
  }

  private void conclude(TableRow row) {
    boolean directed = row.has(Role.DEBIT) || row.has(Role.KIND) || columns.hasListedDirection();
    if (hasTransfers && !someDebitHasMinus && !directed) {
      guesses.add("no amount has a minus, and no column is known to give the direction");
      if (usual.isEmpty() && answers.debits() == null) {
        ask("No payment shows how debits are written. Give --debits minus or plain.");
      }
      columns
          .possibleMark()
          .filter(_ -> answers.debits() == null && !row.has(Role.DIRECTION))
          .map(Proposal::quoted)
          .map(
              "Is every row a debit, whatever %s says? Then give --debits plain. If not, give the --column that holds the direction."
                  ::formatted)
          .ifPresent(this::ask);
    }
    if (!unclearDate.isEmpty() && orders.size() != 1) {
      guesses.add(quoted(unclearDate) + " is no date with one reading");
      ask(
          orders.isEmpty()
              ? "The dates have no one form, as %s shows. Give their --column as text."
                  .formatted(quoted(unclearDate))
              : "Which day is %s? Give --date-order dmy, mdy or ymd."
                  .formatted(quoted(unclearDate)));
    }
    boolean headed =
        row.places(Role::isAmount)
            .anyMatch(at -> StatementColumns.currencyIn(draft.header().get(at)).isPresent());
    if (!headed && !row.has(Role.CURRENCY) && answers.currency().isEmpty()) {
      throw new UnusableFileException("the header has no currency", "Give --currency.");
    }
  }

  private void ask(String question) {
    if (questions.size() < MAX_QUESTIONS) {
      questions.add(question);
    }
  }

  private static String quoted(String cell) {
    return '"' + Booking.shortened(cell) + '"';
  }

  /**
   * The largest debit that looks like a fee, in major units: it quotes the reference of a debit
   * that is over ten times as large.
   */
  public static BigDecimal likelyFee(List<Booking> bookings) {
    Map<String, List<BigDecimal>> byReference = new HashMap<>();
    for (Booking line : bookings) {
      Matcher reference = Mentions.ANY_REFERENCE.matcher(line.text());
      if (line.isClearDebit() && reference.find()) {
        byReference.computeIfAbsent(reference.group(), _ -> new ArrayList<>()).add(line.major());
      }
    }
    return byReference.values().stream()
        .flatMap(
            debits -> {
              BigDecimal tenth = Collections.max(debits).movePointLeft(1);
              return debits.stream().filter(debit -> debit.compareTo(tenth) < 0);
            })
        .reduce(BigDecimal.ZERO, BigDecimal::max);
  }
}
