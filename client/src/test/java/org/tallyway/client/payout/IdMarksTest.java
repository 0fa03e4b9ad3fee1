package org.tallyway.client.payout;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Locale;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdMarksTest {
  private static final String LETTERS = "abAB01 -_#\"!'.–éÉßøЖ支";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "wk01-17",
        "10042",
        "week 10",
        "01HZX3K9QW7RTB5NMC2VJD8FYA",
        "0b1e7c52-9d3a-4f60-8a11-5c2e9f7d4b30",
        "зп-7"
      })
  void aRegularIdLeavesNone(String id) {
    assertThat(IdMarks.leftByDecision(id, "w", "A1")).isEmpty();
    assertThat(IdMarks.leftByBar(id)).isEmpty();
  }

  /** Lanes have stored the hashes of such text for good. */
  @Test
  void theirTextNeverChanges() {
    assertThat(IdMarks.leftByDecision("> PayRün–7", "007 Søren", "00 12/AB"))
        .containsExactly("worker\npayrun-7\n7soren", "account\npayrun-7\n12ab", "logged\npayrun-7");
    assertThat(IdMarks.leftByBar("payRun-7")).containsExactly("barred\npayrun-7");
  }

  @Test
  void anyIdIsFoundFromItsOtherSpellingsAsATwinOrByItsMarks() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 20_000; round++) {
      String id = text(random);
      String worker = text(random);
      String changed =
          switch (random.nextInt(3)) {
            case 0 -> id.toUpperCase(Locale.ROOT);
            case 1 -> id.toLowerCase(Locale.ROOT);
            default -> id.replace('–', '-').replace('é', 'e');
          };
      if (changed.equals(id) || IdTwins.of(changed).anyMatch(id::equals)) {
        continue;
      }

      assertThat(IdMarks.leftByDecision(id, worker, "A1"))
          .as("%s as %s", id, changed)
          .containsAnyElementsOf(IdMarks.soughtByRow(changed, worker, Optional.empty()))
          .containsAnyElementsOf(IdMarks.soughtByRow(changed, "v", Optional.of("a1")))
          .containsAnyElementsOf(IdMarks.soughtByCancellation(changed));
      assertThat(IdMarks.leftByBar(id))
          .containsAnyElementsOf(IdMarks.soughtByRow(changed, "v", Optional.empty()));
    }
  }

  private static String text(SplittableRandom random) {
    return random
        .ints(1 + random.nextInt(5), 0, LETTERS.length())
        .mapToObj(at -> LETTERS.substring(at, at + 1))
        .collect(Collectors.joining());
  }
}
