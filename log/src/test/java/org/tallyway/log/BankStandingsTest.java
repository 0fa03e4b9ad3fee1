package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.log.Rig.decision;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.DecisionResult.Refused;
import org.tallyway.client.log.DecisionResult.Retry;
import org.tallyway.log.state.BankStanding;
import org.tallyway.log.state.Banks;

class BankStandingsTest {
  private final Rig rig = new Rig(1, 1);

  @Test
  void aRetiredBankRepeatsOldReceiptsAndRefusesNewIdsUntilItIsAddedAgain() {
    DecisionResult before = rig.decide(decision("before"));
    assertThat(before).isInstanceOf(Issued.class);

    stand(BankStanding.RETIRED);
    assertThat(ask("before")).isEqualTo(before);
    assertThat(((Refused) ask("after")).detail()).contains("retired");

    rig.node(2)
        .operator
        .updateBanks(
            new Banks(Map.of(Rig.BANK, rig.bankKey), Map.of(), Map.of(Rig.BANK, 1), false));
    rig.run(1);
    assertThat(rig.decide(decision("reopened"))).isInstanceOf(Issued.class);
    rig.assertSealsMatchReceipts();
  }

  @Test
  void aBankWhoseKeyOrAmendmentIsAwaitedRefusesNothing() {
    stand(BankStanding.AWAITED);
    assertThat(ask("a")).isInstanceOf(Retry.class);
    rig.nodes.forEach(
        node ->
            node.operator.updateBanks(new Banks(Map.of(), Map.of(Rig.BANK, BankStanding.AWAITED))));
    assertThat(ask("a")).isInstanceOf(Retry.class);

    stand(BankStanding.OPEN);
    assertThat(rig.decide(decision("a"))).isInstanceOf(Issued.class);
  }

  private void stand(BankStanding standing) {
    rig.nodes.forEach(
        node ->
            node.operator.updateBanks(
                new Banks(Map.of(Rig.BANK, rig.bankKey), Map.of(Rig.BANK, standing))));
  }

  private DecisionResult ask(String id) {
    return rig.clock.await(rig.send(rig.node(1), List.of(decision(id)))).getFirst();
  }
}
