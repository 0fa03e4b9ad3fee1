package org.tallyway.client.payout;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What is left of an id without all that editors and spreadsheets do to text, in any order. Two ids
 * that share a bare form may be one. The log stores hashes of these forms.
 */
public final class BareIds {
  private static final Pattern DASH = Pattern.compile("[\\p{Pd}\\u2212&&[^-]]");

  /** Such as mark a line as a comment or as quoted, and a closing quotation mark. */
  private static final Pattern MARKS =
      Pattern.compile("^[\\p{Punct}\\p{P} ]++(?=.)|(?<=.)[\"\\p{Pi}\\p{Pf}]$");

  /** As which a spreadsheet reads UTF-8 that has no byte-order mark, by its system's language. */
  private static final List<Charset> CODE_PAGES =
      Stream.of(
              "windows-1252 windows-1250 windows-1251 windows-1253 windows-1254 windows-1255",
              "windows-1256 windows-1257 windows-1258 x-windows-874 x-MacRoman",
              "IBM437 IBM850 IBM852 IBM866 GBK windows-31j x-windows-949 x-windows-950")
          .flatMap(names -> Stream.of(names.split(" ", -1)))
          .map(Charset::forName)
          .toList();

  /** In bytes of UTF-8. */
  private static final int LONGEST_LETTER = 4;

  /** Each letter that can be read in two ways doubles them, and each is looked up and kept. */
  private static final int MOST_READINGS = 16;

  /** The first is the capital of the second, but has another small letter. */
  private static final char GREEK_MU = '\u039c';

  private static final char MICRO = '\u00b5';

  private BareIds() {}

  /** One for each of its {@link #originals}, since sound text can look misread. */
  public static Stream<String> of(String id) {
    return originals(id).map(its -> MARKS.matcher(folded(its)).replaceAll("")).distinct();
  }

  /** The id, and what it was before each time that it may have been {@link #misread}. */
  public static Stream<String> originals(String id) {
    var found = new ArrayList<>(List.of(id));
    for (int next = 0; next < found.size() && !isAscii(id); next++) {
      String text = found.get(next);
      Stream.of(text, withHyphens(text))
          .flatMap(its -> CODE_PAGES.stream().flatMap(page -> readAgain(its, page)))
          .filter(its -> !found.contains(its))
          .forEach(found::add);
    }
    return found.stream();
  }

  /** As each code page shows it. */
  public static Stream<String> misread(String id) {
    return CODE_PAGES.stream().map(page -> new String(id.getBytes(UTF_8), page));
  }

  /** In small letters, and with hyphens. */
  public static String folded(String text) {
    return withHyphens(text).toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT);
  }

  /** Editors turn a hyphen into a dash, and people turn it back. */
  public static String withHyphens(String id) {
    return DASH.matcher(id).replaceAll("-");
  }

  /**
   * A change of case also changes the letters that stand for bytes. Text in mixed case that can be
   * read as it stands has had none.
   */
  private static Stream<String> readAgain(String text, Charset page) {
    List<String> asItStands =
        page.newEncoder().canEncode(text)
            ? decoded(text.getBytes(page)).filter(its -> !its.equals(text)).stream().toList()
            : List.of();
    boolean oneCase =
        text.equals(text.toUpperCase(Locale.ROOT)) || text.equals(text.toLowerCase(Locale.ROOT));
    return asItStands.isEmpty() || oneCase
        ? Stream.concat(asItStands.stream(), beforeRecasing(text, page).stream())
        : asItStands.stream();
  }

  /** What the text may have been, if each letter stands for its own byte or its other case's. */
  private static List<String> beforeRecasing(String text, Charset page) {
    List<String> readings = List.of("");
    for (int at = 0; at < text.length() && !readings.isEmpty(); ) {
      int length = 1;
      List<String> letters = List.of(text.substring(at, at + 1));
      if (text.charAt(at) >= 0x80) {
        letters = List.of();
        while (letters.isEmpty() && ++length <= LONGEST_LETTER && at + length <= text.length()) {
          letters = lettersFrom(text.substring(at, at + length), page);
        }
      }
      List<String> next = letters;
      readings =
          readings.stream()
              .flatMap(head -> next.stream().map(head::concat))
              .limit(MOST_READINGS)
              .toList();
      at += length;
    }
    return readings.stream().filter(its -> its.length() < text.length()).toList();
  }

  /** Each single letter whose bytes the page shows as this, in some letter case. */
  private static List<String> lettersFrom(String shown, Charset page) {
    if (shown.chars().anyMatch(c -> c < 0x80)) {
      return List.of();
    }
    Stream<String> cases = Stream.of("");
    for (int c : shown.chars().toArray()) {
      int capital = Character.toUpperCase(c);
      List<String> own =
          IntStream.of(c, capital, Character.toLowerCase(capital), c == GREEK_MU ? MICRO : c)
              .distinct()
              .mapToObj(Character::toString)
              .toList();
      cases = cases.flatMap(head -> own.stream().map(head::concat));
    }
    return cases
        .filter(page.newEncoder()::canEncode)
        .flatMap(its -> decoded(its.getBytes(page)).stream())
        .filter(its -> its.codePointCount(0, its.length()) == 1)
        .filter(its -> !Character.isISOControl(its.codePointAt(0)))
        .toList();
  }

  private static Optional<String> decoded(byte[] utf8) {
    return Optional.of(new String(utf8, UTF_8)).filter(its -> its.indexOf('\ufffd') < 0);
  }

  private static boolean isAscii(String text) {
    return text.chars().allMatch(c -> c < 0x80);
  }
}
