package org.tallyway.cli.worker;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

/**
 * Words that may give the direction of an amount with no sign, known by their place and form: one
 * where the sign would stand, or one in small letters, which is no name. The page has the same
 * rule.
 */
final class UnreadDirection {
  private static final Pattern UNIT = Pattern.compile("\\p{Sc}|\\p{L}++");
  private static final Pattern BEFORE =
      Pattern.compile("(?<!\\p{L})(\\p{L}++|[-+(]) ?(?:¤ ?)?" + Leftovers.AMOUNT);
  private static final Pattern AFTER =
      Pattern.compile(Leftovers.AMOUNT + " ?(?:¤ ?)?(\\p{L}++|[-+])");
  private static final Pattern SMALL_WORD =
      Pattern.compile("(?<![\\p{L}\\d])\\p{Ll}{2,}+(?![\\p{L}\\d])");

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
    if (kind == Kind.HOLD
        || before.filter(mark -> agrees(mark, kind)).isPresent()
        || first(AFTER, text, 1).filter(mark -> agrees(mark, kind)).isPresent()) {
      return Optional.empty();
    }
    return before.or(() -> first(SMALL_WORD, text, 0).filter(_ -> !PastedWords.agree(text, kind)));
  }

  private static boolean agrees(String mark, Kind kind) {
    return (kind == Kind.PAY ? "+" : "-(").contains(mark) || PastedWords.agree(mark, kind);
  }

  private static Optional<String> first(Pattern pattern, String text, int group) {
    return pattern.matcher(text).results().map(found -> found.group(group)).findFirst();
  }
}
