package org.tallyway.csv;

import static java.util.Objects.requireNonNull;
import static org.tallyway.protocol.wire.InvalidException.require;

import java.math.BigDecimal;
import java.util.Currency;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.json.Codes;

/**
 * Reads one file's amounts exactly, or refuses them. Most can be read in only one way. One such as
 * 1.234 can be read in two, a thousand times apart. It is read only on the user's word.
 */
public final class Amounts {
  private static final int MAX_CHARS = 64;

  /** So many digits are in range, whatever the currency's decimals. */
  private static final int MAX_PLAIN_CHARS = 11;

  /** A sign, or a currency's code or symbol, may stand on either side of the digits. */
  private static final Pattern PARTS = Pattern.compile("([^0-9.,]*)([0-9.,](?:.*[0-9])?)([^0-9]*)");

  private static final Pattern MINUS =
      Pattern.compile("[-\u2212\u2013](.*)|(.*)[-\u2212\u2013]|\\((.*)\\)");
  private static final Pattern SIGNS = Pattern.compile("[-+()\u2212\u2013\\p{Sc}]");
  private static final Pattern UNIT = Pattern.compile("[^-+() \u2212\u2013]");
  private static final Map<DecimalMark, Pattern> FORMS =
      Map.of(
          DecimalMark.POINT, form(DecimalMark.POINT), DecimalMark.COMMA, form(DecimalMark.COMMA));

  private final Optional<DecimalMark> given;

  public Amounts(Optional<DecimalMark> given) {
    this.given = given;
  }

  public static boolean isNegative(String cell) {
    Matcher parts = PARTS.matcher(Cells.word(cell));
    return cell.length() <= MAX_CHARS && parts.matches() && MINUS.matcher(around(parts)).matches();
  }

  /** Whether a cell is a number, with no word beside it but a currency's. */
  public static boolean isNumber(String cell) {
    return !values(cell).isEmpty();
  }

  /** The number in a cell, if it has just one reading. */
  public static Optional<BigDecimal> number(String cell) {
    List<BigDecimal> values = values(cell);
    return values.size() == 1
        ? Optional.of(isNegative(cell) ? values.getFirst().negate() : values.getFirst())
        : Optional.empty();
  }

  private static List<BigDecimal> values(String cell) {
    Matcher parts = PARTS.matcher(cell.length() <= MAX_CHARS ? Cells.word(cell) : "");
    if (!parts.matches()) {
      return List.of();
    }
    String unit = SIGNS.matcher(around(parts)).replaceAll("");
    return unit.isEmpty() || Cells.isCurrency(unit)
        ? readings(parts.group(2)).values().stream().distinct().toList()
        : List.of();
  }

  public static boolean hasPlus(String cell) {
    return Cells.word(cell).contains("+");
  }

  /** An amount in major units, as a signed number of the currency's minor units. */
  public long major(String cell, String currency) {
    return read("amount", cell, currency, Decision.decimalsOf(currency));
  }

  /** An amount that is in minor units already. */
  public long minor(String cell) {
    return read("amount_minor", cell, "", 0);
  }

  /**
   * Whether a cell is written as only major units are: with a fraction, with the places for one, or
   * beside a currency. A lone zero after the mark is how programs write any whole number.
   */
  public boolean looksMajor(String cell) {
    Matcher parts = PARTS.matcher(cell.length() <= MAX_CHARS ? Cells.word(cell) : "");
    if (!parts.matches() || !isNumber(cell)) {
      return false;
    }
    return UNIT.matcher(around(parts)).find()
        || readings(parts.group(2)).entrySet().stream()
            .filter(reading -> given.orElse(reading.getKey()) == reading.getKey())
            .map(Map.Entry::getValue)
            .anyMatch(value -> value.scale() > 1 || value.stripTrailingZeros().scale() > 0);
  }

  /** Bare digits, perhaps with a point before the last two, which have only one reading. */
  private OptionalLong plain(String cell, int decimals) {
    int length = cell.length();
    boolean hasCents =
        length > 3
            && cell.charAt(length - 3) == '.'
            && decimals >= 2
            && given.orElse(DecimalMark.POINT) == DecimalMark.POINT;
    if (length == 0 || length > MAX_PLAIN_CHARS) {
      return OptionalLong.empty();
    }
    long value = 0;
    for (int i = 0; i < length; i++) {
      char c = cell.charAt(i);
      if (c >= '0' && c <= '9') {
        value = 10 * value + (c - '0');
      } else if (!hasCents || i != length - 3) {
        return OptionalLong.empty();
      }
    }
    return OptionalLong.of(value * Math.powExact(10L, hasCents ? decimals - 2 : decimals));
  }

