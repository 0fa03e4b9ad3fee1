package org.tallyway.log.query;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The letter cases under which {@link OldSpellings} looks for an id that has left no mark. */
final class LetterCases {
  private static final int WORDS_RECASED_ALONE = 3;

  /** A UUID counts as one. */
  private static final Pattern WORD =
      Pattern.compile("\\p{XDigit}{8}(-?\\p{XDigit}{4}){3}-?\\p{XDigit}{12}|\\p{L}+");

  private static final Pattern FIRST_LETTER = Pattern.compile("(?<!\\p{L})\\p{L}");
  private static final Pattern COMPOUND =
      Pattern.compile("(?<![a-z])(?![a-f]++(?![a-z]))[a-z]{4,20}+(?![a-z])");

  private LetterCases() {}

  static Stream<String> guessedFrom(String id) {
    return Stream.concat(recased(id), inCamelCase(id)).filter(twin -> !twin.equals(id));
  }

  /**
   * With each word small, in capitals or with a first capital. Words beyond the third change
   * together.
   */
  static Stream<String> recased(String id) {
    List<String> forms = List.of("");
    Matcher words = WORD.matcher(id);
    int end = 0;
    for (int count = 0; words.find(end); count++) {
      int start = end;
      end = count < WORDS_RECASED_ALONE ? words.end() : id.length();
      List<String> cases = casesOf(id.substring(start, end));
      forms = forms.stream().flatMap(head -> cases.stream().map(head::concat)).toList();
    }
    String rest = id.substring(end);
    return forms.stream().map(head -> head + rest);
  }

  private static List<String> casesOf(String text) {
    String small = text.toLowerCase(Locale.ROOT);
    String titled =
        FIRST_LETTER.matcher(small).replaceAll(letter -> letter.group().toUpperCase(Locale.ROOT));
    return Stream.of(text, small, text.toUpperCase(Locale.ROOT), titled).distinct().toList();
  }

  /** With one or two capitals inside its first long word. */
  private static Stream<String> inCamelCase(String id) {
    String small = id.toLowerCase(Locale.ROOT);
    Matcher word = COMPOUND.matcher(small);
    if (!word.find()) {
      return Stream.empty();
    }
    int length = word.group().length();
    var forms = new ArrayList<String>();
    for (int first = 2; first <= length - 2; first++) {
      String form = withCapital(word.group(), first);
      forms.add(form);
      for (int second = first + 3; second <= length - 2; second++) {
        forms.add(withCapital(form, second));
      }
    }
    String head = small.substring(0, word.start());
    List<String> tails = casesOf(small.substring(word.end()));
    return forms.stream()
        .flatMap(form -> Stream.of(form, withCapital(form, 0)))
        .flatMap(form -> tails.stream().map(tail -> head + form + tail));
  }

  private static String withCapital(String word, int place) {
    return word.substring(0, place)
        + Character.toUpperCase(word.charAt(place))
        + word.substring(place + 1);
  }
}
