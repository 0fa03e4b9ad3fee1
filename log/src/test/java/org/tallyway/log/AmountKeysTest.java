package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallyway.log.book.Origin;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.decision.BankKey;

/** Limits and batches hold on replicas that lack some of the operator's secrets. */
class AmountKeysTest {
  private final Rig rig = new Rig(1, 1);
  private final Map<String, BankKey> banks = Map.of(Rig.BANK, rig.bankKey);

  AmountKeysTest() {
    engine(0).setLimits(LimitsTest.limits("EUR", -1, 250));
    assertThat(isPaid(0, "first")).isTrue();
    engine(0).send(new Origin("engine", "week"), List.of(Rig.decision("in a batch", 2, 7)));
  }

  @Test
  void theLaneGoesOnOnceItsFirstSigningKeyIsDestroyedEverywhere() {
    rotate();
    rig.nodes.forEach(node -> restartWith(node, List.of(rig.signingKeys.getLast()), banks));

    lead(0);
    assertThat(isPaid(0, "second")).isTrue();
    assertKnowsTheSums(0);
  }

  @Test
  void aReplicaWithNoSigningKeyAppliesAndSealsAlike() {
    assertFollowsAlikeWith(List.of(), banks);
  }

  @Test
  void aReplicaWithOnlyTheNewestSigningKeyAppliesAndSealsAlike() {
    rotate();
    assertFollowsAlikeWith(List.of(rig.signingKeys.getLast()), Map.of());
  }

  private void assertFollowsAlikeWith(List<SigningKey> signing, Map<String, BankKey> bankKeys) {
    restartWith(rig.node(1), signing, bankKeys);
    assertThat(isPaid(0, "second")).isTrue();
    rig.run(30);

    rig.node(1).operator.update(rig.signingKeys, banks);
    lead(1);
    assertKnowsTheSums(1);
  }

  private void assertKnowsTheSums(int node) {
    assertThat(engine(node).pay(Rig.decision("third"))).matches(RigEngine::isWithheld);
    assertThat(engine(node).show("week").sums().totals()).isEqualTo(Map.of("EUR", 7L));
    // The board fails the test if a seal is late, or differs from another replica's.
    rig.run(60);
    assertThat(
            rig.nodes.stream()
                .map(each -> each.core.lane().machine().orElseThrow())
                .map(machine -> List.of(machine.nextSlot(), machine.clearing().save()))
                .distinct())
        .hasSize(1);
  }

  private void rotate() {
    rig.rotateKey();
    rig.run(60);
  }

  private void restartWith(RigNode node, List<SigningKey> signing, Map<String, BankKey> bankKeys) {
    node.persist();
    node.crash();
    node.operator = new Operator(rig.board.genesis, signing, banks);
    node.operator.updateBanks(bankKeys);
    node.restart();
  }

  private void lead(int node) {
    rig.node(node).lead();
    rig.run(5);
  }

  private boolean isPaid(int node, String id) {
    return engine(node).pay(Rig.decision(id)).isExecuted();
  }

  private RigEngine engine(int node) {
    return new RigEngine(rig, rig.node(node));
  }
}
