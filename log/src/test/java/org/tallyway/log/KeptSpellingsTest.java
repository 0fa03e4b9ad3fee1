package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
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

  @Test
  void anIdThatNoTableSentIsFoundAmongItsAccountsEntriesWhateverItsLane() {
    List<String> ids = IntStream.range(0, 40).mapToObj(n -> "po_1Nv0FGq9RKhg-" + n).toList();
    List<String> capitals = ids.stream().map(id -> id.toUpperCase(Locale.ROOT)).toList();
    log(ids);

    assertThat(respeltIn(Rig.BANK, "a1", capitals)).containsExactlyInAnyOrderElementsOf(capitals);
    assertThat(respeltIn(Rig.BANK, "A1", ids)).isEmpty();
    assertThat(respeltIn(Rig.BANK, "A1", List.of("PO_1NV0FGQ9RKHG-40"))).isEmpty();
    assertThat(respeltIn(Rig.BANK, "A2", capitals)).isEmpty();
    assertThat(respeltIn("no-such-bank", "A1", capitals)).isEmpty();
    assertThat(rig.decide(Rig.decision(capitals.getFirst()))).isInstanceOf(Issued.class);
  }

  /** Expected to fail: only an account's newest entries are read. */
  @Test
  void anIdThatNoTableSentIsFoundAfterManyLaterPayments() {
    log(List.of("po_1Nv0FGq9RKhg"));
    log(IntStream.range(0, 100).mapToObj(n -> "later-" + n).toList());
    List<String> found = respeltIn(Rig.BANK, "A1", List.of("PO_1NV0FGQ9RKHG"));

    assertThatThrownBy(() -> assertThat(found).isNotEmpty()).isInstanceOf(AssertionError.class);
  }

  private void log(List<String> ids) {
    assertThat(rig.clock.await(rig.send(rig.node(0), ids.stream().map(Rig::decision).toList())))
        .allMatch(Issued.class::isInstance);
    rig.run(3);
  }

  private List<String> respeltIn(String bank, String account, List<String> ids) {
    var payee = Optional.of(new Spelling.Payee(bank, account));
    List<Spelling> rows = ids.stream().map(id -> new Spelling(id, "w", false, payee)).toList();
    return rig.clock.await(rig.node(1).core.payouts().respeltAmong(rows));
  }

  private List<String> respelt(List<String> ids, String worker, boolean keep) {
    List<Spelling> rows = ids.stream().map(id -> new Spelling(id, worker, keep)).toList();
    return rig.clock.await(rig.node(1).core.payouts().respeltAmong(rows));
  }
}
