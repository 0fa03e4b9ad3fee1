package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.log.book.Change;
import org.tallyway.log.book.Note;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Details;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.json.Codes;

/** Nothing is released, taken or reissued twice over. */
class ReservationsTest {
  static final Decision HOLD = decision("hold", Kind.HOLD, 60, null);
  private static final Decision WAGE = decision("wage", Kind.PAY, 100, null);

  private Rig rig = new Rig(1, 1);

  @Test
  void releasesClawBacksAndPaymentsTogetherEndAHoldAndNoMore() {
    rig = new Rig(1, 3);
    pay(HOLD);

    assertThat(pay(release("huge", 6000))).isEqualTo("over_ref");
    assertThat(pay(release("a", 25))).isEqualTo("paid");
    assertThat(pay(decision("b", Kind.CLAWBACK, 20, "hold"))).isEqualTo("paid");
    assertThat(pay(decision("c", Kind.PAY, 16, "hold"))).isEqualTo("over_ref");
    assertThat(pay(decision("d", Kind.PAY, 15, "hold"))).isEqualTo("paid");
    assertThat(pay(release("e", 1))).isEqualTo("over_ref");
    assertThat(pay(release("a", 25))).as("a repeat").isEqualTo("paid");
  }

  @Test
  void aPaymentInAnotherCurrencyTakesTheWholeHold() {
    pay(HOLD);

    assertThat(
            pay(new Decision("a", "w", Kind.PAY, 9000, "JPY", Rig.BANK, "A2", null, null, "hold")))
        .isEqualTo("paid");
    assertThat(pay(release("b", 1))).isEqualTo("over_ref");
  }

  @Test
  void ofRivalsInOneListTheFirstWinsAndTheOthersAreRefusedAtOnce() {
    pay(HOLD);

    assertThat(
            new Caller(rig)
                .decide(rig.node(1), List.of(release("a", 40), release("b", 40), release("c", 20))))
        .map(ReservationsTest::word)
        .containsExactly("issued", "over_ref", "issued");
  }

  @ParameterizedTest
  @EnumSource
  void aPartIsFreedOnlyOnceItsReceiptCanNeverBePaid(PaymentOutcome outcome) {
    pay(HOLD);
    rig.gateway.reports.put(slotOf(release("first", 60)), PaymentReport.of(outcome));

    assertThat(word(rig.decide(release("second", 60))))
        .isEqualTo(
            switch (outcome) {
              case CANCELLED, REJECTED, RETURNED -> "issued";
              case UNKNOWN -> "awaiting_ref";
              case NOT_SENT, AT_BANK, IN_DOUBT, PAID, RECORDED -> "over_ref";
            });
  }

  @Test
  void aPartWhoseIdWasNeverLoggedIsFreedByBarringThatId() {
    pay(HOLD);
    rig.pause();
    assertThat(rig.decide(release("lost", 60))).isInstanceOf(DecisionResult.Retry.class);
    rig.order(rig.node(0), Control.Order.RESUME);
    assertThat(pay(release("next", 60))).isEqualTo("awaiting_ref");
    rig.run(6);

    assertThat(pay(release("next", 60))).isEqualTo("paid");
    assertThat(rig.decide(release("lost", 60))).isInstanceOf(DecisionResult.Refused.class);
  }

  @Test
  void aConflictingCopyOfAnIdKeepsNoMoreThanTheLoggedOneTakes() {
    pay(HOLD);
    pay(release("a", 10));

    assertThat(pay(release("a", 60))).isEqualTo("id_conflict");
    assertThat(pay(release("a", 1))).isEqualTo("id_conflict");
    assertThat(pay(release("b", 51))).isEqualTo("over_ref");
    assertThat(pay(release("c", 50))).isEqualTo("paid");
  }

