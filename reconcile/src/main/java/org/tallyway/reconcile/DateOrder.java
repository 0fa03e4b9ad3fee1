package org.tallyway.reconcile;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The order of a date's day, month and year. */
public enum DateOrder {
  DMY,
  MDY,
  YMD;

  /** In English, German, French and Dutch. */
  private static final List<Set<String>> MONTHS =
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
          .map(names -> Set.of(names.split(" ", -1)))
          .toList();

  private static final int MAX_CHARS = 64;
  private static final Pattern TIME =
      Pattern.compile("(?i)[-+T\\s]\\s*[0-9]{1,2}:[0-9]{2}.*|(?<=[0-9])Z$");
  private static final Pattern WEEKDAY =
      Pattern.compile("^(?:mon|tues?|wed(?:nes)?|thu(?:rs)?|fri|sat(?:ur)?|sun)(?:day)?\\W+");

  /** What some languages write after a part of a date. */
  private static final Pattern ENDING = Pattern.compile("(?<=[0-9])([年月日년월일]|\\.$)");

  private static final String PART = "(\\p{L}++|[0-9]{1,4}+)";
  private static final Pattern PARTS = Pattern.compile(String.join("[\\s./,-]*", PART, PART, PART));
  private static final Pattern DOTTED = Pattern.compile("[0-9]{1,2}\\. ?[0-9]{1,2}\\. ?[0-9]+");
  private static final Pattern YEAR_LAST = Pattern.compile("[0-9]{1,2}[-/ ][0-9]{1,2}[-/ ][0-9]+");
  private static final Pattern PACKED = Pattern.compile("[0-9]{8}");

  /** The day that a cell names in this order. A time beside it is ignored. */
  Optional<LocalDate> read(String cell) {
    String date = withoutTime(cell);
    if (PACKED.matcher(date).matches()) {
      date = date.replaceFirst(this == YMD ? "(....)(..)(..)" : "(..)(..)(....)", "$1 $2 $3");
    }
    Matcher parts = PARTS.matcher(date);
    if (!parts.matches()) {
      return Optional.empty();
    }
    String year = parts.group(name().indexOf('Y') + 1);
    String month = parts.group(name().indexOf('M') + 1);
    String day = parts.group(name().indexOf('D') + 1);
    try {
      int number = Integer.parseInt(year) + (year.length() == 2 ? 2000 : 0);
      return Optional.of(LocalDate.of(number, month(month), Integer.parseInt(day)))
          .filter(_ -> number >= 1970 && number < 2200 && day.length() <= 2);
    } catch (NumberFormatException | DateTimeException otherOrder) {
      return Optional.empty();
    }
  }

  /** The day, if a cell can name only one. Dots, or a day before a month's name, mean day first. */
  static Optional<LocalDate> plainDay(String cell) {
    String date = withoutTime(cell);
    if (DOTTED.matcher(date).matches()) {
      return DMY.read(cell);
    }
    List<LocalDate> days =
        Stream.of(values()).flatMap(order -> order.read(cell).stream()).distinct().toList();
    return days.size() == 1 || date.chars().anyMatch(Character::isLetter)
        ? days.stream().findFirst()
        : Optional.empty();
  }

  /** Whether another date of the same form could have two readings. */
  static boolean isNeededFor(String cell) {
    return YEAR_LAST.matcher(withoutTime(cell)).matches();
  }

  static boolean isDate(String cell) {
    return Stream.of(values()).anyMatch(order -> order.read(cell).isPresent());
  }

  static boolean isMonth(String word) {
    return MONTHS.stream().anyMatch(names -> names.contains(word));
  }

  private static int month(String part) {
    return IntStream.rangeClosed(1, MONTHS.size())
        .filter(month -> MONTHS.get(month - 1).contains(part))
        .findFirst()
        .orElseGet(() -> Integer.parseInt(part));
  }

  private static String withoutTime(String cell) {
    String text = cell.length() > MAX_CHARS ? "" : TableLayout.valueKey(cell);
    String date = WEEKDAY.matcher(TIME.matcher(text).replaceFirst("")).replaceFirst("");
    return ENDING.matcher(date.strip()).replaceAll(" ").strip();
  }
}
