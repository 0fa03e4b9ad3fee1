package org.tallyway.cli.worker;

import java.util.Locale;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tallyway.protocol.decision.Decision;

/**
 * What stands around an amount, once all that agrees with the decision is taken away. Banks have
 * more ways to write a sign or a currency than anyone can read, so whatever is left is a doubt. The
 * page has the same rule.
 */
final class Leftovers {
  /** Stands for the amount's digits. A slash stands for a date, a reference or another amount. */
  static final String AMOUNT = "\ufffc";

  private static final Pattern UNIT = Pattern.compile("(?<!\\p{L})\\p{Sc}|\\p{L}++");
  private static final Pattern SYMBOL_OR_WORD = Pattern.compile("(\\p{Sc}|\\p{L}++)");
  private static final Pattern NEIGHBOUR =
      beside("\\./\\.|[^\\p{L}\\p{M}\\d\\s;,\"|/.:]|\\b\\p{L}++", "[\\s;,\"|]*+");
  private static final Pattern SHORT_WORD =
      beside("(?<![\\p{L}.])(?!(?:CR|DR|DB|AF|[CDHS])\\b)\\p{L}{1,2}\\b\\.?", " ?");

  /** Where no currency was read, one that is spelt out would stand here. */
  private static final Pattern NEXT_WORD = Pattern.compile(AMOUNT + " ?(\\p{L}{3,})");

  private static final String EDGE = "(?:[;,\"|\\t]| {2})";
  private static final Pattern LONE_SIGN =
      Pattern.compile("(?m)(?:^|%1$s) ?([-+]) ?(?:$|%1$s)".formatted(EDGE));
  private static final Pattern NUMBER_IN_NEXT_FIELD =
      Pattern.compile(
          "(?m)(?:^|%1$s) ?-?(\\d++)%1$s++ ?%2$s|%2$s(?:[.']|%1$s++ ?-?)(\\d++)(?: ?$|%1$s)"
              .formatted(EDGE, AMOUNT));

  private Leftovers() {}

  /** Something that may give the amount another direction, currency or size than the decision's. */
  static Optional<String> around(PastedAmount amount, Decision decision) {
    String agreeingSigns =
        switch (decision.kind()) {
          case PAY -> "[+]";
          case CLAWBACK -> "[-()]";
          case HOLD -> "[-+()]";
        };
    String rest =
        UNIT.matcher(amount.context().toUpperCase(Locale.ROOT))
            .replaceAll(
                unit -> PastedCurrency.mayStandFor(unit.group(), decision.currency()) ? "" : "$0")
            .replaceAll(agreeingSigns, "");
    return Stream.of(
            found(NEIGHBOUR, rest).filter(its -> !isWord(its) || PastedCurrency.isKnown(its)),
            found(SHORT_WORD, rest).filter(_ -> amount.currency().isEmpty()),
            found(NEXT_WORD, rest).filter(_ -> amount.currency().isEmpty()),
            found(LONE_SIGN, rest),
            found(NUMBER_IN_NEXT_FIELD, rest),
            amount
                .context()
                .lines()
                .filter(row -> row.contains(AMOUNT))
                .flatMap(PastedAmount::wholeNumbers),
            found(SYMBOL_OR_WORD, rest).filter(Leftovers::isOnlyACurrency))
        .flatMap(each -> each)
        .findFirst();
  }

  private static boolean isWord(String text) {
    return Character.isLetter(text.codePointAt(0));
  }

  private static boolean isOnlyACurrency(String text) {
    return !isWord(text)
        || (PastedCurrency.CODES.contains(text) && !PastedCurrency.WORDS.contains(text));
  }

  private static Pattern beside(String what, String gap) {
    return Pattern.compile("(?U)(%1$s)(?=%2$s%3$s)|%3$s%2$s(%1$s)".formatted(what, gap, AMOUNT));
  }

  private static Stream<String> found(Pattern pattern, String text) {
    return pattern.matcher(text).results().map(Leftovers::captured);
  }

  private static String captured(MatchResult match) {
    return match.group(1) != null ? match.group(1) : match.group(2);
  }
}
