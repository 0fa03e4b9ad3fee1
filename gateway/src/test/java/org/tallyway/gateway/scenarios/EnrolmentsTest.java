package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.Test;
import org.tallyway.client.gateway.PaymentState;
import org.tallyway.gateway.pay.Enrolments;
import org.tallyway.gateway.pay.ServedBank;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.Enrolment;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.config.Role;
import org.tallyway.sandbox.bank.Books;
import org.tallyway.spend.AttemptNumber;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Settlement;

/** Gateways whose settings for one bank differ, from each other's or from what they were. */
class EnrolmentsTest {
  private final PaymentSide side = new PaymentSide(1);

  @Test
  void aRailThatLooksLikeAnEarlierOneFreesAndPaysNothing() {
    Receipt receipt = side.issue(Kind.PAY, "bank-0");
    side.line("bank-0").replyLoss = 1;
    assertThat(side.pay(0, receipt)).isEqualTo("in_doubt");
    Books newRail = side.moveToNewRail("bank-0", twinOf("first"));
    IntStream.range(0, PaymentSide.GATEWAYS).forEach(side::startGateway);
    side.runFor(Duration.ofSeconds(15));

    assertThat(side.pay(0, receipt)).isEqualTo("in_doubt");
    assertThat(side.pay(0, side.issue(Kind.PAY, "bank-0"))).isEqualTo("retry bank_down");
    assertThat(newRail.executions(0, 10)).isEmpty();
    assertThat(concerns(0)).singleElement().asString().contains("bank-0", "option rail");
    assertThat(side.pay(0, side.issue(Kind.PAY, "bank-1"))).isEqualTo("executed");
  }

  /** The rail that 0.2.0 used never enrolled, so its mark is free. */
  @Test
  void aRailThatLooksLikeTheOneBeforeTheUpgradeFreesNothingUntilAPersonRules() {
    Receipt receipt = side.issue(Kind.PAY, "bank-3");
    PublicPart part = receipt.publicPart();
    long old = AttemptNumber.railOf(twinOf("first"));
    long attempt =
        AttemptNumber.draw(old, SlotId.of(part).reference(side.stage.genesis), side.random).bits();
    var claim =
        new Presentation(
            SlotId.of(part),
            part.leaf().hash(),
            Presentation.SealCheck.NOT_MADE,
            new Presentation.Claim("bank-3", attempt));
    var ledger = side.ledgerAs("gateway-of-020", Role.GATEWAY);
    ledger.present(
        ledger.shardOf(SlotId.of(part)),
        List.of(new Bundle(List.of(claim), new byte[20])),
        (_, _) -> {});
    side.runFor(Duration.ofMillis(100));
    assertThat(side.state(receipt)).isEqualTo(PaymentState.Status.IN_DOUBT);
    Books newRail = side.moveToNewRail("bank-3", "first");
    IntStream.range(0, PaymentSide.GATEWAYS).forEach(side::startGateway);
    side.runFor(Duration.ofSeconds(15));

    assertThat(side.pay(0, receipt)).isEqualTo("in_doubt");
    assertThat(newRail.executions(0, 10)).isEmpty();
    assertThat(side.pay(0, side.issue(Kind.PAY, "bank-3"))).isEqualTo("executed");

    var ruling = new Settlement(SlotId.of(part), attempt, Settlement.Ending.RELEASED);
    CompletableFuture<Optional<PaymentState>> ruled =
        side.on(
            0, (core, done) -> core.inquiries().rule(ruling, false, "", done, Assertions::fail));
    assertThat(side.clock.await(ruled).orElseThrow().status())
        .isEqualTo(PaymentState.Status.UNCLAIMED);
    assertThat(side.pay(0, receipt)).isEqualTo("executed");
  }

