package org.tallyway.reconcile;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Cells;
import org.tallyway.csv.Columns;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.reconcile.TableLayout.Column;
import org.tallyway.reconcile.TableLayout.Debits;
import org.tallyway.reconcile.TableLayout.Meaning;
import org.tallyway.reconcile.TableLayout.Role;

/** One row of a table, read by its layout. What cannot be read is an {@link InvalidException}. */
record TableRow(TableLayout layout, long line, List<String> cells) {
  private static final Pattern NO_LETTERS = Pattern.compile("\\P{L}+");
  private static final Pattern WITH_SIDE = Pattern.compile("(?i)([^-(]*[0-9]) ?([CD])R?");
  private static final Pattern DECIMALS = Pattern.compile("[.,][0-9]{1,2}(?![0-9])");
  private static final Pattern ROW_NUMBER = Pattern.compile("[0-9]{1,9}");

  private static final Pattern TIME = Pattern.compile("[T\\s]([01]?[0-9]|2[0-3]):([0-5][0-9])");

  String at(int place) {
    return place < cells.size() ? cells.get(place) : "";
  }

  IntStream places(Predicate<Role> wanted) {
    return IntStream.range(0, layout.columns().size())
        .filter(place -> wanted.test(layout.columns().get(place).holds()));
  }

  boolean has(Role role) {
    return places(role::equals).findAny().isPresent();
  }

  Stream<String> filled(Role role) {
    return places(role::equals).mapToObj(this::at).filter(cell -> !cell.isBlank());
  }

  String first(Role role) {
    return filled(role).findFirst().orElse("");
  }

  String text() {
    return Cells.word(String.join(Booking.NEXT_FIELD, cells));
  }

  /** See {@link Origin#wording}. A row's number and an export's date say nothing of a booking. */
  long wording() {
    List<String> words =
        filled(Role.TEXT)
            .filter(cell -> !DateOrder.isDate(cell))
            .map(Columns::key)
            .filter(cell -> !ROW_NUMBER.matcher(cell).matches() || Long.parseLong(cell) > line)
            .toList();
    return ((long) layout.header().hashCode() << Integer.SIZE)
        | Integer.toUnsignedLong(words.hashCode());
  }

  boolean hasReference() {
    return cells.stream().anyMatch(StatementColumns::holdsReference);
  }

  /** Whether it has the header's cells, give or take a separator at the end. */
  boolean isAligned() {
    List<Column> columns = layout.columns();
    return cells.size() == columns.size()
        || (cells.size() == columns.size() + 1 && cells.getLast().isBlank())
        || (cells.size() == columns.size() - 1 && columns.getLast().heading().isBlank());
  }

  /** Its amounts other than zero, as they are written. */
  Stream<String> amountCells() {
    return places(Role::isAmount).mapToObj(this::at).filter(cell -> !isZero(cell));
  }

  boolean hasMinus() {
    return amountCells().anyMatch(Amounts::isNegative);
  }

  /** The direction that a column gives it, as opposed to a sign. */
  Optional<Meaning> statedDirection() {
    if (has(Role.DEBIT) || has(Role.CREDIT)) {
      return Optional.of(isZero(first(Role.DEBIT)) ? Meaning.CREDIT : Meaning.DEBIT);
    }
    return places(Role::isCoded)
        .mapToObj(place -> layout.columns().get(place).meaningOf(at(place)))
        .flatMap(Optional::stream)
        .map(meaning -> meaning == Meaning.FEE && !isSigned() ? Meaning.DEBIT : meaning)
        .filter(meaning -> meaning == Meaning.DEBIT || meaning == Meaning.CREDIT)
        .findFirst();
  }

  /** Whether nothing in it shows money coming in. */
  boolean mayBeDebit() {
    return hasMinus()
        || statedDirection().map(Meaning.DEBIT::equals).orElse(!isSigned() && !has(Role.DIRECTION));
  }

  boolean isSigned() {
    return layout.debits() == Debits.MINUS;
  }

  /** What its statuses and directions say. */
  Set<Meaning> meanings() {
    Set<Meaning> all = EnumSet.noneOf(Meaning.class);
    for (int place : places(Role::isCoded).toArray()) {
      Column column = layout.columns().get(place);
      all.add(column.meaningOf(at(place)).orElseThrow(() -> unknown(place, "has no meaning")));
    }
    all.remove(Meaning.NOTHING);
    return all;
  }

  /** Empty if the table has no dates, or this row has none. */
  Optional<LocalDate> day() {
    return places(Role.DATE::equals)
        .filter(place -> !at(place).isBlank())
        .mapToObj(place -> dayIn(at(place)).orElseThrow(() -> unknown(place, "is no date")))
        .findFirst();
  }

