package org.tallyway.cli.pay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.Columns;
import org.tallyway.csv.DecimalMark;
import org.tallyway.protocol.wire.InvalidException;

/** A cell with a no-break space after it means the same, and takes no short cut. */
class UsualCellsTest {
  private static final String SPACE = "\u00a0";

  private final SplittableRandom random = new SplittableRandom(6);

  private String textOf(String alphabet, int longest) {
    return random
        .ints(random.nextInt(1, longest + 1), 0, alphabet.length())
        .mapToObj(at -> alphabet.substring(at, at + 1))
        .collect(Collectors.joining());
  }

  private static String reading(Amounts amounts, String cell, String currency) {
    try {
      return String.valueOf(amounts.major(cell, currency));
    } catch (InvalidException refused) {
      return String.valueOf(refused.getMessage());
    }
  }

  @Test
  void aPlainAmountReadsAsItDoesTheLongWay() {
    for (Optional<DecimalMark> mark :
        List.of(
            Optional.<DecimalMark>empty(),
            Optional.of(DecimalMark.POINT),
            Optional.of(DecimalMark.COMMA))) {
      var amounts = new Amounts(mark);
      for (int i = 0; i < 5000; i++) {
        String cell = textOf("0012345678999..,", 13);
        for (String currency : List.of("JPY", "EUR", "KWD", "CLF")) {
          assertThat(reading(amounts, cell, currency))
              .as(cell)
              .isEqualTo(reading(amounts, cell + SPACE, currency));
        }
      }
    }
  }

  @Test
  void anAsciiHeadingHasTheKeyThatItHasTheLongWay() {
    for (int i = 0; i < 2000; i++) {
      String heading = textOf("aIZz09_- \t@[`{/:", 8);
      assertThat(Columns.key(heading)).isEqualTo(Columns.key(heading + SPACE));
    }
  }
}
