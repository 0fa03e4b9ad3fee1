package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.payout.Spelling;

class KeptSpellingsTest {
  private final Rig rig = new Rig(1, 2);

  @Test
  void aKeptIdIsFoundInEachOtherLetterCaseWhateverItsLane() {
    List<String> ids = IntStream.range(0, 20).mapToObj(n -> "po_1Nv0FGq9RKhg-" + n).toList();
    List<String> capitals = ids.stream().map(id -> id.toUpperCase(Locale.ROOT)).toList();
    assertThat(respelt(capitals, "007", false)).isEmpty();
    assertThat(respelt(ids, "007", true)).isEmpty();

    assertThat(respelt(capitals, "7", false)).isEqualTo(capitals);
    assertThat(respelt(ids, "007", true)).isEmpty();
    assertThat(respelt(capitals, "8", false)).isEmpty();
  }

  @Test
  void aSecondSpellingIsNotKeptAndNoDecisionIsBarred() {
    assertThat(respelt(List.of("payRun-7"), "w", true)).isEmpty();

    for (int run = 0; run < 2; run++) {
      assertThat(respelt(List.of("PayRun-7"), "W", true)).containsExactly("PayRun-7");
    }
    assertThat(respelt(List.of("payRun–7"), "w", true)).containsExactly("payRun–7");
    assertThat(rig.decide(Rig.decision("payRun-7"))).isInstanceOf(Issued.class);
    assertThat(rig.decide(Rig.decision("payrun-7"))).isInstanceOf(Issued.class);
    rig.assertSealsMatchReceipts();
  }

  @Test
  void aKeptIdIsFoundWithOtherMarksAndInAnotherCodePage() {
    assertThat(respelt(List.of("*café-7", "mÃ¼ller-8"), "w", true)).isEmpty();

    List<String> changed = List.of("café-7", "> CAFÉ–7", "#cafÃƒÂ©-7", "MÜLLER-8", "m√ºller-8");
    assertThat(respelt(changed, "w", false)).isEqualTo(changed);
    assertThat(respelt(List.of("*café-7", "mÃ¼ller-8", "cafè-7", "möller-8"), "w", false))
        .isEmpty();
  }

  private List<String> respelt(List<String> ids, String worker, boolean keep) {
    List<Spelling> rows = ids.stream().map(id -> new Spelling(id, worker, keep)).toList();
    return rig.clock.await(rig.node(1).core.payouts().respeltAmong(rows));
  }
}
