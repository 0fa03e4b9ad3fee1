package org.tallyway.log.query;

import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tallyway.client.payout.BareIds;
import org.tallyway.client.payout.Spelling;
import org.tallyway.log.ids.Unmarked;
import org.tallyway.protocol.decision.Decision;

/**
 * Guesses at the irregular ids of earlier releases. They are tried only while a lane has some that
 * are {@link Unmarked}, and so never in a deployment that was founded with marks.
 */
final class OldSpellings {
  /** Such as mark a line as a comment, or as quoted in an email. An id may start with its own. */
  private static final Pattern MARKS = Pattern.compile("^[\\p{Punct} ]*");

  private static final Pattern LOOSE = Pattern.compile("^[^\\p{L}1-9]+|[^\\p{L}\\p{N}]");

  /** An ordinary id has a few dozen. One made of marks and long words could have 100,000. */
  private static final int MOST_GUESSES = 4000;

  /**
   * The bars by which release 0.4.0 kept a table's spelling, on names that no decision can have. A
   * row that finds a shared one, and not its own, is another spelling.
   */
  record Kept(String id, List<String> shared, String own) {
    static Kept of(Spelling row) {
      String worker = LOOSE.matcher(BareIds.folded(row.worker())).replaceAll("");
      List<String> shared = withAccents(row.id()).map(bare -> name("any", bare, worker)).toList();
      return new Kept(row.id(), shared, name("own", row.id(), worker));
    }

    Stream<String> bars() {
      return Stream.concat(shared.stream(), Stream.of(own));
    }

    private static String name(String kind, String id, String worker) {
      return kind + "\n" + Decision.hashOfId(id + "\n" + worker).hex();
    }
  }

  private OldSpellings() {}

  static List<String> guessedFrom(String id) {
    return Stream.concat(
            BareIds.originals(id).flatMap(OldSpellings::changed),
            withAccents(id).flatMap(bare -> Stream.concat(Stream.of(bare), recased(bare))))
        .distinct()
        .filter(twin -> !twin.isEmpty() && !twin.equals(id))
        .limit(MOST_GUESSES)
        .toList();
  }

  /** The bare forms as release 0.4.0 made them. */
  private static Stream<String> withAccents(String id) {
    return BareIds.originals(id).map(BareIds::folded).map(BareIds::withoutMarks).distinct();
  }

  private static Stream<String> changed(String id) {
    return Stream.of(
            wrapped(id),
            unedited(id),
            unedited(id).flatMap(OldSpellings::recased),
            BareIds.misread(id))
        .flatMap(twins -> twins);
  }

  /** The id, and what it was if an editor gave it its dashes or any of its leading marks. */
  private static Stream<String> unedited(String id) {
    return Stream.of(id, BareIds.withHyphens(id)).flatMap(OldSpellings::unmarked).distinct();
  }

  /** In other letter cases, and in any case as a comment. */
  private static Stream<String> recased(String id) {
    return Stream.concat(LetterCases.guessedFrom(id), LetterCases.recased(id).map("#"::concat));
  }

  /** Forms that nobody means as another id. Releases up to 0.2.0 logged them as they stood. */
  private static Stream<String> wrapped(String id) {
    String quoted = "\"" + id.replace("\"", "\"\"") + "\"";
    return Stream.of("=" + quoted, "'" + id, quoted);
  }

  /** With each number of its leading marks taken off. */
  private static Stream<String> unmarked(String id) {
    int marks = id.length() - MARKS.matcher(id).replaceFirst("").length();
    return IntStream.rangeClosed(0, marks)
        .mapToObj(id::substring)
        .flatMap(
            rest ->
                rest.endsWith("\"")
                    ? Stream.of(rest, rest.substring(0, rest.length() - 1))
                    : Stream.of(rest));
  }
}
