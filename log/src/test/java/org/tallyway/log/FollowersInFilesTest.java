package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tallyway.log.RefRig.decision;
import static org.tallyway.log.RefRig.successor;

import org.junit.jupiter.api.Test;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;

/** A payment in a bank's file that nobody has fetched has not left, so its source still counts. */
class FollowersInFilesTest {
  private static final Decision WAGE = decision("wage", Kind.PAY, 100, null);

  private final RefRig log = new RefRig(1, 1);

  @Test
  void aReplacementIsRecalledOnceItsFirstIsPaidAfterAll() {
    replaceTheWage();
    log.undo("wage");

    assertThat(log.listed()).isEmpty();
    assertThat(log.outcome("again")).isEqualTo("cancelled");
  }

  @Test
  void aRecallThatFailsHoldsUpNoListingAndIsRepeated() {
    replaceTheWage();
    log.rig.gateway.takesNoParking = true;
    log.undo("wage");
    assertThat(log.listed()).containsExactly("wage paid_and_replaced");

    log.rig.gateway.takesNoParking = false;
    assertThat(log.listed()).isEmpty();
    assertThat(log.outcome("again")).isEqualTo("cancelled");
  }

  @Test
  void aPaymentIsRecalledOnlyOnceItNoLongerFitsItsHold() {
    log.pay("hold", Kind.HOLD, 100, null);
    putInFile(decision("out", Kind.PAY, 60, "hold"));
    log.giveBack("hold", 40);
    assertThat(log.listed()).isEmpty();
    assertThat(log.outcome("out")).isEqualTo("at_bank");

    log.giveBack("hold");
    assertThat(log.listed()).isEmpty();
    assertThat(log.outcome("out")).isEqualTo("cancelled");
  }

  @Test
  void aReleaseIsRecalledOnceAnEarlierOneIsPaidAfterAll() {
    log.pay("hold", Kind.HOLD, 60, null);
    log.pay("first", Kind.RELEASE, 60, "hold");
    log.giveBack("first");
    log.rig.run(3);
    putInFile(decision("again", Kind.RELEASE, 60, "hold"));

    log.undo("first");

    assertThat(log.listed()).isEmpty();
    assertThat(log.outcome("again")).isEqualTo("cancelled");
  }

  @Test
  void aReplacementThatIsClaimedJustAfterTheReviewIsRecalled() {
    log.pay(WAGE);
    log.giveBack("wage");
    log.rig.run(3);
    log.turnedAway.add("again");
    log.pay(successor("again", WAGE));
    log.undo("wage");
    assertThat(log.listed()).contains("wage paid_and_replaced");
    assertThat(log.outcome("again")).isEqualTo("not_sent");

    claimForAFile("again");

    assertThat(log.outcome("again")).isEqualTo("cancelled");
  }

  /** Expected to fail: the log gets no news of a late acceptance, which only reads as unknown. */
  @Test
  void aReplacementIsRecalledOnceItsFirstIsAcceptedAfterAll() {
    log.end(WAGE, PaymentOutcome.REJECTED);
    putInFile(successor("again", WAGE));
    log.rig.gateway.reports.put(log.keyOf("wage"), PaymentReport.UNKNOWN);
    log.rig.run(30);
    String outcome = log.outcome("again");

    assertThatThrownBy(() -> assertThat(outcome).isNotEqualTo("at_bank"))
        .isInstanceOf(AssertionError.class);
  }

  private void replaceTheWage() {
    log.pay(WAGE);
    log.giveBack("wage");
    log.rig.run(3);
    putInFile(successor("again", WAGE));
  }

  private void putInFile(Decision payment) {
    log.turnedAway.add(payment.id());
    log.pay(payment);
    claimForAFile(payment.id());
    assertThat(log.outcome(payment.id())).isEqualTo("at_bank");
  }

  private void claimForAFile(String id) {
    long key = log.keyOf(id);
    log.rig.gateway.reports.put(key, PaymentReport.of(PaymentOutcome.AT_BANK));
    log.rig.gateway.inUnfetchedFile.add(key);
    log.rig.run(8);
  }
}