  private long read(String column, String cell, String currency, int decimals) {
    OptionalLong plain = plain(cell, decimals);
    if (plain.isPresent()) {
      return plain.getAsLong();
    }
    require(cell.length() <= MAX_CHARS, column + " is too long to be a number");
    String text = Cells.word(cell);
    require(!text.isEmpty(), column + " is empty; fill it in, or delete the row");
    String named = column + " " + text;
    require(
        !Cells.SCIENTIFIC.matcher(text).matches(),
        named + " is in scientific notation, which drops digits; write it out in full");
    Matcher parts = PARTS.matcher(text);
    require(parts.matches(), named + " is not a number; write it like 1234.50");
    String around = around(parts);
    Matcher minus = MINUS.matcher(around);
    boolean negative = minus.matches();
    String unit = negative ? minus.replaceFirst("$1$2$3") : around.replaceFirst("^\\+|\\+$", "");
    require(
        unit.isEmpty() || isUnitOf(unit, currency),
        named + " has \"" + unit + "\" beside it; leave only the number");
    BigDecimal minor = choose(named, readings(parts.group(2))).movePointRight(decimals);
    require(
        minor.stripTrailingZeros().scale() <= 0,
        named + " has more than " + decimals + " decimals; round it as you mean it");
    require(minor.compareTo(BigDecimal.valueOf(Decoder.MAX_NUMBER)) <= 0, named + " is too large");
    return negative ? -minor.longValueExact() : minor.longValueExact();
  }

  private BigDecimal choose(String named, Map<DecimalMark, BigDecimal> readings) {
    require(!readings.isEmpty(), named + " is not a number; write it like 1234.50");
    if (given.isPresent()) {
      require(
          readings.containsKey(given.get()),
          named + " does not go with --decimal-mark " + Codes.of(given.get()));
      return requireNonNull(readings.get(given.get()));
    }
    require(
        Set.copyOf(readings.values()).size() == 1,
        named
            + " is ambiguous: its mark may stand for decimals or for thousands; give --decimal-mark point or comma");
    return readings.values().iterator().next();
  }

  /** What the digits come to under each mark that they can be read with. */
  private static Map<DecimalMark, BigDecimal> readings(String digits) {
    var readings = new EnumMap<DecimalMark, BigDecimal>(DecimalMark.class);
    FORMS.forEach(
        (mark, form) -> {
          if (form.matcher(digits).matches()) {
            var plain = new StringBuilder();
            digits
                .chars()
                .filter(c -> c == mark.sign || Character.isDigit(c))
                .forEach(c -> plain.append(c == mark.sign ? '.' : (char) c));
            readings.put(mark, new BigDecimal(plain.toString()));
          }
        });
    return readings;
  }

  /** Digits, bare or grouped by threes or as in India, and then perhaps decimals. */
  private static Pattern form(DecimalMark mark) {
    String threes = "[1-9][0-9]{0,2}([%1$s '\u2019])[0-9]{3}(?:\\1[0-9]{3})*";
    String indian = "[1-9][0-9]?(?:[%1$s][0-9]{2})+[%1$s][0-9]{3}";
    return Pattern.compile(
        ("(?:[0-9]*|" + threes + "|" + indian + ")(?:[%2$s][0-9]+)?")
            .formatted(mark.other().sign, mark.sign));
  }

  /** A currency stands on one side. Halves of one are kept apart, so that they make none. */
  private static String around(Matcher parts) {
    boolean onBothSides =
        parts.group(1).chars().anyMatch(Character::isLetter) && UNIT.matcher(parts.group(3)).find();
    return (parts.group(1) + (onBothSides ? "…" : "") + parts.group(3)).replace(" ", "");
  }

  private static boolean isUnitOf(String unit, String currency) {
    return !currency.isEmpty()
        && (unit.equalsIgnoreCase(currency)
            || unit.equals(Currency.getInstance(currency).getSymbol(Locale.US)));
  }
}
