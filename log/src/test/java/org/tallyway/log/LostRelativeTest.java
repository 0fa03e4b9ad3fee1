package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.log.RefRig.decision;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.decision.Kind;

/** Decisions that are linked to one whose entry was given up. */
class LostRelativeTest {
  private static final Decision WAGE = decision("wage", Kind.PAY, 100, null);
  private static final Decision BACK = decision("back", Kind.CLAWBACK, 30, "wage");

  private final RefRig log = new RefRig(1, 1);

  @Test
  void aClawBackIsListedThoughAnotherOfItsPaymentIsLost() {
    payAndLoseTheFirst(decision("lost", Kind.CLAWBACK, 30, "wage"), WAGE, BACK);

    log.giveBack("wage");

    assertThat(log.listed()).containsExactly(" entry_lost", "back ref_returned");
  }

  @Test
  void aLostHoldCountsInFullAndKeepsNoOtherWaiting() {
    payAndLoseTheFirst(decision("lost", Kind.HOLD, 60, "wage"), WAGE);

    assertThat(log.pay("large", Kind.HOLD, 41, "wage")).isEqualTo("over_ref");
    assertThat(log.pay("small", Kind.HOLD, 40, "wage")).isEqualTo("paid");
  }

  @Test
  void aLostReleaseWhoseReturnIsUndoneLetsNoOtherTakeItsPart() {
    pay(decision("lost", Kind.RELEASE, 60, "hold"), decision("hold", Kind.HOLD, 60, null));
    log.giveBack("lost");
    log.rig.run(3);
    log.pay("small", Kind.RELEASE, 1, "hold");
    log.rig.run(5);
    loseTheFirst("lost");
    log.undo("lost");
    log.rig.run(5);

    log.pay("again", Kind.RELEASE, 59, "hold");
    log.rig.run(8);

    assertThat(log.executed).contains("small").doesNotContain("again");
  }

  @Test
  void aListingOutlastsTheLossOfThePaymentThatCameBack() {
    pay(WAGE, BACK);
    log.giveBack("wage");
    assertThat(log.listed()).containsExactly("back ref_returned");

    loseTheFirst("wage");
    log.rig.replaceLeader(0);
    log.rig.node(0).lead();

    assertThat(log.listed()).containsExactly("back ref_returned");
  }

  @Test
  void theClawBackOfALostPaymentIsListedOnceThatComesBack() {
    payAndLoseTheFirst(WAGE, BACK);

    log.giveBack("wage");

    assertThat(log.listed()).containsExactly(" entry_lost", "back ref_returned");
    log.resume("wage", "back");
    assertThat(log.listed()).isEmpty();
    assertThat(log.outcome("wage")).isEqualTo("returned");
  }

  @Test
  void aClawBackThatStillFitsInALostPaymentIsListedOnlyOnceItDoesNot() {
    payAndLoseTheFirst(WAGE, BACK);

    log.giveBack("wage", 70);
    assertThat(log.listed()).containsExactly(" entry_lost");
    log.resume("wage");
    assertThat(log.listed()).isEmpty();

    log.giveBack("wage", 71);
    assertThat(log.listed()).containsExactly(" entry_lost", "back ref_returned");
  }

  @Test
  void aLostClawBackIsListedOnceItsPaymentComesBack() {
    payAndLoseTheFirst(BACK, WAGE);

    log.giveBack("wage");

    assertThat(log.listed()).containsExactly(" entry_lost");
    assertThat(log.engine().lookUp("back").needsPerson()).isTrue();
    log.resume("back");
    log.rig.replaceLeader(0);
    assertThat(log.listed()).isEmpty();
  }

  @Test
  void anOlderReleasesHoldIsReleasedOnAPersonsWordThoughAnEntryOfItsAccountIsLost() {
    Decision hold = decision("hold", Kind.HOLD, 60, null);
    List.of(WAGE, hold).forEach(new Caller(log.rig)::issueUnreserved);
    pay(WAGE, hold, Rig.decision("new", 2, 100));
    loseTheFirst("wage");

    assertIsPaidOnlyOnceResumed(decision("freed", Kind.RELEASE, 60, "hold"));
    assertThat(log.pay("more", Kind.RELEASE, 1, "hold")).isEqualTo("over_ref");
  }

  @Test
  void whatWasReleasedOfALostHoldCanBeHeldAgain() {
    payAndLoseTheFirst(
        decision("lost", Kind.HOLD, 100, "wage"),
        WAGE,
        decision("freed", Kind.RELEASE, 100, "lost"));

    assertThat(log.pay("again", Kind.HOLD, 60, "wage")).isEqualTo("paid");
  }

  @Test
  void soCanWhatAPersonLetsBeReleasedAfterTheLoss() {
    payAndLoseTheFirst(decision("lost", Kind.HOLD, 100, "wage"), WAGE);

    assertIsPaidOnlyOnceResumed(decision("freed", Kind.RELEASE, 60, "lost"));

    assertThat(log.pay("large", Kind.HOLD, 61, "wage")).isEqualTo("over_ref");
    assertThat(log.pay("again", Kind.HOLD, 60, "wage")).isEqualTo("paid");
  }

