package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.payout.PayoutFilter;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.state.BankStanding;
import org.tallyway.log.state.Banks;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.json.Codes;

/** A hold or claw-back follows its ref. The gateway notes every receipt that it is shown. */
class FollowingRefsTest {
  private static final Decision PAYMENT = decision("pay", Kind.PAY, null);
  private static final Decision CLAW_BACK = decision("claw", Kind.CLAWBACK, "pay");

  private final Set<String> shown = new HashSet<>();
  private final List<String> executed = new ArrayList<>();
  private final Set<String> turnedAway = new HashSet<>();

  private final Set<String> doubted = new HashSet<>();
  private Rig rig = watched(new Rig(1, 1));

  @Test
  void aClawBackWaitsForItsPaymentAndNoAnswerGivesItsReceiptBeforeThen() {
    turnedAway.add("pay");
    engine().pay(PAYMENT);
    List<String> receipts = new ArrayList<>();
    receipts.add(engine().pay(CLAW_BACK).issued().receipt());
    receipts.add(engine().pay(CLAW_BACK).issued().receipt());
    receipts.add(engine().lookUp("claw").receipt());
    var unsent = new PayoutFilter(Optional.of(PaymentOutcome.NOT_SENT), false, Duration.ZERO);
    receipts.add(engine().list(unsent).getLast().receipt());
    assertThat(receipts).containsOnly(Receipt.withoutPrivatePart(receipts.getFirst()));
    assertAwaitsRef(rig.decide(CLAW_BACK));
    rig.node(0).crash();
    rig.node(1).lead();
    rig.run(40);
    assertThat(shown).containsOnly("pay");

    turnedAway.clear();
    rig.run(6);
    assertThat(executed).containsExactly("pay", "claw");
    assertThat(engine().lookUp("claw").decision()).contains(CLAW_BACK);
  }

  @Test
  void oneRequestMayHoldAWholeChainInAnyOrder() {
    Decision hold = decision("hold", Kind.HOLD, "pay");
    assertThat(engine().send(List.of(hold, PAYMENT, decision("release", Kind.PAY, "hold"))))
        .allMatch(result -> ((PayoutResult.Logged) result).isExecuted());
    assertThat(executed).containsExactly("pay", "hold", "release");
  }

