package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.log.book.Origin;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.http.SameRelease;

/** An account that was paid under an earlier form still gets its link. */
class KnownAccountsTest {
  @Test
  void justTheAccountsWithAnEntryInAnyLaneAreFound() {
    var rig = new Rig(1, 2);
    new RigEngine(rig, rig.node(0))
        .send(
            new Origin("engine", ""),
            IntStream.range(0, 20)
                .mapToObj(
                    i ->
                        new Decision(
                            "pay-" + i,
                            "w",
                            Kind.PAY,
                            100,
                            "EUR",
                            Rig.BANK,
                            "A" + 30 * i,
                            null,
                            null,
                            null))
                .toList());
    rig.run(5);
    List<Hash> tags =
        IntStream.range(0, 600).mapToObj(i -> rig.bankKey.passbook("A" + i).tag()).toList();

    assertThat(rig.clock.await(rig.node(1).core.payouts().accounts().among(tags)))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.range(0, 20).mapToObj(i -> tags.get(30 * i)).toList());
  }

  @Test
  void noLeaderIsAskedBeforeTheUpgradeIsFinished() {
    var rig = new Rig(1, 1);
    List<Hash> tags = List.of(rig.bankKey.passbook("A1").tag());
    SameRelease.usePrevious();
    try {
      assertThat(rig.node(1).core.payouts().accounts().among(tags)).isCompletedWithValue(Set.of());
    } finally {
      SameRelease.useNewest();
    }
  }
}
