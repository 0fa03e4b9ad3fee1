package org.tallyway.client.payout;

import java.text.Normalizer;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * What is left of an id without all that editors and spreadsheets do to text, in any order. Two ids
 * that share a bare form may be one. The log stores hashes of these forms, so a change to them
 * loses its {@link IdMarks}.
 */
public final class BareIds {
  private static final Pattern DASH = Pattern.compile("[\\p{Pd}\\u2212&&[^-]]");

  /** Such as mark a line as a comment or as quoted, and a closing quotation mark. */
  private static final Pattern MARKS =
      Pattern.compile("^[\\p{Punct}\\p{P} ]++(?=.)|(?<=.)[\"\\p{Pi}\\p{Pf}]$");

  private static final Pattern ACCENTS = Pattern.compile("(?<=\\p{IsLatin})\\p{Mn}+");
  private static final Pattern INVISIBLE = Pattern.compile("\\p{Cf}");
  private static final Pattern SPACE = Pattern.compile("\\p{Z}");

  /** Unicode gives these letters no accent to take off, yet a code page saves them as the next. */
  private static final String STROKED = "łøđðħŧ";

  private static final String UNSTROKED = "loddht";

  /** Each reading may have readings of its own. Text that was really misread has a few dozen. */
  private static final int MOST_ORIGINALS = 256;

  private BareIds() {}

  /** One for each of its {@link #originals}, since sound text can look misread. */
  public static Stream<String> of(String id) {
    return originals(id).map(its -> withoutMarks(plain(its))).distinct();
  }

  /** Each bare form in small letters and in capitals. Any id of another form leaves marks. */
  public static Stream<String> regularForms(String id) {
    return of(id).flatMap(bare -> Stream.of(bare, bare.toUpperCase(Locale.ROOT))).distinct();
  }

  /** Without what marks a line as a comment or as quoted. */
  public static String withoutMarks(String id) {
    return MARKS.matcher(id).replaceAll("");
  }

  /** {@link #folded}, and with no accents, no invisible characters and no spaces at its ends. */
  static String plain(String text) {
    if (isAscii(text)) {
      return text.toLowerCase(Locale.ROOT).strip();
    }
    String apart = Normalizer.normalize(folded(text), Normalizer.Form.NFD);
    String plain = Normalizer.normalize(ACCENTS.matcher(apart).replaceAll(""), Normalizer.Form.NFC);
    for (int i = 0; i < STROKED.length(); i++) {
      plain = plain.replace(STROKED.charAt(i), UNSTROKED.charAt(i));
    }
    return SPACE.matcher(INVISIBLE.matcher(plain).replaceAll("")).replaceAll(" ").strip();
  }

  /** The id, and what it was before each time that it may have been {@link #misread}. */
  public static Stream<String> originals(String id) {
    var found = new ArrayList<>(List.of(id));
    for (int next = 0;
        next < found.size() && found.size() < MOST_ORIGINALS && !isAscii(id);
        next++) {
      String text = found.get(next);
      for (String its : new LinkedHashSet<>(List.of(text, withHyphens(text)))) {
        for (CodePage page : CodePage.USUAL) {
          for (String earlier : page.readingsOf(its)) {
            if (!found.contains(earlier)) {
              found.add(earlier);
            }
          }
        }
      }
    }
    return found.stream();
  }

  /** As each code page shows it. */
  public static Stream<String> misread(String id) {
    return isAscii(id) ? Stream.empty() : CodePage.USUAL.stream().map(page -> page.misread(id));
  }

  /** In small letters, and with hyphens. */
  public static String folded(String text) {
    return withHyphens(text).toUpperCase(Locale.ROOT).toLowerCase(Locale.ROOT);
  }

  /** Editors turn a hyphen into a dash, and people turn it back. */
  public static String withHyphens(String id) {
    return DASH.matcher(id).replaceAll("-");
  }

  private static boolean isAscii(String text) {
    return text.chars().allMatch(c -> c < 0x80);
  }
}