  private static String twinOf(String rail) {
    long first = AttemptNumber.railOf(rail);
    return IntStream.iterate(0, n -> n + 1)
        .mapToObj(n -> "rail-" + n)
        .filter(name -> AttemptNumber.shareAMark(first, AttemptNumber.railOf(name)))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void aGatewayLearnsOfAFileBankThatOnlyAnotherServes() {
    var east = new Enrolment("east", AttemptNumber.railOf(Enrolment.FILE_RAIL), false);
    side.outside.execute(
        () -> side.ledgerAs("other", Role.GATEWAY).enrol(0, List.of(east), _ -> {}));
    side.runFor(Duration.ofSeconds(1));

    CompletableFuture<Optional<List<Enrolments.Unseen>>> unseen =
        side.on(0, (core, done) -> core.world().enrolments().unseenFileBanks(0, done));

    assertThat(side.clock.await(unseen)).contains(List.of(new Enrolments.Unseen("east", true)));
  }

  @Test
  void aBankWaitsForTheSealWhileAnyListedGatewaySaysSo() {
    side.patientBanks.add("bank-0");
    side.startGateway(0);
    side.patientBanks.remove("bank-0");
    side.runFor(Duration.ofSeconds(2));
    side.loopOf(0).crash();
    side.startGateway(2);
    Receipt receipt = side.issue(Kind.PAY, "bank-0");

    assertThat(List.of(side.pay(2, receipt), side.pay(1, receipt)))
        .containsOnly("retry awaiting_audit");
    assertThat(concerns(1)).singleElement().asString().contains("gateway-0", "wait_for_seal");

    side.listedGateways.remove("gateway-0");
    side.runFor(Duration.ofSeconds(2));
    assertThat(side.pay(1, receipt)).isEqualTo("executed");
    assertThat(concerns(1)).isEmpty();
  }

  @Test
  void aBankWaitsNoMoreOnceEveryGatewayHasTheSettingOff() {
    side.patientBanks.clear();
    IntStream.range(0, PaymentSide.GATEWAYS).forEach(side::startGateway);
    side.runFor(Duration.ofSeconds(2));

    assertThat(side.pay(0, side.issue(Kind.PAY, PaymentSide.PATIENT_BANK))).isEqualTo("executed");
  }

  /** They are killed as they enrol, so a dead one's call can overtake its successor's. */
  @Test
  void norWhenAKilledGatewayHasTheLastWord() {
    for (long seed = 2; seed <= 20; seed++) {
      var other = new PaymentSide(seed);
      other.patientBanks.clear();
      IntStream.range(0, PaymentSide.GATEWAYS).forEach(other::startGateway);
      other.runFor(Duration.ofSeconds(2));

      assertThat(other.pay(0, other.issue(Kind.PAY, PaymentSide.PATIENT_BANK)))
          .as("seed %d", seed)
          .isEqualTo("executed");
    }
  }

  @Test
  void gatewaysThatHaveABankSetUpDifferentlyPayNothingThereUntilOneIsGone() {
    side.line("bank-0").setup = "one directory";
    side.startGateway(0);
    side.line("bank-0").setup = "another";
    side.startGateway(1);
    side.runFor(Duration.ofSeconds(3));
    Receipt receipt = side.issue(Kind.PAY, "bank-0");

    assertThat(List.of(side.pay(0, receipt), side.pay(1, receipt))).containsOnly("retry bank_down");
    assertThat(concerns(0)).singleElement().asString().contains("gateway-1", "directory");
    assertThat(side.line("bank-0").agreed).isFalse();
    assertThat(side.pay(0, side.issue(Kind.PAY, "bank-1"))).isEqualTo("executed");

    side.loopOf(1).crash();
    side.runFor(Duration.ofSeconds(50));
    assertThat(side.line("bank-0").agreed).isTrue();
    assertThat(side.pay(0, side.issue(Kind.PAY, "bank-0"))).isEqualTo("executed");
  }

  @Test
  void aGatewayThatHasJustLearntItsSetupClaimsNothingUntilTheLedgerHasComparedIt() {
    var other =
        new Enrolment(
            "bank-0",
            Objects.requireNonNull(side.gateway(0).world().banks().get("bank-0")).desk().rail(),
            false,
            7,
            0);
    Receipt receipt = side.issue(Kind.PAY, "bank-0");
    side.listedGateways.add("other");
    side.outside.execute(
        () ->
            IntStream.range(0, PaymentSide.SHARDS)
                .forEach(
                    shard ->
                        side.ledgerAs("other", Role.GATEWAY)
                            .enrol(shard, List.of(other), _ -> {})));
    side.runFor(Duration.ofMillis(2500));

    side.line("bank-0").lateSetup = "just mounted";

    assertThat(side.pay(0, receipt)).isEqualTo("retry bank_down");
  }

  @Test
  void aBankWhoseKeyIsNotConfirmedIsNeitherPaidNorRefused() {
    side.gateway(0)
        .world()
        .banks()
        .computeIfPresent("bank-0", (name, bank) -> new ServedBank(name, null, false, bank.desk()));

    assertThat(side.pay(0, side.issue(Kind.PAY, "bank-0"))).isEqualTo("retry bank_down");
  }

  @Test
  void anExecutedReceiptStaysSpentAtAGatewayThatCouldNotCarryIt() {
    Receipt hold = side.issue(Kind.HOLD, "bank-0");
    side.sealAndAudit();
    assertThat(side.pay(0, hold)).isEqualTo("executed");
    side.runFor(Duration.ofSeconds(1));
    side.line("bank-0").kinds = EnumSet.of(Kind.PAY);
    side.gateway(2).world().banks().remove("bank-0");

    assertThat(List.of(side.pay(1, hold), side.pay(2, hold))).containsOnly("already_spent");
  }

  private List<String> concerns(int gateway) {
    return side.gateway(gateway).world().enrolments().concerns();
  }
}
