package org.tallyway.reconcile;

import static org.tallyway.reconcile.StatementColumns.DATE;

import java.time.Duration;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.time.format.ResolverStyle;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.csv.Cells;
import org.tallyway.csv.CsvTable;

/**
 * Works out the days that a CSV statement covers, from its first column of dates. It keeps each way
 * of writing them that fits every row, and never chooses between two by guessing.
 */
final class TableDates implements Dating {
  /** With a space for any punctuation. */
  private static final List<String> FORMS =
      List.of(
          "uuuu M d",
          "d M uuuu",
          "M d uuuu",
          "d M uu",
          "M d uu",
          "uu M d",
          "uuuuMMdd",
          "d MMM uuuu",
          "d MMM uu",
          "MMM d uuuu",
          "EEE d MMM uuuu",
          "EEEE d MMM uuuu",
          "EEE MMM d uuuu",
          "EEEE MMM d uuuu");

  /** In English, German, French and Dutch, with the name that the forms read first. */
  private static final List<List<String>> MONTHS =
      Stream.of(
              "jan january januar jänner janv janvier januari",
              "feb february februar févr février februari",
              "mar march mär mrz märz mars mrt maart",
              "apr april avr avril",
              "may mai mei",
              "jun june juni juin",
              "jul july juli juil juillet",
              "aug august août augustus",
              "sep sept september septembre",
              "oct october okt oktober octobre",
              "nov november novembre",
              "dec december dez dezember déc décembre")
          .map(names -> List.of(names.split(" ", -1)))
          .toList();

  private static final List<Reading> ANY = FORMS.stream().map(Reading::new).toList();
  private static final Pattern TIME =
      Pattern.compile("[-+T\\s]\\s*[0-9]{1,2}:[0-9]{2}.*|(?<=[0-9])Z$");
  private static final Pattern WORD = Pattern.compile("\\p{L}+");
  private static final Pattern PUNCTUATION = Pattern.compile("[\\s./,-]+");

  /** A reading further than this from the statement's own payments is not the bank's. */
  private static final Duration NEAR = Duration.ofDays(14);

  private static final class Reading {
    private final DateTimeFormatter form;
    private Optional<Period> entries = Optional.empty();
    private Optional<Period> balances = Optional.empty();

    Reading(String pattern) {
      form =
          new DateTimeFormatterBuilder()
              .parseCaseInsensitive()
              .appendPattern(pattern)
              .toFormatter(Locale.US)
              .withResolverStyle(ResolverStyle.STRICT);
    }

    Optional<Period> dayOf(String date) {
      try {
        return Optional.of(
            Period.dayOf(LocalDate.parse(date, form).atStartOfDay().toInstant(ZoneOffset.UTC)));
      } catch (DateTimeParseException otherForm) {
        return Optional.empty();
      }
    }

    /** Says whether the date has this form. */
    boolean take(String date, boolean ofBalance) {
      Optional<Period> day = dayOf(date);
      if (ofBalance) {
        balances = Period.spanning(balances, day);
      } else {
        entries = Period.spanning(entries, day);
      }
      return day.isPresent();
    }

    /** Many banks date a day's opening balance the evening before. */
    Optional<Period> days() {
      return Period.spanning(entries, balances)
          .map(
              all ->
                  entries
                      .filter(day -> day.from().equals(all.from().plus(Duration.ofDays(1))))
                      .filter(day -> all.to().equals(day.from().plus(Duration.ofDays(1))))
                      .orElse(all));
    }
  }

  private final List<Reading> readings = new ArrayList<>(FORMS.stream().map(Reading::new).toList());
  private int column = -1;
  private boolean searched;
  private String lastTaken = "";

  /** The last date that was taken while some reading was left. */
  private String example = "";

  /** Whether a cell is a date in some form, perhaps with a time. */
  static boolean isDate(String cell) {
    String date = plain(cell);
    return !date.isEmpty() && ANY.stream().anyMatch(reading -> reading.dayOf(date).isPresent());
  }

  /** Whether the first is the earlier day, in every form that fits both. */
  static boolean isBefore(String first, String second) {
    List<Boolean> verdicts =
        ANY.stream()
            .flatMap(
                reading ->
                    reading.dayOf(plain(first)).stream()
                        .flatMap(
                            one ->
                                reading.dayOf(plain(second)).stream()
                                    .map(other -> one.from().isBefore(other.from()))))
            .toList();
    return !verdicts.isEmpty() && !verdicts.contains(false);
  }

  /** Takes a booked row or a balance. */
  void take(CsvTable row, boolean isBalance) {
    if (column < 0 && !searched) {
      column = columnIn(row);
      searched = !isBalance;
    }
    String cell = column < 0 ? "" : row.cellAt(column);
    if (readings.isEmpty() || cell.chars().noneMatch(Character::isDigit)) {
      return;
    }
    String date = plain(cell);
    if ((isBalance && !isDate(cell)) || (!isBalance && date.equals(lastTaken))) {
      return;
    }
    lastTaken = isBalance ? "" : date;
    example = "\"%s\" in line %s".formatted(Booking.shortened(cell), row.line());
    readings.removeIf(reading -> !reading.take(date, isBalance));
  }

  @Override
  public Coverage given(Optional<Period> sealed) {
    List<Period> all = readings.stream().flatMap(each -> each.days().stream()).distinct().toList();
    List<Period> left =
        all.size() == 1 || sealed.isEmpty()
            ? all
            : all.stream().filter(days -> isNear(days, sealed.get())).toList();
    boolean clear = example.isEmpty() || left.size() == 1;
    String fault =
        all.isEmpty()
            ? " is not a date like those above it, or like 2027-01-04"
            : " can be read in several ways";
    return new Coverage(
        Optional.empty(),
        left.stream().filter(_ -> clear).findFirst(),
        Optional.empty(),
        Optional.empty(),
        clear ? Optional.empty() : Optional.of(example + fault));
  }

  private static boolean isNear(Period days, Period sealed) {
    return days.overlaps(new Period(sealed.from().minus(NEAR), sealed.to().plus(NEAR)));
  }

  /** Under an unknown heading, a plain number is not taken for a date. */
  private static int columnIn(CsvTable row) {
    List<Integer> headed = row.placesOf(DATE);
    return IntStream.range(0, row.cells().size())
        .filter(place -> headed.contains(place) || plain(row.cellAt(place)).contains(" "))
        .filter(place -> isDate(row.cellAt(place)))
        .boxed()
        .findFirst()
        .or(
            () ->
                headed.stream()
                    .filter(place -> StatementColumns.surelyNamesDate(row.headingAt(place)))
                    .findFirst())
        .orElse(-1);
  }

  private static String plain(String cell) {
    String date = TIME.matcher(Booking.shortened(Cells.word(cell))).replaceFirst("");
    String spaced = WORD.matcher(date).replaceAll(word -> " " + inEnglish(word.group()) + " ");
    return PUNCTUATION.matcher(spaced).replaceAll(" ").strip();
  }

  private static String inEnglish(String word) {
    return MONTHS.stream()
        .filter(names -> names.contains(word.toLowerCase(Locale.ROOT)))
        .map(List::getFirst)
        .findFirst()
        .orElse(word);
  }
}
