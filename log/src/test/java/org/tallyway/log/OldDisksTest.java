package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.window.Windows;
import org.tallyway.replication.Replica.Absence;
import org.tallyway.replication.model.Progress;

/** A lane starts without one voter, and the ledger may have a payment that its disks lack. */
class OldDisksTest {
  private final Rig rig = new Rig(1, 1);

  OldDisksTest() {
    new RigEngine(rig, rig.node(0)).pay(Rig.decision("paid"));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 700_000, Windows.SIZE + 3})
  void theElectionWaitsForTheAbsentReplicaIfAPaymentLiesBeyondTheLog(long beyond) {
    long slot = nextSlot() + beyond;
    rig.gateway.paidSlots.add(slot);
    restart(Absence.AWAITED, false);
    rig.run(1);
    rig.gateway.ledgerDown = true;
    rig.run(40);
    assertThat(hold()).hasValueSatisfying(why -> assertThat(why).contains("slot " + slot));
  }

  @Test
  void theElectionWaitsForNothingMoreOnceTheLedgerHasNoSuchPayment() {
    rig.gateway.ledgerDown = true;
    restart(Absence.AWAITED, false);
    rig.run(5);
    assertThat(hold()).isPresent();
    rig.gateway.ledgerDown = false;
    rig.run(1);
    assertThat(hold()).isEmpty();
  }

  @Test
  void aSilentLedgerHoldsTheElectionOnlyUntilASealPresses() {
    rig.gateway.ledgerDown = true;
    restart(Absence.AWAITED, false);
    rig.run(14);
    assertThat(hold()).isEmpty();
  }

  @Test
  void aLaneThatLacksNothingIssuesAtOnce() {
    restart(Absence.PASSED_OVER, true);
    rig.run(1.5);
    assertThat(issues()).isTrue();
    rig.run(3);
    rig.nodes.forEach(node -> assertThat(node.core.concerns()).isEmpty());
  }

  @Test
  void aLaneThatHasForgottenAPaymentNeitherIssuesNorSeals() {
    long slot = nextSlot();
    rig.gateway.paidSlots.add(slot);
    restart(Absence.PASSED_OVER, true);
    rig.run(20);
    assertThat(issues()).isFalse();
    assertThat(sealed()).isLessThanOrEqualTo(Windows.windowOf(slot));
    assertThat(rig.node(0).core.lane().isWhole()).isFalse();
    assertThat(rig.node(0).core.concerns()).anyMatch(its -> its.contains("slot " + slot));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSilentLedgerHoldsBackTheIssuingAndNotTheSeal(boolean forgotten) {
    long slot = nextSlot();
    if (forgotten) {
      rig.gateway.paidSlots.add(slot);
    }
    rig.gateway.ledgerDown = true;
    restart(Absence.PASSED_OVER, true);
    rig.run(5);
    assertThat(sealed()).isLessThanOrEqualTo(Windows.windowOf(slot));
    rig.run(17);
    assertThat(sealed()).isEqualTo(rig.board.lanes.getFirst().reserved.size());
    assertThat(issues()).isFalse();

    // A leader that has started since knows of no absence.
    rig.node(0).group.setAbsence(Absence.NONE);
    rig.node(0).crash();
    rig.node(0).restart();
    rig.node(0).lead();
    rig.run(5);
    assertThat(issues()).isFalse();

    rig.gateway.ledgerDown = false;
    rig.run(3);
    assertThat(issues()).isEqualTo(!forgotten);
  }

  /** The follower's first review comes after the seal, so its own next slot is too high. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFollowerThatSleptThroughTheSealKeepsTheDoubt(boolean forgotten) {
    sealWithoutTheLedger(forgotten);
    rig.node(1).crash();
    rig.node(1).restart();
    rig.gateway.ledgerDown = false;
    rig.run(3);
    rig.node(1).lead();
    rig.run(5);
    assertThat(issues()).isEqualTo(!forgotten);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theDoubtOutlastsEveryProcess(boolean forgotten) {
    sealWithoutTheLedger(forgotten);
    rig.nodes.forEach(RigNode::persist);
    restart(Absence.NONE, true);
    rig.run(20);
    assertThat(issues()).isFalse();
    assertThat(rig.node(0).core.concerns()).anyMatch(its -> its.contains("until the ledger says"));
    rig.gateway.ledgerDown = false;
    rig.run(3);
    assertThat(issues()).isEqualTo(!forgotten);
    rig.nodes.forEach(node -> assertThat(node.core.lane().isWhole()).isEqualTo(!forgotten));
  }

  @Test
  void aLogWithoutTheGatewaysTokenWaitsForIt() {
    rig.gateway.paidSlots.add(nextSlot());
    rig.gateway.isUnknown = true;
    restart(Absence.PASSED_OVER, true);
    rig.run(22);
    assertThat(sealed()).isEqualTo(rig.board.lanes.getFirst().reserved.size());
    assertThat(issues()).isFalse();
    assertThat(rig.node(0).core.concerns()).anyMatch(its -> its.contains("keys/gateway.token"));
  }

  @Test
  void onlyAPersonLetsALaneGoOnThatHasForgottenAPayment() {
    long slot = nextSlot();
    sealWithoutTheLedger(true);
    rig.gateway.ledgerDown = false;
    rig.run(3);
    assertThat(recover(1, true).detail()).contains("Ask its leader, log-0-0");
    assertThat(recover(0, false).detail()).contains("has forgotten slot " + slot);
    rig.run(3);
    assertThat(issues()).isFalse();

    assertThat(recover(0, true).stage()).isEqualTo(Progress.Stage.WAITING);
    rig.run(3);
    assertThat(recover(0, true).stage()).isEqualTo(Progress.Stage.DONE);
    assertThat(issues()).isTrue();
    rig.node(1).lead();
    rig.run(3);
    assertThat(issues()).isTrue();
    rig.nodes.forEach(node -> assertThat(node.core.concerns()).isEmpty());
  }

  @Test
  void aQuestionThatHangsHoldsAPressingSealForNoLongerThanOneThatFails() {
    long window = Windows.windowOf(nextSlot());
    rig.gateway.takesNoLists = true;
    rig.node(0).leaveLaneWithoutLeader();
    rig.run(14);
    assertThat(sealed()).isLessThanOrEqualTo(window);
    restart(Absence.PASSED_OVER, true);
    rig.run(1.8);
    assertThat(sealed()).isGreaterThan(window);
  }

  private void sealWithoutTheLedger(boolean forgotten) {
    if (forgotten) {
      rig.gateway.paidSlots.add(nextSlot());
    }
    rig.gateway.ledgerDown = true;
    restart(Absence.PASSED_OVER, true);
    rig.run(22);
    assertThat(sealed()).isEqualTo(rig.board.lanes.getFirst().reserved.size());
  }

  private Progress recover(int node, boolean force) {
    return rig.node(node).group.recover(rig.node(node).name, force).orElseThrow();
  }

  @Test
  void aLaneWithAllOfItsReplicasNeedsNoLedger() {
    rig.gateway.ledgerDown = true;
    restart(Absence.NONE, true);
    rig.run(1.5);
    assertThat(issues()).isTrue();
  }

  private void restart(Absence absence, boolean elects) {
    rig.nodes.forEach(RigNode::crash);
    rig.node(0).leaveLaneWithoutLeader();
    rig.node(0).group.setAbsence(absence);
    rig.nodes.forEach(RigNode::restart);
    if (elects) {
      rig.node(0).lead();
    }
  }

  private long nextSlot() {
    return rig.node(0).core.lane().machine().orElseThrow().nextSlot();
  }

  private long sealed() {
    return rig.board.lanes.getFirst().sealed.size();
  }

  private Optional<String> hold() {
    return rig.node(0).group.hold(rig.node(0).name);
  }

  private boolean issues() {
    return rig.decide(Rig.decision("at " + rig.clock.nanoTime())) instanceof DecisionResult.Issued;
  }
}
