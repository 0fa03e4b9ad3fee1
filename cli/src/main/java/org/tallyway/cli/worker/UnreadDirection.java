package org.tallyway.cli.worker;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

/**
 * Words that may give the direction of an amount with no sign, known by their place and form: one
 * where the sign would stand, or one in small letters, which is no name. A few are known by their
 * meaning. The page has the same rule.
 */
final class UnreadDirection {
  private static final Pattern UNIT = Pattern.compile("\\p{Sc}|\\p{L}++");
  private static final Pattern BEFORE =
      Pattern.compile(
          "(?<!\\p{L})((?:\\p{L}++ (?=(?i:in) ))?\\p{L}++|[-+(]) ?(?:¤ ?)?" + Leftovers.AMOUNT);
  private static final Pattern AFTER =
      Pattern.compile(Leftovers.AMOUNT + " ?(?:¤ ?)?(\\p{L}++|[-+])");
  private static final Pattern SMALL_WORD =
      Pattern.compile("(?<![\\p{L}\\d])\\p{Ll}{2,}+(?![\\p{L}\\d])");

  private static final Pattern INITIAL = Pattern.compile("(?<!\\p{L})\\p{L}(?= \\p{L})");

  /** Lines with a sign have these too, so they count only here. */
  private static final Map<Kind, Pattern> CONTRARY =
      Map.of(
          Kind.PAY, PastedWords.anyOf("SENT SPENT MINUS TO NOT"),
          Kind.CLAWBACK, PastedWords.anyOf("PLUS NOT"));

  /** Such as + and CR. */
  private static final int LONGEST_SIGN = 2;

  private UnreadDirection() {}

  static Optional<String> around(PastedAmount amount, Decision decision) {
    Kind kind = decision.kind();
    String text =
        UNIT.matcher(PastedAmount.withoutDays(amount.context()))
            .replaceAll(
                unit ->
                    PastedCurrency.mayStandFor(
                            unit.group().toUpperCase(Locale.ROOT), decision.currency())
                        ? "¤"
                        : "$0");
    Optional<String> before = first(BEFORE, text, 1);
    List<String> agreeing =
        Stream.concat(before.stream(), first(AFTER, text, 1).stream())
            .filter(mark -> agrees(mark, kind))
            .toList();
    Pattern contrary = CONTRARY.get(kind);
    if (contrary == null || agreeing.stream().anyMatch(mark -> mark.length() <= LONGEST_SIGN)) {
      return Optional.empty();
    }
    Optional<String> against = first(contrary, text, 0);
    if (against.isPresent() || !agreeing.isEmpty()) {
      return against;
    }
    boolean someWordAgrees = PastedWords.agree(INITIAL.matcher(text).replaceAll(""), kind);
    return before.or(() -> first(SMALL_WORD, text, 0).filter(_ -> !someWordAgrees));
  }

  private static boolean agrees(String mark, Kind kind) {
    return (kind == Kind.PAY ? "+" : "-(").contains(mark) || PastedWords.agree(mark, kind);
  }

  private static Optional<String> first(Pattern pattern, String text, int group) {
    return pattern.matcher(text).results().map(found -> found.group(group)).findFirst();
  }
}