  @Test
  void aHoldThatFitsOnlyIfALostEntryWasAReleaseGoesToAPerson() {
    payAndLoseTheFirst(
        decision("lost", Kind.RELEASE, 100, "hold"),
        decision("hold", Kind.HOLD, 100, "wage"),
        WAGE);

    assertIsPaidOnlyOnceResumed(decision("again", Kind.HOLD, 60, "wage"));
  }

  @Test
  void aClawBackOfALostPaymentThatCameBackIsRefused() {
    payAndLoseTheFirst(WAGE);
    log.giveBack("wage");
    log.rig.run(3);

    assertThat(log.pay(BACK)).isEqualTo("invalid");
  }

  @Test
  void aLostPaymentThatWasPaidIsNotReissued() {
    payAndLoseTheFirst(WAGE);

    assertThat(log.pay(reissue("again"))).isEqualTo("not_replaceable");
  }

  @Test
  void aLostPaymentThatCameBackIsReissuedOnceThoughAPersonResumesTwo() {
    payAndLoseTheFirst(WAGE);
    log.giveBack("wage");
    log.rig.run(3);
    List<String> ids = List.of("again", "twice");
    ids.forEach(id -> log.pay(reissue(id)));

    for (int round = 0; round < 2; round++) {
      log.rig.run(2.0 * PayoutRules.USUAL_FIRST_TRY.toSeconds());
      log.rig.clock.await(log.engine().lookUps().resume(ids));
      log.rig.run(5);
    }

    assertThat(log.executed).filteredOn(ids::contains).containsExactly("again");
    assertThat(log.pay(reissue("later"))).isEqualTo("already_replaced");
  }

  @Test
  void aPaymentThatWasReissuedBeforeItWasLostIsNotReissuedAgain() {
    pay(WAGE);
    log.giveBack("wage");
    log.rig.run(3);
    assertThat(log.pay(reissue("again"))).isEqualTo("paid");
    loseTheFirst("wage");

    assertThat(log.pay(reissue("twice"))).isEqualTo("already_replaced");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostHoldIsReleasedOnceThoughAPersonResumesTwoReleases(boolean together) {
    payAndLoseTheFirst(decision("lost", Kind.HOLD, 100, "wage"), WAGE);
    List<String> ids = List.of("freed", "twice");
    ids.forEach(id -> log.pay(id, Kind.RELEASE, 100, "lost"));
    for (String id : ids) {
      log.rig.run(2.0 * PayoutRules.USUAL_FIRST_TRY.toSeconds());
      log.rig.clock.await(log.engine().lookUps().resume(together ? ids : List.of(id)));
      log.rig.run(5);
    }
    assertThat(ids).map(log::outcome).containsExactlyInAnyOrder("paid", "cancelled");
  }

  @Test
  void theReservationsOfALostHoldStillSayWhatIsLeftOfIt() {
    payAndLoseTheFirst(
        decision("lost", Kind.HOLD, 100, "wage"),
        WAGE,
        decision("first", Kind.RELEASE, 30, "lost"));
    assertIsPaidOnlyOnceResumed(decision("second", Kind.RELEASE, 50, "lost"));
    log.pay("over", Kind.RELEASE, 21, "lost");
    log.rig.run(2.0 * PayoutRules.USUAL_FIRST_TRY.toSeconds());
    log.resume("over");
    log.rig.run(5);
    assertThat(log.outcome("over")).isEqualTo("cancelled");

    log.giveBack("second");
    log.rig.run(5);
    assertIsPaidOnlyOnceResumed(decision("rest", Kind.RELEASE, 70, "lost"));
  }

  private static Decision reissue(String id) {
    return new Decision(
        id,
        WAGE.worker(),
        WAGE.kind(),
        WAGE.amountMinor(),
        WAGE.currency(),
        WAGE.bank(),
        WAGE.account(),
        null,
        null,
        null,
        new Details(WAGE.id(), null, null, null));
  }

  private void assertIsPaidOnlyOnceResumed(Decision decision) {
    assertThat(log.pay(decision)).isEqualTo("not_sent");
    log.rig.run(2.0 * PayoutRules.USUAL_FIRST_TRY.toSeconds());
    assertThat(log.listed()).containsExactly(decision.id() + " entry_lost");
    assertThat(log.executed).doesNotContain(decision.id());

    log.resume(decision.id());
    log.rig.run(5);

    assertThat(log.outcome(decision.id())).isEqualTo("paid");
  }

  private void payAndLoseTheFirst(Decision... rows) {
    pay(rows);
    loseTheFirst(rows[0].id());
  }

  private void pay(Decision... rows) {
    log.engine().send(List.of(rows));
    log.rig.run(8);
    assertThat(List.of(rows)).map(row -> log.outcome(row.id())).containsOnly("paid");
  }

  private void loseTheFirst(String id) {
    Rig rig = log.rig;
    for (RigNode node : rig.nodes) {
      node.persist();
      node.objectTileBytes = 1;
    }
    rig.nodes.forEach(RigNode::crash);
    rig.node(0).group.allowFlaws();
    rig.nodes.forEach(RigNode::restart);
    rig.nodes.forEach(node -> node.files.open("entries-0000000000000000.seg").damage(40));
    rig.watch.lacksEntries = true;
    rig.node(0).lead();
    rig.run(3);
    RigWriteOff.of(rig);
    assertThat(log.engine().lookUp(id).receipt()).isEmpty();
  }
}
