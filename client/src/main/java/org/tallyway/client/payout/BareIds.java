package org.tallyway.client.payout;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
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
      Stream.of("windows-1252", "windows-1250", "windows-1251", "windows-1254", "x-MacRoman")
          .map(Charset::forName)
          .toList();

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
          .flatMap(its -> Stream.concat(Stream.of(its), beforeRecasing(its)))
          .flatMap(BareIds::readAgain)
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

  /** A change of case also changes the letters that stand for bytes in Windows-1252. */
  private static Stream<String> beforeRecasing(String text) {
    String capitals = text.toUpperCase(Locale.ROOT).replaceAll("Â(?=[€‚„])", "â").replace('Ƒ', 'ƒ');
    return Stream.of(capitals, capitals.replace('Œ', 'œ').replace('Š', 'š').replace('Ž', 'ž'));
  }

  private static Stream<String> readAgain(String text) {
    return CODE_PAGES.stream()
        .filter(page -> page.newEncoder().canEncode(text))
        .map(page -> new String(text.getBytes(page), UTF_8))
        .filter(its -> its.length() < text.length() && its.indexOf('\ufffd') < 0);
  }

  private static boolean isAscii(String text) {
    return text.chars().allMatch(c -> c < 0x80);
  }
}