  /** The minute beside its date, as if in UTC. A spreadsheet may drop the seconds. */
  Optional<Instant> time() {
    Matcher time = TIME.matcher(first(Role.DATE));
    if (!time.find()) {
      return Optional.empty();
    }
    LocalTime hour = LocalTime.of(Integer.parseInt(time.group(1)), Integer.parseInt(time.group(2)));
    return day()
        .filter(_ -> !hour.equals(LocalTime.MIDNIGHT))
        .map(day -> day.atTime(hour).toInstant(ZoneOffset.UTC));
  }

  /** Empty if it names none. */
  String ownAccount() {
    return isAligned() ? Columns.key(first(Role.OWN_ACCOUNT)).toUpperCase(Locale.ROOT) : "";
  }

  Optional<LocalDate> dayIn(String cell) {
    DateOrder order = layout.dateOrder();
    return order == null ? DateOrder.plainDay(cell) : order.read(cell);
  }

  /** Empty if neither the row nor the layout names one. */
  String currency() {
    List<String> stated =
        Stream.concat(
                places(Role::isAmount)
                    .mapToObj(place -> layout.columns().get(place).heading())
                    .flatMap(heading -> StatementColumns.currencyIn(heading).stream()),
                filled(Role.CURRENCY))
            .map(cell -> Cells.word(cell).toUpperCase(Locale.ROOT))
            .distinct()
            .toList();
    require(stated.size() <= 1, "the row's currencies disagree: " + String.join(" and ", stated));
    return stated.isEmpty() ? layout.currency() : stated.getFirst();
  }

  /** A cell of an amount's column, in minor units and with its sign. */
  long amount(String cell, String currency) {
    return has(Role.AMOUNT_MINOR) ? amounts().minor(cell) : amounts().major(cell, currency);
  }

  /** A fee, balance or total in minor units, if it can be read. */
  Optional<BigDecimal> figure(String cell, String currency) {
    Matcher sided = WITH_SIDE.matcher(Booking.shortened(Cells.word(cell)));
    String number =
        sided.matches() ? (sided.group(2).equalsIgnoreCase("D") ? "-" : "") + sided.group(1) : cell;
    try {
      boolean major = DECIMALS.matcher(number).find();
      return Optional.of(
          BigDecimal.valueOf(major ? amounts().major(number, currency) : amount(number, currency)));
    } catch (InvalidException unreadable) {
      return Optional.empty();
    }
  }

  /**
   * The cells that may be its label, without their dates and figures. A transfer with a reference
   * or an account has none.
   *
   * @param usual a payment's row, with which it may share such cells as the account holder's name
   */
  List<String> labels(List<String> usual) {
    boolean aligned = isAligned();
    if (hasReference() || (aligned && first(Role.ACCOUNT).chars().anyMatch(Character::isDigit))) {
      return List.of();
    }
    Set<Integer> coded =
        places(its -> its.isCoded() || its == Role.BALANCE || its == Role.OWN_ACCOUNT)
            .boxed()
            .collect(Collectors.toSet());
    return IntStream.range(0, cells.size())
        .filter(place -> place >= usual.size() || !at(place).equals(usual.get(place)))
        .filter(
            place -> !aligned || !coded.contains(place) || labelled(label(at(place))).isPresent())
        .mapToObj(this::at)
        .filter(cell -> !DateOrder.isDate(cell))
        .map(TableRow::label)
        .filter(label -> !label.isEmpty())
        .toList();
  }

  Optional<Meaning> labelled(String label) {
    return Optional.ofNullable(layout.labels().get(label)).or(() -> BankWords.label(label));
  }

  static String label(String cell) {
    return NO_LETTERS
        .splitAsStream(Cells.word(cell))
        .filter(word -> !word.isEmpty() && !Cells.isCurrency(word))
        .map(word -> word.toLowerCase(Locale.ROOT))
        .filter(word -> !DateOrder.isMonth(word))
        .collect(Collectors.joining(" "));
  }

  Stream<String> numbers() {
    return cells.stream().filter(cell -> Amounts.isNumber(cell) && !DateOrder.isDate(cell));
  }

  private Amounts amounts() {
    return new Amounts(Optional.ofNullable(layout.decimalMark()));
  }

  private InvalidException unknown(int place, String fault) {
    return new InvalidException(
        "\"%s\" under \"%s\" %s that the manual or the bank's profile knows; see `tallyway profile`"
            .formatted(
                Booking.shortened(at(place)),
                Booking.shortened(layout.columns().get(place).heading()),
                fault));
  }

  /** Banks leave the other side of a row empty, or put a dash or a zero there. */
  private static boolean isZero(String amount) {
    return Columns.key(amount).isEmpty()
        || Amounts.number(amount).filter(number -> number.signum() == 0).isPresent();
  }
}