  @Test
  void moneyThatCameBackCannotBeClawedBack() {
    long slot = engine().pay(WAGE).issued().slot();
    pay(decision("a", Kind.CLAWBACK, 30, "wage"));
    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.PAID, 50, ""));

    assertThat(pay(decision("b", Kind.CLAWBACK, 21, "wage"))).isEqualTo("over_ref");
    assertThat(pay(decision("c", Kind.CLAWBACK, 20, "wage"))).isEqualTo("paid");
    assertThat(listed()).isEmpty();

    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED));
    assertThat(listed()).containsExactly("a ref_returned", "c ref_returned");
  }

  @Test
  void anOlderReleasesClawBackGoesToAPersonWhenItsPaymentComesBack() {
    long slot = clawBackUnderAnOlderRelease();

    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED));

    assertThat(listed()).containsExactly("old ref_returned");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aClawBackWhosePaymentCameBackUnderAnOlderReleaseGoesToAPersonOnce(boolean whole) {
    long slot = clawBackUnderAnOlderRelease();
    long clawBack = engine().lookUp("old").slot();
    // That release left no mark for a review, so this one is held up and then taken away.
    rig.gateway.reports.put(clawBack, PaymentReport.UNKNOWN);
    rig.gateway.recordReturn(
        slot,
        whole
            ? PaymentReport.of(PaymentOutcome.RETURNED)
            : PaymentReport.of(PaymentOutcome.PAID, WAGE.amountMinor() - 1, ""));
    rig.run(5);
    var wage = engine().lookUp("wage");
    var unmark = new Command.EndReviews(List.of(new Change(slot, wage.outcome(), wage.remarks())));
    rig.clock.await(rig.node(0).core.lane().replica().submit(unmark.toBytes()));
    rig.run(30);
    rig.gateway.reports.remove(clawBack);
    assertThat(listed()).isEmpty();

    rig.node(1).lead();
    assertThat(listed()).containsExactly("old ref_returned");

    rig.clock.await(engine().lookUps().resume(List.of("old")));
    rig.node(0).lead();
    assertThat(listed()).isEmpty();
  }

  /** Gives the slot of the wage. */
  private long clawBackUnderAnOlderRelease() {
    Decision clawBack = decision("old", Kind.CLAWBACK, 30, "wage");
    List.of(WAGE, clawBack).forEach(new Caller(rig)::issueUnreserved);
    long slot = engine().lookUp("wage").slot();
    List<Long> both = List.of(slot, engine().lookUp("old").slot());
    rig.gateway.paidSlots.addAll(both);
    List<Note> paid =
        both.stream().map(at -> new Note(at, PaymentOutcome.PAID, Note.Next.NO_CHANGE)).toList();
    rig.clock.await(
        rig.node(0).core.lane().replica().submit(new Command.TakeNotes(0, paid).toBytes()));
    pay(Rig.decision("new"));
    assertThat(listed()).isEmpty();
    return slot;
  }

  @Test
  void whatAnOlderReleaseTookInAnyLaneCounts() {
    rig = new Rig(1, 3);
    List<Decision> old = new ArrayList<>(List.of(HOLD));
    IntStream.range(0, 300).forEach(i -> old.add(Rig.decision("other-" + i)));
    IntStream.range(0, 5)
        .forEach(i -> old.add(decision("old-" + i, i < 2 ? Kind.PAY : Kind.CLAWBACK, 10, "hold")));
    old.forEach(new Caller(rig)::issueUnchecked);
    pay(HOLD);
    IntStream.range(0, 10).forEach(i -> pay(Rig.decision("new-" + i)));
    rig.run(3);

    assertThat(pay(release("a", 11))).isEqualTo("over_ref");
    assertThat(pay(release("b", 10))).isEqualTo("paid");
  }

  @ParameterizedTest
  @EnumSource
  void onlyAPayoutThatCanNoLongerBePaidIsReplaced(PaymentOutcome outcome) {
    rig.gateway.reports.put(slotOf(WAGE), PaymentReport.of(outcome));

    assertThat(pay(successor("again", WAGE)))
        .isEqualTo(
            switch (outcome) {
              case CANCELLED, REJECTED, RETURNED -> "paid";
              case UNKNOWN -> "awaiting_ref";
              case NOT_SENT, AT_BANK, IN_DOUBT, PAID, RECORDED -> "not_replaceable";
            });
  }

  @Test
  void aSuccessorThatFailsIsReplacedInItsTurn() {
    reject(WAGE);
    Decision second = successor("second", WAGE);
    reject(second);

    assertThat(pay(successor("rival", WAGE))).isEqualTo("already_replaced");
    assertThat(pay(successor("third", second))).isEqualTo("paid");
  }

  @Test
  void aFailedSuccessorIsNotReplacedOnceAnEarlierPayoutOfItsLineHasSettled() {
    long slot = reject(WAGE);
    Decision second = successor("second", WAGE);
    Decision third = successor("third", second);
    reject(second);
    reject(third);
    rig.gateway.recordExecution(slot);

    assertThat(pay(successor("fourth", third))).isEqualTo("not_replaceable");
  }

  @Test
  void aSuccessorsSuccessorThatHasNotLeftStopsWhenTheOriginalSettles() {
    long slot = reject(WAGE);
    Decision second = successor("second", WAGE);
    reject(second);
    rig.gateway.bankDown = true;
    engine().pay(successor("third", second));
    rig.run(3);
    rig.gateway.recordExecution(slot);
    rig.run(0.5);
    rig.gateway.bankDown = false;
    rig.run(60);

    assertThat(rig.gateway.paidSlots).isEmpty();
    assertThat(listed()).containsExactly("wage paid_and_replaced", "third awaiting_ref");
  }

  @Test
  void aFailedReleaseIsNotPaidBothAsASuccessorAndAsANewRelease() {
    pay(HOLD);
    Decision failed = release("failed", 60);
    reject(failed);

    assertThat(pay(release("anew", 60))).isEqualTo("paid");
    assertThat(pay(successor("again", failed))).isEqualTo("over_ref");
    assertThat(pay(WAGE.with(new Details("failed", null, null, null)))).isEqualTo("invalid");
  }

  @Test
  void aPayoutThatSettlesAfterItWasReplacedGoesToAPersonWithItsSuccessorAndOnlyOnce() {
    long slot = reject(WAGE);
    pay(successor("again", WAGE));
    rig.run(3);

    rig.gateway.recordExecution(slot);
    rig.run(1.3);
    rig.node(0).crash();
    rig.node(1).lead();

    assertThat(listed()).containsExactly("wage paid_and_replaced", "again paid_and_replaced");
    rig.clock.await(engine().lookUps().resume(List.of("wage", "again")));
    assertThat(listed()).isEmpty();
  }

  @Test
  void aSuccessorThatHasNotLeftStopsWhenTheOriginalSettles() {
    long slot = reject(WAGE);
    rig.gateway.bankDown = true;
    String receipt = engine().pay(successor("again", WAGE)).issued().receipt();
    rig.gateway.recordExecution(slot);
    rig.run(0.5);
    rig.gateway.bankDown = false;
    rig.run(60);

    assertThat(listed()).containsExactly("wage paid_and_replaced", "again awaiting_ref");
    assertThat(rig.gateway.paidSlots).isEmpty();
    assertThat(receipt).isEqualTo(Receipt.withoutPrivatePart(receipt));
  }

  @Test
  void aReleaseThatSettlesAfterItsPartWasGivenToAnotherGoesToAPerson() {
    pay(HOLD);
    long slot = reject(release("first", 60));
    pay(release("second", 60));
    rig.run(3);

    rig.gateway.recordExecution(slot);

    assertThat(listed()).containsExactly("first over_ref");
  }

  @Test
  void aRecordedHoldKeepsItsOutcomeInTheBookAndSatisfiesItsRelease() {
    rig.gateway.reports.put(slotOf(HOLD), PaymentReport.of(PaymentOutcome.RECORDED));
    rig.run(3);

    assertThat(pay(HOLD)).isEqualTo("recorded");
    assertThat(pay(release("a", 60))).isEqualTo("paid");
    assertThat(listed()).isEmpty();
    assertThat(engine().events())
        .map(PayoutEvent::outcome)
        .containsExactly(PaymentOutcome.RECORDED, PaymentOutcome.PAID);
  }

  /**
   * Rivals come by any node and are sent until they are answered, while leaders die and one lane
   * becomes three.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void eachWageIsPaidExactlyOnceThroughRacesFaultsAndGrowth(long seed) {
    rig = new Rig(seed, 1);
    List<List<Decision>> races = new ArrayList<>();
    for (int i = 0; i < 15; i++) {
      Decision hold = decision("hold-" + i, Kind.HOLD, 100, null);
      Decision wage = decision("wage-" + i, Kind.PAY, 100, null);
      pay(hold);
      reject(wage);
      races.add(
          IntStream.range(0, 5)
              .mapToObj(n -> decision(hold.id() + "/" + n, Kind.RELEASE, 50, hold.id()))
              .toList());
      races.add(IntStream.range(0, 4).mapToObj(n -> successor(wage.id() + "/" + n, wage)).toList());
    }
    Set<Decision> executed = new HashSet<>();
    rig.gateway.script =
        receipt -> {
          executed.add(receipt.open());
          return Optional.empty();
        };

    for (int step = 0; step < 4 * races.size(); step++) {
      races.get(step % races.size()).forEach(this::offer);
      rig.run(0.001 * rig.random.nextInt(12));
      if (step == 10) {
        rig.startLanes(3);
        rig.board.addLanes(3);
      } else if (step % 3 == 0 && step < 2 * races.size()) {
        rig.replaceLeader(rig.random.nextInt(rig.nodes.size() / Rig.REPLICAS));
      }
      rig.run(0.3);
    }
    rig.run(40);

    assertThat(
            executed.stream()
                .collect(
                    Collectors.groupingBy(
                        Decision::namedIds, Collectors.summingLong(Decision::amountMinor)))
                .values())
        .hasSameSizeAs(races)
        .containsOnly(100L);
  }

  private void offer(Decision decision) {
    RigNode node = rig.node(rig.random.nextInt(Rig.REPLICAS));
    node.core
        .payouts()
        .pay(node.loop, List.of(decision), Urgency.INSTANT, Duration.ofSeconds(1), (_, _) -> {});
  }

  private long slotOf(Decision decision) {
    return ((DecisionResult.Issued) rig.decide(decision)).slot();
  }

  private long reject(Decision decision) {
    long slot = slotOf(decision);
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.REJECTED));
    return slot;
  }

  /** Its outcome once the log has had time for it, or why it was not logged. */
  private String pay(Decision decision) {
    if (new Caller(rig).payOut(rig.node(2), decision) instanceof PayoutResult.NotLogged(var why)) {
      return word(why);
    }
    rig.run(1);
    return engine().lookUp(decision.id()).outcome().code();
  }

  private List<String> listed() {
    rig.run(12);
    return engine().needingPerson().stream()
        .map(each -> each.id() + " " + Codes.of(each.remarks().reason().orElseThrow()))
        .toList();
  }

  private RigEngine engine() {
    return new RigEngine(rig, rig.node(2));
  }

  private static String word(DecisionResult result) {
    return switch (result) {
      case DecisionResult.Issued _ -> "issued";
      case DecisionResult.Pending _ -> "pending";
      case DecisionResult.Refused refused -> Codes.of(refused.reason());
      case DecisionResult.Retry retry -> Codes.of(retry.reason());
      case DecisionResult.Unknown unknown -> unknown.reason();
    };
  }

  static Decision release(String id, long minor) {
    return decision(id, Kind.RELEASE, minor, HOLD.id());
  }

  private static Decision successor(String id, Decision first) {
    return decision(id, first.kind(), first.amountMinor(), first.ref())
        .with(new Details(first.id(), null, null, null));
  }

  private static Decision decision(String id, Kind kind, long minor, @Nullable String ref) {
    return new Decision(id, "w", kind, minor, "EUR", Rig.BANK, "A1", null, null, ref);
  }
}
