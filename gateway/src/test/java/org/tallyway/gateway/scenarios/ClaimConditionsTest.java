package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.PaymentState;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.evidence.Offence;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.Windows;
import org.tallyway.sandbox.bank.Instruction;

/** Which receipts a gateway pays, delays and refuses. */
class ClaimConditionsTest {
  private final PaymentSide side = new PaymentSide(1);
  private final Stage stage = side.stage;

  @Test
  void aReceiptIsPaidOnceAndIsAlreadySpentBeforeAndAfterItsClaimShrinks() {
    Receipt receipt = side.issue(Kind.PAY, "bank-0");
    assertThat(side.state(receipt)).isEqualTo(PaymentState.Status.UNCLAIMED);
    assertThat(side.pay(0, receipt)).isEqualTo("executed");
    assertThat(side.state(receipt)).isEqualTo(PaymentState.Status.EXECUTED);
    assertThat(side.pay(1, receipt)).isEqualTo("already_spent");
    side.sealAndAudit();
    assertThat(side.pay(2, receipt)).isEqualTo("already_spent");
    assertThat(side.cancel(2, receipt)).isEqualTo("already_spent");
    assertThat(side.executed()).hasSize(1);
  }

  @Test
  void aReceiptSentToEveryGatewayAtOnceAndTwiceInEachRequestIsExecutedOnce() {
    Receipt receipt = side.issue(Kind.PAY, "bank-0");
    var replies =
        IntStream.range(0, PaymentSide.GATEWAYS)
            .mapToObj(gateway -> side.send(gateway, List.of(receipt, receipt)))
            .toList();
    assertThat(
            replies.stream()
                .flatMap(reply -> side.clock.await(reply).stream())
                .map(PaymentSide::describe))
        .containsOnly("executed", "already_spent")
        .containsOnlyOnce("executed");
    assertThat(side.executed()).hasSize(1);
  }

  @Test
  void holdsAndClawBacksWaitForTheVouchAndAPatientBankForTheSeal() {
    Receipt hold = side.issue(Kind.HOLD, "bank-0");
    Receipt clawBack = side.issue(Kind.CLAWBACK, "bank-0");
    Receipt patient = side.issue(Kind.PAY, PaymentSide.PATIENT_BANK);
    assertThat(List.of(side.pay(0, hold), side.pay(0, clawBack), side.pay(0, patient)))
        .containsOnly("retry awaiting_audit");
    stage.seal();
    side.runFor(Duration.ofSeconds(1));
    assertThat(List.of(side.pay(0, hold), side.pay(0, clawBack)))
        .containsOnly("retry awaiting_audit");
    assertThat(side.pay(0, patient)).isEqualTo("executed");
    stage.vouch();
    side.runFor(Duration.ofSeconds(1));
    assertThat(List.of(side.pay(0, hold), side.pay(0, clawBack))).containsOnly("executed");
  }

  @Test
  void aHoldWaitsTheSameWheneverItComesInItsWindowAndLessOnceThatIsSealed() {
    side.issue(Kind.PAY, "bank-0");
    stage.seal();
    stage.vouch();
    side.runFor(Duration.ofMillis(200));
    Receipt hold = side.issue(Kind.HOLD, "bank-0");
    assertThat(side.retryAfterMillis(0, hold)).isEqualTo(1500);
    side.runFor(Duration.ofMillis(500));
    assertThat(side.retryAfterMillis(0, hold)).isEqualTo(1500);
    stage.seal();
    side.runFor(Duration.ofSeconds(2));
    assertThat(side.retryAfterMillis(0, hold)).isBetween(100L, 400L);
  }

  @Test
  void nothingIsPaidFromAWindowThatFailedItsAudit() {
    Receipt pay = side.issue(Kind.PAY, "bank-0");
    Receipt hold = side.issue(Kind.HOLD, "bank-0");
    stage.failAudit(0);
    side.sealAndAudit();
    assertThat(List.of(side.pay(0, pay), side.pay(0, hold))).containsOnly("retry awaiting_audit");
    assertThat(side.cancel(0, pay)).isEqualTo("cancelled");
  }

