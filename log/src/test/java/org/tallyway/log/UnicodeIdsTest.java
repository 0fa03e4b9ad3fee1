package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.DecisionResult.Refusal;
import org.tallyway.client.log.DecisionResult.Refused;
import org.tallyway.client.payout.Payout;
import org.tallyway.protocol.decision.Decision;

/** On three lanes, so that the forms of most ids are in different ones. */
class UnicodeIdsTest {
  private static final int IDS = 8;

  private final Rig rig = new Rig(1, 3);
  private final Caller caller = new Caller(rig);

  @Test
  void anIdInTwoFormsIsPaidOnceWhicheverComesFirst() {
    for (int i = 0; i < IDS; i++) {
      caller.payOut(rig.node(i), i % 2 == 0 ? composed(i) : decomposed(i));
      caller.payOut(rig.node(0), i % 2 == 0 ? decomposed(i) : composed(i));
      assertThat(caller.find(rig.node(i), decomposed(i).id()).values())
          .singleElement()
          .matches(payout -> payout.id().startsWith("Zo\u00EB"));
    }
    assertThat(rig.gateway.paidSlots).hasSize(IDS);
  }

  @Test
  void aNewIdThatIsNotComposedIsRefusedAndAPaidOneIsNeverCalledInvalid() {
    var fresh = (Refused) rig.decide(decomposed(0));
    assertThat(fresh.reason()).isEqualTo(Refusal.INVALID);
    assertThat(fresh.detail()).contains("NFC");

    assertThat(rig.decide(composed(0))).isInstanceOf(Issued.class);
    assertThat(((Refused) rig.decide(decomposed(0))).reason()).isEqualTo(Refusal.ID_CONFLICT);
  }

  @Test
  void anOldDecomposedIdKeepsItsReceiptAndItsComposedFormGetsNone() {
    for (int i = 0; i < IDS; i++) {
      caller.issueUnchecked(decomposed(i));
      assertThat(((Refused) rig.decide(composed(i))).reason()).isEqualTo(Refusal.ID_CONFLICT);
      assertThat(rig.decide(decomposed(i))).isInstanceOf(Issued.class);
      assertThat(caller.find(rig.node(i), composed(i).id()).values())
          .extracting(Payout::id)
          .containsExactly(decomposed(i).id());
    }
    rig.assertSealsMatchReceipts();
  }

  @Test
  void anIdThatWasIssuedInBothFormsKeepsBothReceipts() {
    for (Decision old : List.of(composed(0), decomposed(0))) {
      caller.issueUnchecked(old);
    }
    for (Decision old : List.of(composed(0), decomposed(0))) {
      assertThat(rig.decide(old)).isInstanceOf(Issued.class);
      assertThat(caller.find(rig.node(1), old.id()).values())
          .extracting(Payout::id)
          .containsExactly(old.id());
    }
  }

  @Test
  void cancellingOneFormCancelsOrBarsTheOther() {
    assertThat(rig.decide(composed(0))).isInstanceOf(Issued.class);
    assertThat(caller.cancel(rig.node(1), decomposed(0).id()))
        .isInstanceOf(PaymentResult.Cancelled.class);

    assertThat(caller.cancel(rig.node(1), decomposed(1).id()))
        .isInstanceOf(PaymentResult.Barred.class);
    assertThat(((Refused) rig.decide(composed(1))).detail()).contains("barred");
  }

  @Test
  void anIdWaitsWhileItsOtherFormCannotBeLookedUpAndAnAsciiIdAsksNoOtherLane() {
    IntStream.range(0, IDS).forEach(i -> caller.issueUnchecked(decomposed(i)));
    rig.nodes.subList(Rig.REPLICAS, rig.nodes.size()).forEach(RigNode::crash);

    List<DecisionResult> accented =
        caller.decide(rig.node(0), IntStream.range(0, IDS).mapToObj(this::composed).toList());
    assertThat(accented).noneMatch(Issued.class::isInstance);
    assertThat(
            caller.decide(
                rig.node(0), IntStream.range(0, 20).mapToObj(i -> Rig.decision("a" + i)).toList()))
        .anyMatch(Issued.class::isInstance);
  }

  private Decision composed(int number) {
    return Rig.decision("Zo\u00EB-" + number);
  }

  private Decision decomposed(int number) {
    return Rig.decision("Zoe\u0308-" + number);
  }
}