  @Test
  void aPaymentWaitsForAHoldThatItNamesAndForNothingElse() {
    turnedAway.addAll(List.of("hold", "pay"));
    engine()
        .send(
            List.of(
                PAYMENT,
                decision("hold", Kind.HOLD, null),
                decision("tip", Kind.PAY, "pay"),
                decision("release", Kind.PAY, "hold")));
    rig.run(5);
    assertThat(shown).containsOnly("pay", "hold", "tip");
    turnedAway.remove("hold");
    rig.run(6);
    assertThat(executed).containsExactly("tip", "hold", "release");
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCELLED", "REJECTED", "RETURNED"})
  void whatFollowsMoneyThatIsNotThereIsCancelledOrRefused(PaymentOutcome end) {
    long slot = ((DecisionResult.Issued) rig.decide(PAYMENT)).slot();
    engine().pay(CLAW_BACK);
    rig.gateway.reports.put(slot, PaymentReport.of(end));
    rig.run(6);

    assertThat(shown).isEmpty();
    assertThat(engine().events())
        .filteredOn(event -> event.id().equals("claw"))
        .extracting(PayoutEvent::outcome)
        .containsExactly(PaymentOutcome.CANCELLED);
    assertThat(engine().pay(CLAW_BACK).outcome()).isEqualTo(PaymentOutcome.CANCELLED);
    assertRefusedByBothCalls(decision("late", Kind.HOLD, "pay"), end.code());
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCELLED", "REJECTED", "RETURNED"})
  void aRefusalStandsThoughTheOutcomeThatItRestedOnIsOverturned(PaymentOutcome end) {
    long slot = ((DecisionResult.Issued) rig.decide(PAYMENT)).slot();
    rig.gateway.reports.put(slot, PaymentReport.of(end));
    assertThat(rig.decide(CLAW_BACK)).isInstanceOf(DecisionResult.Refused.class);

    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.PAID));

    assertThat(engine().send(List.of(CLAW_BACK)))
        .hasOnlyElementsOfType(PayoutResult.NotLogged.class);
    assertThat(rig.decide(CLAW_BACK)).isInstanceOf(DecisionResult.Refused.class);
    assertThat(shown).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCELLED", "REJECTED", "RETURNED"})
  void aPaymentWhoseHoldEndedWithoutEffectGoesToAPerson(PaymentOutcome end) {
    long slot = ((DecisionResult.Issued) rig.decide(decision("hold", Kind.HOLD, null))).slot();
    engine().pay(decision("release", Kind.PAY, "hold"));
    rig.gateway.reports.put(slot, PaymentReport.of(end));

    assertOnlyTheReleaseWaitsForAPerson();
  }

  @Test
  void aPaymentWhoseRefIsBarredLaterGoesToAPerson() {
    engine().pay(decision("release", Kind.PAY, "hold"));
    rig.clock.await(engine().lookUps().cancel(rig.node(2).loop, List.of("hold")));

    assertOnlyTheReleaseWaitsForAPerson();
  }

  private void assertOnlyTheReleaseWaitsForAPerson() {
    rig.run(60);
    assertThat(shown).isEmpty();
    assertThat(engine().needingPerson())
        .singleElement()
        .satisfies(
            listed -> {
              assertThat(listed.id()).isEqualTo("release");
              assertThat(listed.outcome()).isEqualTo(PaymentOutcome.NOT_SENT);
              assertThat(listed.remarks().reason()).contains(WaitReason.AWAITING_REF);
            });
  }

  @Test
  void aClawBackOverItsPaymentIsRefusedOrCancelledInEitherOrder() {
    var early =
        new Decision("early", "w", Kind.CLAWBACK, 101, "EUR", Rig.BANK, "A1", null, null, "pay");
    var late =
        new Decision("late", "w", Kind.CLAWBACK, 101, "EUR", Rig.BANK, "A1", null, null, "pay");
    engine().pay(early);
    engine().pay(PAYMENT);
    rig.run(6);

    assertRefusedByBothCalls(late, "over the 100");
    assertThat(engine().lookUp("early").outcome()).isEqualTo(PaymentOutcome.CANCELLED);
    assertThat(shown).containsOnly("pay");
  }

  @Test
  void aClawBackThatAGatewayHeldWhileItsPaymentCameBackGoesToAPerson() {
    long slot = engine().pay(PAYMENT).issued().slot();
    rig.gateway.script =
        _ -> {
          rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED));
          return Optional.empty();
        };
    assertThat(engine().pay(CLAW_BACK).isExecuted()).isTrue();