  @Test
  void paymentsStopOnceTheAuditIsTenMinutesBehindEvenOnAFreshGateway() {
    stage.seal();
    side.runFor(Duration.ofSeconds(590));
    side.startGateway(1);
    side.runFor(Duration.ofSeconds(1));
    assertThat(side.pay(0, side.issue(Kind.PAY, "bank-0"))).isEqualTo("executed");
    assertThat(side.pay(1, side.issue(Kind.PAY, "bank-0"))).isEqualTo("executed");
    side.runFor(Duration.ofSeconds(10));
    Receipt late = side.issue(Kind.PAY, "bank-0");
    assertThat(List.of(side.pay(0, late), side.pay(1, late))).containsOnly("retry awaiting_audit");
    stage.vouch();
    side.runFor(Duration.ofSeconds(1));
    assertThat(side.pay(0, late)).isEqualTo("executed");
  }

  @Test
  void aStaleStatusDelaysOnlyWhatIsNeitherPaidNorVouchedFor() {
    Receipt vouched = side.issue(Kind.PAY, "bank-0");
    side.sealAndAudit();
    stage.boardUp = false;
    side.runFor(Duration.ofSeconds(14));
    Receipt paid = side.issue(Kind.PAY, "bank-0");
    assertThat(side.pay(0, paid)).isEqualTo("executed");
    side.runFor(Duration.ofSeconds(1));
    assertThat(side.pay(0, side.issue(Kind.PAY, "bank-0"))).isEqualTo("retry stale_status");
    assertThat(side.pay(0, paid)).isEqualTo("already_spent");
    assertThat(side.pay(0, vouched)).isEqualTo("executed");
  }

  @Test
  void aSuspensionDelaysOnlyWhatIsNeitherPaidNorSealed() {
    Receipt vouched = side.issue(Kind.CLAWBACK, "bank-0");
    side.sealAndAudit();
    Receipt paid = side.issue(Kind.PAY, "bank-0");
    assertThat(side.pay(0, paid)).isEqualTo("executed");
    stage.standing = Standing.SUSPENDED;
    side.runFor(Duration.ofSeconds(1));
    assertThat(side.pay(0, side.issue(Kind.PAY, "bank-0"))).isEqualTo("retry suspended");
    assertThat(side.pay(0, paid)).isEqualTo("already_spent");
    assertThat(side.pay(0, vouched)).isEqualTo("executed");
  }

  @Test
  void aWindowThatTheStatusDoesNotShowIsLookedUpAndRefusedOnlyOnceTheBoardConvicts() {
    stage.seal();
    assertThat(side.pay(0, side.issue(Kind.PAY, "bank-0"))).isEqualTo("executed");
    Receipt early =
        stage
            .sign(
                List.of(stage.decision(Kind.PAY, "bank-0", "A1")), Windows.firstSlot(9), Hash.ZERO)
            .getFirst();
    for (boolean convicts : List.of(false, true)) {
      stage.convicts = convicts;
      assertThat(side.pay(0, early)).isEqualTo("retry stale_status");
      side.runFor(Duration.ofSeconds(1));
    }
    assertThat(side.pay(0, early)).isEqualTo("refused outside_window");
  }

  @Test
  void aReceiptThatNamesAnotherBlockIsRefusedAndReported() {
    Receipt outside =
        stage
            .sign(List.of(stage.decision(Kind.PAY, "bank-0", "A1")), stage.nextSlot(), Hash.ZERO)
            .getFirst();
    assertThat(side.pay(0, outside)).isEqualTo("refused outside_window");
    side.sealAndAudit();
    assertThat(side.pay(0, outside)).startsWith("refused");
    assertThat(stage.reported).contains(new Evidence.ReceiptOutsideWindow(outside.publicPart()));
    assertThat(side.executed()).isEmpty();
  }

  @Test
  void aSecondReceiptForASlotIsRefusedAndReported() {
    Receipt first = side.issue(Kind.PAY, "bank-0");
    Receipt second = stage.rivalOf(first);
    assertThat(side.pay(0, first)).isEqualTo("executed");
    assertThat(side.pay(1, second)).isEqualTo("refused slot_conflict, never spendable");
    side.sealAndAudit();
    // This board refuses all evidence, and a refusal is believed the second time.
    var evidence = new Evidence.DoubleReceipt(first.publicPart(), second.publicPart());
    assertThat(stage.reported).containsExactly(evidence, evidence);
    assertThat(side.pay(2, second)).isEqualTo("refused slot_conflict, never spendable");
    side.runFor(Duration.ofSeconds(1));
    assertThat(stage.reported.getLast().offence()).isEqualTo(Offence.RECEIPT_CONTRADICTS_SEAL);
    assertThat(side.executed()).hasSize(1);
  }

  @Test
  void aPaidReceiptStaysSpentAfterItsSlotIsVoidedAndAnUnpaidOneIsRefused() {
    Receipt paid = side.issue(Kind.PAY, "bank-0");
    Receipt unpaid = side.issue(Kind.PAY, "bank-0");
    assertThat(side.pay(0, paid)).isEqualTo("executed");
    stage.voidFrom(paid);
    stage.seal();
    side.runFor(Duration.ofSeconds(1));
    // A gateway that has not heard of the seal could still pay it, until a watch begins its check.
    assertThat(side.pay(1, unpaid)).isEqualTo("refused not_in_log");
    side.sealAndAudit();
    assertThat(side.contradicted).containsExactly(paid.publicPart());
    assertThat(side.pay(1, paid)).isEqualTo("already_spent");
    assertThat(side.pay(1, unpaid)).isEqualTo("refused not_in_log, never spendable");
    assertThat(side.cancel(1, unpaid)).isEqualTo("cancelled");
    side.cutOff.add("gateway-1");
    assertThat(side.pay(1, paid)).isEqualTo("retry ledger_unreachable");
  }

  /**
   * Expected to fail: the ledger keeps one position for all watches, and then drops the receipt.
   */
  @Test
  void anHonestWatchFindsAVoidedClaimThatAnotherHasPassed() {
    Receipt paid = side.issue(Kind.PAY, "bank-0");
    assertThat(side.pay(0, paid)).isEqualTo("executed");
    stage.voidFrom(paid);
    side.runFor(Duration.ofSeconds(1));
    stage.seal();
    side.clock.await(side.checkFalsely(paid));

    side.sealAndAudit();

    assertThatThrownBy(() -> assertThat(side.contradicted).containsExactly(paid.publicPart()))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void everyVictimOfAVoidedWindowIsFoundAndStaysSpent() {
    var victims = new ArrayList<Receipt>();
    for (int batch = 0; batch < 14; batch++) {
      List<Receipt> some =
          stage.issue(
              Stream.generate(() -> stage.decision(Kind.PAY, "bank-0", "A1")).limit(250).toList());
      side.clock.await(side.send(0, some));
      victims.addAll(some);
    }
    stage.voidFrom(victims.getFirst());
    side.sealAndAudit();
    assertThat(new HashSet<>(side.contradicted))
        .isEqualTo(victims.stream().map(Receipt::publicPart).collect(Collectors.toSet()));
    assertThat(side.pay(1, victims.getLast())).isEqualTo("already_spent");
  }

  @Test
  void aGatewayThatHasNotHeardOfASealCannotPayWhatTheWatchHasFoundMissing() {
    Receipt kept = side.issue(Kind.PAY, "bank-0");
    Receipt voided = side.issue(Kind.PAY, "bank-0");
    stage.boardUp = false;
    stage.voidFrom(voided);
    stage.seal();
    side.clock.await(side.check());
    assertThat(side.pay(0, voided)).isEqualTo("refused not_in_log, never spendable");
    stage.proofsUp = false;
    assertThat(side.pay(0, kept)).isEqualTo("retry awaiting_audit");
    stage.proofsUp = true;
    assertThat(side.pay(0, kept)).isEqualTo("executed");
  }

  @Test
  void badReceiptsReachNoBankAndDoNotHarmTheirNeighbours() {
    Receipt good = side.issue(Kind.PAY, "bank-0");
    var elsewhere = new Stage(side.outside, side.random, 1);
    Receipt foreign =
        elsewhere.issue(List.of(elsewhere.decision(Kind.PAY, "bank-9", "A1"))).getFirst();
    IntStream.range(0, 5).forEach(_ -> elsewhere.seal());
    Receipt foreignAndAhead =
        elsewhere.issue(List.of(elsewhere.decision(Kind.PAY, "bank-9", "A1"))).getFirst();
    Receipt swappedBody = new Receipt(good.publicPart(), side.issue(Kind.PAY, "bank-0").body());
    List<String> texts =
        List.of(
            "",
            "tw1.x.y",
            good.publicPart().format(),
            foreign.format(),
            foreignAndAhead.format(),
            swappedBody.format(),
            good.format());
    List<PaymentResult> results = side.clock.await(side.sendTexts(0, texts));
    assertThat(results.subList(0, 6).stream().map(PaymentSide::describe))
        .containsOnly("refused invalid_receipt");
    assertThat(results.getLast()).isInstanceOf(PaymentResult.Executed.class);
    assertThat(side.executed()).hasSize(1);
  }

  @Test
  void aReceiptThatTheWorkersPassbookWouldNotFindIsRefused() {
    Decision decision = stage.decision(Kind.PAY, "bank-0", "A1");
    Receipt hidden =
        stage
            .sign(
                List.of(decision),
                stage.nextSlot(),
                side.issue(Kind.PAY, "bank-0").publicPart().header().blockHash(),
                new BankKey(Hash.ZERO))
            .getFirst();
    assertThat(side.pay(0, hidden)).isEqualTo("refused invalid_receipt");
    assertThat(side.cancel(0, hidden)).isEqualTo("cancelled");
  }

  @Test
  void aReceiptThatThisGatewayCannotDeliverIsRefusedUnclaimed() {
    side.line("bank-1").kinds = EnumSet.of(Kind.HOLD);
    for (Receipt receipt :
        List.of(side.issue(Kind.PAY, "bank-9"), side.issue(Kind.PAY, "bank-1"))) {
      assertThat(side.pay(0, receipt)).isEqualTo("refused wrong_bank");
      assertThat(side.state(receipt)).isEqualTo(PaymentState.Status.UNCLAIMED);
    }
  }

  @Test
  void cancelledAndRejectedReceiptsAreNeverSpendable() {
    Receipt cancelled = side.issue(Kind.PAY, "bank-0");
    Receipt rejected =
        stage
            .issue(List.of(stage.decision(Kind.PAY, "bank-0", Instruction.CLOSED_ACCOUNT)))
            .getFirst();
    for (int pass = 0; pass < 2; pass++) {
      assertThat(side.cancel(0, cancelled)).isEqualTo("cancelled");
      assertThat(side.pay(1, cancelled)).isEqualTo("refused cancelled, never spendable");
      assertThat(side.pay(1, rejected)).isEqualTo("refused bank_rejected, never spendable");
      assertThat(side.state(rejected)).isEqualTo(PaymentState.Status.BANK_REJECTED);
      side.sealAndAudit();
    }
    assertThat(side.executed()).isEmpty();
  }

  @Test
  void aPublicPartCancelsItsReceiptAndPaysNothing() {
    Receipt paid = side.issue(Kind.PAY, "bank-0");
    Receipt unpaid = side.issue(Kind.PAY, "bank-0");
    assertThat(side.pay(0, paid)).isEqualTo("executed");
    List<String> parts = List.of(paid.publicPart().format(), unpaid.publicPart().format(), "tw1.x");

    assertThat(side.clock.await(side.sendTexts(0, parts)).stream().map(PaymentSide::describe))
        .containsOnly("refused invalid_receipt");
    assertThat(side.clock.await(side.cancelTexts(1, parts)).stream().map(PaymentSide::describe))
        .containsExactly("already_spent", "cancelled", "refused invalid_receipt");
    assertThat(side.pay(0, unpaid)).isEqualTo("refused cancelled, never spendable");
  }

  @Test
  void aPublicPartCannotCancelWhatTheLedgerHasAsExecuted() {
    Receipt paid = side.issue(Kind.PAY, "bank-0");
    assertThat(side.pay(0, paid)).isEqualTo("executed");
    side.clock.runFor(Duration.ofSeconds(1));

    assertThat(side.clock.await(side.cancelTexts(1, List.of(paid.publicPart().format()))))
        .map(PaymentSide::describe)
        .containsExactly("already_spent");
  }

  @Test
  void aReceiptWithAnyOneCharacterChangedIsInvalid() {
    String good = side.issue(Kind.PAY, "bank-0").format();
    List<String> altered =
        IntStream.range(0, good.length())
            .mapToObj(
                at ->
                    good.substring(0, at)
                        + (good.charAt(at) == 'B' ? 'C' : 'B')
                        + good.substring(at + 1))
            .toList();
    List<PaymentResult> results = side.clock.await(side.sendTexts(0, altered));
    assertThat(results.stream().map(PaymentSide::describe)).containsOnly("refused invalid_receipt");
  }

  @Test
  void aGatewayWithTooMuchInHandTakesNoMore() {
    Receipt receipt = side.issue(Kind.PAY, "bank-0");
    var many =
        side.send(0, Priority.INSTANT, Collections.nCopies(PaymentSide.IN_HAND_LIMIT, receipt));
    assertThat(side.pay(0, receipt)).isEqualTo("retry overloaded");
    side.clock.await(many);
    assertThat(side.pay(0, receipt)).isEqualTo("already_spent");
  }
}