    assertTheClawBackIsListedUntilAPersonEndsThat();
  }

  @Test
  void aClawBackThatItsHolderPaidAfterTheReturnGoesToAPersonOnceTheReturnIsHeardOf() {
    long slot = engine().pay(PAYMENT).issued().slot();
    long clawBack = ((DecisionResult.Issued) rig.decide(CLAW_BACK)).slot();
    rig.gateway.reports.put(slot, PaymentReport.UNKNOWN);
    rig.gateway.paidSlots.add(clawBack);
    rig.run(10);
    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED));

    assertTheClawBackIsListedUntilAPersonEndsThat();
  }

  private void assertTheClawBackIsListedUntilAPersonEndsThat() {
    rig.run(6);
    rig.node(0).crash();
    rig.node(1).lead();
    rig.run(3);
    rig.clock.await(engine().lookUps().resumeBank(Rig.BANK));
    var ofItsBank = new PayoutFilter(Optional.empty(), true, Duration.ZERO, Optional.of(Rig.BANK));
    assertThat(engine().list(ofItsBank))
        .singleElement()
        .satisfies(
            listed -> {
              assertThat(listed.id()).isEqualTo("claw");
              assertThat(listed.outcome()).isEqualTo(PaymentOutcome.PAID);
              assertThat(listed.remarks().reason()).contains(WaitReason.REF_RETURNED);
            });
    assertThat(engine().events())
        .anyMatch(event -> event.id().equals("claw") && event.remarks().reason().isPresent());

    rig.clock.await(engine().lookUps().resume(List.of("claw")));
    assertThat(engine().needingPerson()).isEmpty();
    assertThat(engine().events().getLast().remarks().reason()).isEmpty();
  }

  @Test
  void noClawBackFollowsAPaymentThatTheLedgerMayHaveAsReturned() {
    long slot = engine().pay(PAYMENT).issued().slot();
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.RETURNED));
    rig.gateway.ledgerDown = true;

    assertAwaitsRef(rig.decide(CLAW_BACK));
    engine().pay(CLAW_BACK);
    rig.run(5);

    assertThat(shown).containsOnly("pay");
  }

  @Test
  void aLaterDecisionDoesNotTakeTheIdOfOneThatWaitsForItsRef() {
    List<Decision> list = List.of(CLAW_BACK, decision("claw", Kind.PAY, null));
    rig.clock.await(rig.send(rig.node(1), list)).forEach(FollowingRefsTest::assertAwaitsRef);

    engine().pay(PAYMENT);

    assertThat(rig.clock.await(rig.send(rig.node(1), list)))
        .hasExactlyElementsOfTypes(DecisionResult.Issued.class, DecisionResult.Refused.class);
  }

  @Test
  void aClawBackThatNoGatewayHasAnsweredForKeepsItsReceipt() {
    engine().pay(PAYMENT);
    rig.gateway.takesNoPayments = true;

    String receipt = engine().pay(CLAW_BACK).issued().receipt();

    assertThat(shown).containsOnly("pay");
    assertThat(receipt).isEqualTo(Receipt.withoutPrivatePart(receipt));
  }

  @Test
  void aClawBackThatARollbackHasPutInDoubtKeepsItsReceipt() {
    long slot = engine().pay(CLAW_BACK).issued().slot();
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.IN_DOUBT));

    String receipt = engine().lookUp("claw").receipt();

    assertThat(receipt).isEqualTo(Receipt.withoutPrivatePart(receipt));
  }

  @Test
  void aClawBackThatOnlyItsBankHeldUpIsListedAsTooOld() {
    engine().pay(Rig.decision("pay", 1, 1000));
    for (int i = 0; i < 10; i++) {
      turnedAway.add("claw-" + i);
      engine().pay(decision("claw-" + i, Kind.CLAWBACK, "pay"));
      rig.run(0.3);
    }
    rig.run((double) RigNode.MAX_PAYOUT_AGE.toSeconds() + 90);

    assertThat(engine().needingPerson())
        .hasSize(10)
        .allMatch(payout -> payout.remarks().reason().equals(Optional.of(WaitReason.TOO_OLD)));
  }

  @Test
  void aReturnStopsAClawBackThatWasOnlyWaitingForItsBank() {
    long slot = engine().pay(PAYMENT).issued().slot();
    turnedAway.add("claw");
    engine().pay(CLAW_BACK);
    rig.run(3);
    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED));
    rig.run(0.5);
    turnedAway.clear();
    rig.run(6);
    assertThat(executed).containsExactly("pay");
    assertThat(engine().lookUp("claw").outcome()).isEqualTo(PaymentOutcome.CANCELLED);
  }

  @ParameterizedTest
  @EnumSource(names = {"AWAITING_AUDIT", "OVERLOADED", "LEDGER_UNREACHABLE"})
  void aReturnStopsAClawBackThatItsFirstTripIsStillTrying(PaymentResult.Delay delay) {
    long slot = engine().pay(PAYMENT).issued().slot();
    var usual = rig.gateway.script;
    rig.gateway.script =
        _ -> Optional.of(new PaymentReply(new PaymentResult.Retry(delay, "", 100)));
    engine().pay(CLAW_BACK);
    rig.run(1);
    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED));
    rig.run(0.5);
    rig.gateway.script = usual;
    rig.run(10);

    assertThat(executed).containsExactly("pay");
    assertThat(engine().lookUp("claw").outcome()).isEqualTo(PaymentOutcome.CANCELLED);
  }

  @Test
  void aClawBackThatWaitsForTheAuditIsStillExecutedWithinItsCall() {
    engine().pay(PAYMENT);
    var usual = rig.gateway.script;
    var wait =
        new PaymentReply(new PaymentResult.Retry(PaymentResult.Delay.AWAITING_AUDIT, "", 100));
    var waits = new ArrayDeque<>(List.of(wait, wait));
    rig.gateway.script =
        receipt -> Optional.ofNullable(waits.poll()).or(() -> usual.apply(receipt));

    assertThat(engine().pay(CLAW_BACK).isExecuted()).isTrue();
    assertThat(waits).isEmpty();
  }

  /** A gateway that finds that the bank never had an attempt makes another. */
  @Test
  void aReturnStopsAClawBackThatIsInDoubtFromBeingPresentedAgain() {
    long slot = engine().pay(PAYMENT).issued().slot();
    doubted.add("claw");
    long own = engine().pay(CLAW_BACK).issued().slot();
    rig.gateway.reports.put(own, PaymentReport.of(PaymentOutcome.IN_DOUBT));
    rig.run(30);
    shown.clear();
    rig.run(5);
    assertThat(shown).as("while its payment stands").containsOnly("claw");
    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED));
    rig.run(0.5);
    doubted.clear();
    rig.run(6);
    assertThat(executed).containsExactly("pay");
    assertThat(engine().lookUp("claw").outcome()).isEqualTo(PaymentOutcome.CANCELLED);
  }

  @Test
  void aLeaderThatLacksABanksKeyDoesNotLetAClawBackInAnotherCurrencyGo() {
    rig = watched(new Rig(1, 3));
    RigNode leader = rig.node(Rig.REPLICAS * engine().pay(PAYMENT).issued().lane());
    leader.operator.updateBanks(new Banks(Map.of(), Map.of(Rig.BANK, BankStanding.AWAITED)));
    for (int i = 0; i < 6; i++) {
      var dollars =
          new Decision("c" + i, "w", Kind.CLAWBACK, 100, "USD", Rig.BANK, "A1", null, null, "pay");
      new Caller(rig).payOut(rig.node(2), dollars);
    }
    rig.run(5);
    assertThat(shown).containsOnly("pay");
  }

  @Test
  void aLeaderThatLacksABanksKeyHasNoPaymentRefusedThatAnotherWouldPay() {
    rig.decide(PAYMENT);
    new Caller(rig).cancel(rig.node(2), "pay");
    rig.node(0).operator.updateBanks(new Banks(Map.of(), Map.of(Rig.BANK, BankStanding.AWAITED)));
    Decision again = decision("again", Kind.PAY, "pay");
    DecisionResult first = new Caller(rig).decide(rig.node(2), again);
    rig.node(1).lead();
    rig.run(2);
    assertThat(engine().pay(again).isExecuted()).isTrue();
    assertAwaitsRef(first);
  }

  @Test
  void aKeyThatNoAmendmentBearsOutSaysNothingAgainstAnOldPayment() {
    new Caller(rig).issueUnchecked(PAYMENT);
    rig.gateway.paidSlots.add(engine().lookUp("pay").slot());
    var wrong = Map.of(Rig.BANK, new BankKey(Hash.random(rig.random)));
    rig.node(2).operator.updateBanks(new Banks(wrong, Map.of(Rig.BANK, BankStanding.AWAITED)));
    assertAwaitsRef(new Caller(rig).decide(rig.node(2), CLAW_BACK));
    assertThat(rig.decide(CLAW_BACK)).isInstanceOf(DecisionResult.Issued.class);
  }

  @Test
  void aRefInEitherUnicodeFormIsFollowedAndSoIsItsBar() {
    rig = watched(new Rig(1, 3));
    turnedAway.add("Zo\u00EB");
    engine().pay(decision("claw", Kind.CLAWBACK, "Zoe\u0308"));
    engine().pay(decision("Zo\u00EB", Kind.PAY, null));
    engine().pay(decision("lost", Kind.HOLD, "Rene\u0301"));
    new Caller(rig).cancel(rig.node(4), "Ren\u00E9");
    rig.run(5);
    turnedAway.clear();
    rig.run(6);
    assertThat(executed).containsExactly("Zo\u00EB", "claw");
    assertThat(engine().lookUp("lost").outcome()).isEqualTo(PaymentOutcome.CANCELLED);
  }

  @Test
  void aCancellationAtTheHeadOfAChainRunsDownToItsPaymentEvenPastTheAgeLimit() {
    engine()
        .send(List.of(decision("release", Kind.PAY, "hold"), decision("hold", Kind.HOLD, "pay")));
    rig.run((double) RigNode.MAX_PAYOUT_AGE.toSeconds() + 90);
    new Caller(rig).cancel(rig.node(1), "pay");
    rig.clock.await(engine().lookUps().resume(List.of("release", "hold")));
    rig.replaceLeader(0);
    rig.run(10);
    assertThat(shown).isEmpty();
    assertThat(engine().lookUp("hold").outcome()).isEqualTo(PaymentOutcome.CANCELLED);
    assertOnlyTheReleaseWaitsForAPerson();
  }

  @Test
  void anotherAccountsPaymentOrABarredIdIsNeverFollowed() {
    engine().pay(decision("early", Kind.CLAWBACK, "theirs"));
    engine().pay(Rig.decision("theirs", 2, 100));
    rig.clock.await(engine().lookUps().cancel(rig.node(2).loop, List.of("barred")));
    assertRefusedByBothCalls(decision("late", Kind.CLAWBACK, "theirs"), "another account");
    assertRefusedByBothCalls(decision("later", Kind.CLAWBACK, "barred"), "barred");
    rig.run(6);
    assertThat(engine().lookUp("early").outcome()).isEqualTo(PaymentOutcome.CANCELLED);
    assertThat(shown).containsOnly("theirs");
  }

  @Test
  void aReceiptIsGivenOnlyOnceThePaymentIsExecutedAndThenForGood() {
    List<DecisionResult> both = rig.clock.await(rig.send(rig.node(1), List.of(CLAW_BACK, PAYMENT)));
    assertAwaitsRef(both.getFirst());
    long slot = ((DecisionResult.Issued) both.getLast()).slot();
    assertAwaitsRef(rig.decide(CLAW_BACK));
    rig.gateway.paidSlots.add(slot);
    rig.gateway.ledgerDown = true;
    assertAwaitsRef(rig.decide(CLAW_BACK));
    rig.gateway.ledgerDown = false;

    DecisionResult issued = rig.decide(CLAW_BACK);
    assertThat(issued).isInstanceOf(DecisionResult.Issued.class);
    rig.gateway.recordReturn(slot, PaymentReport.of(PaymentOutcome.RETURNED));
    assertThat(rig.decide(CLAW_BACK)).as("it may have been executed").isEqualTo(issued);
    engine().pay(CLAW_BACK);
    rig.run(6);
    assertThat(shown).as("but the log does not send it").isEmpty();
  }

  @Test
  void aMissingOrCircularRefGoesToAPersonAndResumingDoesNotSendIt() {
    List<Decision> stuck =
        List.of(
            CLAW_BACK,
            decision("self", Kind.PAY, "self"),
            decision("hen", Kind.HOLD, "egg"),
            decision("egg", Kind.PAY, "hen"));
    engine().send(stuck);
    rig.run((double) RigNode.MAX_PAYOUT_AGE.toSeconds() + 90);
    assertThat(engine().needingPerson())
        .hasSameSizeAs(stuck)
        .allMatch(payout -> payout.remarks().reason().equals(Optional.of(WaitReason.AWAITING_REF)))
        .noneMatch(Payout::hasWholeReceipt);

    rig.clock.await(engine().lookUps().resumeBank(Rig.BANK));
    rig.run(10);
    assertThat(shown).isEmpty();
    engine().pay(PAYMENT);
    rig.run(6);
    assertThat(executed).containsExactly("pay", "claw");
  }

  @Test
  void thoseThatWaitHoldUpNeitherTheirBanksBacklogNorOneThatMayGo() {
    engine()
        .send(
            IntStream.range(0, 3000)
                .mapToObj(i -> decision("stuck-" + i, Kind.CLAWBACK, "nothing-" + i))
                .toList());
    turnedAway.add("pay");
    engine().send(List.of(PAYMENT, CLAW_BACK));
    rig.run(10);
    turnedAway.clear();
    rig.run(8);
    assertThat(executed).containsExactly("pay", "claw");
  }

  /** Pairs come in either order by any node, while leaders die and one lane becomes three. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void theOrderHoldsAcrossLanesThroughFaultsAndGrowth(long seed) {
    rig = watched(new Rig(seed, 1));
    List<Decision> all = new ArrayList<>();
    for (int i = 0; i < 60; i++) {
      all.add(decision("pay-" + i, Kind.PAY, null));
      all.add(decision("claw-" + i, i % 2 == 0 ? Kind.CLAWBACK : Kind.HOLD, "pay-" + i));
      turnedAway.add("pay-" + i);
    }
    Collections.shuffle(all, rig.random);
    Map<String, PayoutResult> answers = new HashMap<>();
    for (int step = 0; step < all.size(); step++) {
      offer(all.subList(step, step + 1), answers);
      turnedAway.remove("pay-" + 2 * rig.random.nextInt(30));
      if (step == 50) {
        rig.startLanes(3);
        rig.board.addLanes(3);
      } else if (step % 15 == 7) {
        rig.replaceLeader(rig.random.nextInt(rig.nodes.size() / Rig.REPLICAS));
      }
      rig.run(0.05);
    }
    rig.run(3);
    offer(all, answers);
    rig.run(3);
    assertThat(answers.values()).hasSameSizeAs(all).allMatch(PayoutResult.Logged.class::isInstance);
    List<String> dropped = IntStream.range(0, 15).mapToObj(i -> "pay-" + (4 * i + 1)).toList();
    rig.clock.await(engine().lookUps().cancel(rig.node(2).loop, dropped));
    turnedAway.retainAll(dropped);
    rig.run(35);

    for (int i = 0; i < 60; i++) {
      if (dropped.contains("pay-" + i)) {
        assertThat(shown).doesNotContain("claw-" + i);
        assertThat(engine().lookUp("claw-" + i).outcome()).isEqualTo(PaymentOutcome.CANCELLED);
      } else {
        assertThat(executed).containsSubsequence("pay-" + i, "claw-" + i);
      }
    }
    assertThat(IntStream.range(0, 60))
        .as("a pair in two lanes")
        .anyMatch(i -> engine().lookUp("pay-" + i).lane() != engine().lookUp("claw-" + i).lane());
  }

  private void offer(List<Decision> decisions, Map<String, PayoutResult> answers) {
    RigNode node = rig.node(rig.random.nextInt(Rig.REPLICAS));
    node.core
        .payouts()
        .pay(
            node.loop,
            decisions,
            Priority.INSTANT.urgency(),
            Duration.ofMillis(500L * rig.random.nextInt(3)),
            (index, result) -> answers.put(decisions.get(index).id(), result));
  }

  private Rig watched(Rig fresh) {
    fresh.gateway.script =
        receipt -> {
          String id = receipt.open().id();
          shown.add(id);
          if (turnedAway.contains(id)) {
            return Optional.of(
                new PaymentReply(new PaymentResult.Retry(PaymentResult.Delay.BANK_DOWN, "", 500)));
          }
          if (doubted.contains(id)) {
            return Optional.of(new PaymentReply(new PaymentResult.InDoubt("r")));
          }
          if (!executed.contains(id)) {
            executed.add(id);
          }
          return Optional.empty();
        };
    return fresh;
  }

  private RigEngine engine() {
    return new RigEngine(rig, rig.node(2));
  }

  private void assertRefusedByBothCalls(Decision decision, String why) {
    DecisionResult refused = rig.decide(decision);
    assertThat(refused)
        .isInstanceOfSatisfying(
            DecisionResult.Refused.class, it -> assertThat(it.detail()).contains(why));
    assertThat(engine().send(List.of(decision)))
        .containsExactly(new PayoutResult.NotLogged(refused));
  }

  private static void assertAwaitsRef(DecisionResult result) {
    assertThat(result)
        .isInstanceOfSatisfying(
            DecisionResult.Retry.class,
            retry -> assertThat(Codes.of(retry.reason())).isEqualTo("awaiting_ref"));
  }

  private static Decision decision(String id, Kind kind, @Nullable String ref) {
    return new Decision(id, "w", kind, 100, "EUR", Rig.BANK, "A1", null, null, ref);
  }
}
