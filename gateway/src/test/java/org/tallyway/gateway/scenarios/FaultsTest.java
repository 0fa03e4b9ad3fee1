package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.PaymentState;
import org.tallyway.client.gateway.Presented;
import org.tallyway.client.payout.Priority;
import org.tallyway.gateway.bank.BankAnswer;
import org.tallyway.gateway.bank.BankDesk;
import org.tallyway.gateway.bank.ClockReading;
import org.tallyway.gateway.bank.Transfer;
import org.tallyway.gateway.doubt.Recalls;
import org.tallyway.gateway.doubt.Ruling;
import org.tallyway.ledger.MemoryShard;
import org.tallyway.ledgerapi.Bundle;
import org.tallyway.ledgerapi.Check;
import org.tallyway.ledgerapi.Departure;
import org.tallyway.ledgerapi.HeldAttempt;
import org.tallyway.ledgerapi.LedgerApi;
import org.tallyway.ledgerapi.LedgerOutcomes;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.flow.Urgency;
import org.tallyway.runtime.http.ResultSink;
import org.tallyway.sandbox.bank.Books;
import org.tallyway.spend.OpenClaim;
import org.tallyway.spend.Presentation;
import org.tallyway.spend.Settlement;
import org.tallyway.testkit.SimulatedLoop;

/** Payments while gateways, banks and ledger nodes fail. All times are simulated. */
class FaultsTest {
  private final PaymentSide side = new PaymentSide(2);
  private final BankLine bank = side.line("bank-0");
  private final Receipt receipt = side.issue(Kind.PAY, "bank-0");

  @Test
  void aLostReplyIsResolvedByAskingAndNeverBySendingAgain() {
    bank.replyLoss = 1;
    assertThat(side.pay(0, receipt)).isEqualTo("in_doubt");
    side.runFor(Duration.ofSeconds(3));
    assertThat(side.pay(1, receipt)).isEqualTo("in_doubt");
    assertThat(side.cancel(1, receipt)).isEqualTo("in_doubt");
    assertThat(side.doubts()).hasSize(1);
    bank.replyLoss = 0;
    side.runFor(Duration.ofSeconds(2));
    assertThat(side.doubts()).isEmpty();
    assertThat(side.pay(1, receipt)).isEqualTo("already_spent");
    assertThat(side.executed()).hasSize(1);
  }

  @Test
  void aDeadGatewaysClaimIsReleasedWithinFiveSecondsWithNobodyAsking() {
    claimAndDie();
    side.runFor(Duration.ofSeconds(4));
    assertThat(side.state(receipt)).isEqualTo(PaymentState.Status.UNCLAIMED);
    assertThat(side.pay(1, receipt)).isEqualTo("executed");
  }

  @Test
  void aTransferThatArrivesAfterItsAttemptWasFencedIsNotExecuted() {
    bank.delay = () -> Duration.ofSeconds(30);
    var first = side.send(0, List.of(receipt));
    side.runFor(Duration.ofMillis(100));
    side.loopOf(0).pause();
    bank.delay = () -> Duration.ofMillis(1);
    assertThat(payWithin(Duration.ofSeconds(1))).isEqualTo("executed");
    side.runFor(Duration.ofSeconds(40));
    side.loopOf(0).resume();
    assertThat(PaymentSide.describe(side.clock.await(first).getFirst())).isEqualTo("already_spent");
    assertThat(side.executed()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {3200, 4500})
  void aPaymentThatIsFencedForBeingSlowGetsLongerEachTimeAndFinishes(int transferMillis) {
    bank.transferDelay = Duration.ofMillis(transferMillis);
    for (int second = 0; second < 15; second++) {
      side.send(second % PaymentSide.GATEWAYS, List.of(receipt));
      side.runFor(Duration.ofSeconds(1));
    }
    assertThat(side.executed()).hasSize(1);
  }

  @ParameterizedTest
  @MethodSource("momentsAroundTheEndOfTheGrace")
  void aGatewayThatWaitsForARivalAndThenFencesItDoesNotBlameTheBank(long millis) {
    claimAndDie();
    side.runFor(Duration.ofMillis(millis));
    assertThat(side.pay(1, receipt)).isEqualTo("executed");
  }

  static LongStream momentsAroundTheEndOfTheGrace() {
    return LongStream.rangeClosed(0, 20)
        .map(step -> OpenClaim.GRACE_MILLIS - 20 * step)
        .flatMap(
            late ->
                LongStream.of(late, late - OpenClaim.GRACE_MILLIS + OpenClaim.UNATTENDED_MILLIS));
  }

  @Test
  void aPaymentThatWasFencedOnceStillFinishesWithinFiveSecondsOfLosingAGateway() {
    claimAndDie();
    side.runFor(Duration.ofSeconds(4));
    side.startGateway(0);
    side.runFor(Duration.ofSeconds(1));
    claimAndDie();
    assertThat(payWithin(Duration.ofSeconds(2))).isEqualTo("executed");
  }

  @Test
  void whereTheBankCannotFenceADoubtWaitsForAPerson() {
    bank.fences = false;
    claimAndDie();
    side.startGateway(0);
    side.runFor(Duration.ofSeconds(3));
    long attempt = side.doubts().getFirst().attempt();
    assertThat(release(attempt)).as("too young").isEqualTo(PaymentState.Status.IN_DOUBT);
    side.runFor(Duration.ofMinutes(1));
    assertThat(side.pay(1, receipt)).isEqualTo("in_doubt");
    assertThat(release(attempt + 1)).as("another attempt").isEqualTo(PaymentState.Status.IN_DOUBT);
    assertThat(release(attempt)).isEqualTo(PaymentState.Status.UNCLAIMED);
    assertThat(side.pay(1, receipt)).isEqualTo("executed");
  }

  @Test
  void aGatewayThatFreezesAsItSendsPaysNothingAfterARuling() {
    bank.fences = false;
    Duration freeze = Duration.ofSeconds(30);
    bank.delay = () -> freeze;
    side.send(0, List.of(receipt));
    side.runFor(Duration.ofMillis(100));
    SimulatedLoop frozen = side.loopOf(0);
    frozen.pause();
    bank.delay = () -> Duration.ofMillis(1);
    side.runFor(Duration.ofSeconds(15));
    assertThat(side.executed()).as("the ruling is true").isEmpty();
    assertThat(rule(Ruling.NOT_EXECUTED, false, "")).contains("gateway-0 may still send");
    assertThat(rule(Ruling.REJECTED, true, "")).contains("gateway-0 may still send");
    assertThat(side.pay(1, receipt)).isEqualTo("in_doubt");

    side.runFor(freeze);
    frozen.resume();

    assertThat(side.pay(1, receipt)).isEqualTo("already_spent");
    assertThat(side.executed()).hasSize(1);
  }

  @Test
  void aRulingIsTakenOnceItsGatewayHasGivenTheTransferUp() {
    bank.fences = false;
    bank.timeout = Duration.ofSeconds(25);
    bank.requestLoss = 1;
    side.send(0, List.of(receipt));
    side.runFor(Duration.ofMillis(100));
    bank.requestLoss = 0;
    // It stops attending the claim, and still has the request out.
    side.loopOf(0).pause();
    side.runFor(Duration.ofSeconds(15));
    assertThat(rule(Ruling.NOT_EXECUTED, false, "")).contains("may still send");
    side.loopOf(0).resume();
    side.runFor(Duration.ofSeconds(5));
    assertThat(side.doubts()).as("it attends the claim again").isEmpty();

    side.runFor(Duration.ofSeconds(10));
    assertThat(rule(Ruling.NOT_EXECUTED, false, "")).isEqualTo("UNCLAIMED");
    assertThat(side.pay(1, receipt)).isEqualTo("executed");
  }

  @Test
  void onlyAPersonCanSayThatAGatewayOnAnotherMachineIsGone() {
    bank.fences = false;
    claimAndDie();
    side.startGatewayOn("another machine", 0);
    side.runFor(Duration.ofMinutes(1));
    assertThat(rule(Ruling.NOT_EXECUTED, false, "")).contains("--gone-gateway gateway-0");
    assertThat(rule(Ruling.NOT_EXECUTED, false, "gateway-2")).contains("may still send");
    assertThat(rule(Ruling.NOT_EXECUTED, false, "gateway-0")).isEqualTo("UNCLAIMED");
    assertThat(side.pay(1, receipt)).isEqualTo("executed");
  }

  @Test
  void aRulingOfExecutedWaitsForNoGateway() {
    bank.fences = false;
    claimAndDie();
    side.runFor(Duration.ofSeconds(15));
    assertThat(rule(Ruling.EXECUTED, false, "")).isEqualTo("EXECUTED");
  }

  @Test
  void aRequestOfTheLogsThatWasHeldUpIsNotPaidOnceItsSlotIsParked() {
    side.loopOf(0).pause();
    CompletableFuture<List<PaymentResult>> heldUp = payForLog(0);
    assertThat(park(true)).isEqualTo(PaymentOutcome.NOT_SENT);
    side.loopOf(0).resume();
    assertThat(awaitOne(heldUp)).isEqualTo("refused parked");
    assertThat(side.executed()).isEmpty();

    assertThat(park(false)).isEqualTo(PaymentOutcome.NOT_SENT);
    assertThat(awaitOne(payForLog(0))).isEqualTo("executed");
  }

  @Test
  void aRequestOfTheLogsThatLayUnreadWhileItsGatewayStoodStillIsNotPaidThoughNothingIsParked() {
    side.loopOf(0).pause();
    CompletableFuture<List<PaymentResult>> heldUp = payForLog(0);
    side.runFor(Duration.ofSeconds(8));
    side.loopOf(0).resume();
    assertThat(awaitOne(heldUp)).isEqualTo("retry overloaded");
    assertThat(side.executed()).isEmpty();

    side.runFor(Duration.ofSeconds(1));
    assertThat(awaitOne(payForLog(0))).isEqualTo("executed");
  }

  @Test
  void aPersonCanStillPayAParkedReceiptAndTheLogThenHearsOfIt() {
    assertThat(park(true)).isEqualTo(PaymentOutcome.NOT_SENT);
    assertThat(side.pay(2, receipt)).isEqualTo("executed");
    assertThat(awaitOne(payForLog(0))).isEqualTo("already_spent");
    assertThat(park(true)).isNotEqualTo(PaymentOutcome.NOT_SENT);
  }

  @Test
  void aRulingLiftsNoParkingSinceOnlyTheLedgerKnowsWhetherThatWasLifted() {
    assertThat(park(true)).isEqualTo(PaymentOutcome.NOT_SENT);
    fallIntoARollbacksDoubt();

    assertThat(rule(Ruling.NOT_EXECUTED, false, "")).isEqualTo("UNCLAIMED");

    assertThat(awaitOne(payForLog(0))).isEqualTo("refused parked");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTransferIsTakenBackUnlessItHasLeftInItsFile(boolean left) {
    bank.fences = false;
    claimAndDie();
    side.runFor(Duration.ofSeconds(3));
    OpenClaim held = side.doubts().getFirst();
    String name = left ? Departure.handedOver("file", "ticket") : "file";
    name(held, Departure.UNNAMED, name, name);
    takeBack();

    name(held, "file", Departure.CANCELLED, left ? name : Departure.CANCELLED);

    assertThat(takeBack().outcome())
        .isEqualTo(left ? PaymentOutcome.IN_DOUBT : PaymentOutcome.NOT_SENT);
  }

  private PaymentReport takeBack() {
    List<SlotId> slots = List.of(SlotId.of(receipt.publicPart()));
    CompletableFuture<List<PaymentReport>> reports =
        side.on(
            1,
            (core, done) ->
                Recalls.withdraw(core.world(), slots, core.world().ledger()::takeBack, done));
    return side.clock.await(reports).getFirst();
  }

  private void name(OpenClaim held, String expected, String file, String answer) {
    var step =
        new Departure(new HeldAttempt(held.slot(), held.attempt()), held.bank(), expected, file);
    CompletableFuture<Optional<List<String>>> names =
        side.on(
            1,
            (core, done) -> {
              LedgerApi ledger = core.world().ledger();
              ledger.depart(ledger.shardOf(held.slot()), List.of(step), done);
            });
    assertThat(side.clock.await(names)).contains(List.of(answer));
  }

  @Test
  void aCancellationThatARollbackLostEndsAsCancelled() {
    fallIntoARollbacksDoubt();
    var ruling = Settlement.ofForgottenCancellation(SlotId.of(receipt.publicPart()));

    side.clock.await(
        side.<Optional<PaymentState>>on(
            1, (core, done) -> core.inquiries().rule(ruling, false, "", done, Assertions::fail)));

    assertThat(side.pay(2, receipt)).isEqualTo("refused cancelled, never spendable");
  }

  private void fallIntoARollbacksDoubt() {
    side.sealAndAudit();
    int shard = side.ledgerAs("reader", Role.GATEWAY).shardOf(SlotId.of(receipt.publicPart()));
    MemoryShard.resume(Objects.requireNonNull(side.ledgers.get(PaymentSide.replica(shard, 0))), 1);
    side.runFor(Duration.ofSeconds(4));
    assertThat(awaitOne(payForLog(0))).startsWith("in_doubt");
    side.runFor(Duration.ofSeconds(15));
  }

  private CompletableFuture<List<PaymentResult>> payForLog(int gateway) {
    return new SentBatch(side, gateway, List.of(receipt)).first.thenApply(List::of);
  }

  private PaymentOutcome park(boolean parked) {
    List<SlotId> slots = List.of(SlotId.of(receipt.publicPart()));
    CompletableFuture<List<PaymentReport>> reports =
        side.on(
            1,
            (core, done) ->
                LedgerOutcomes.read(
                    core.world().ledger(),
                    slots,
                    (shard, own, ready) -> core.world().ledger().park(shard, own, parked, ready),
                    done));
    return side.clock.await(reports).getFirst().outcome();
  }

  /** Rules on the one doubt, and gives its status afterwards, or why that was declined. */
  private String rule(Ruling ruling, boolean overruleBank, String goneGateway) {
    OpenClaim doubt = side.doubts().getFirst();
    var settlement = new Settlement(doubt.slot(), doubt.attempt(), ruling.ending());
    return side.clock.await(
        side.<String>on(
            1,
            (core, done) ->
                core.inquiries()
                    .rule(
                        settlement,
                        overruleBank,
                        goneGateway,
                        state -> done.accept(state.orElseThrow().status().name()),
                        done)));
  }

  @Test
  void aPendingPaymentIsListedOnceItsBankDisputesItAndIsNotSentAgain() {
    bank.says = BankAnswer.PENDING;
    assertThat(side.pay(0, receipt)).isEqualTo("in_doubt");
    side.runFor(Duration.ofSeconds(10));
    assertThat(side.doubts()).isEmpty();
    bank.says = BankAnswer.DISPUTED;
    side.runFor(Duration.ofSeconds(30));
    assertThat(side.doubts()).hasSize(1);
    assertThat(side.pay(1, receipt)).isEqualTo("in_doubt");
    assertThat(bank.lists).hasSize(1);
  }

  @Test
  void aPaymentInDoubtIsNotMadeAgainOverTheBanksNewRail() {
    bank.replyLoss = 1;
    assertThat(side.pay(0, receipt)).isEqualTo("in_doubt");
    Books newRail = side.moveToNewRail("bank-0");
    side.startGateway(0);
    side.startGateway(1);
    side.runFor(Duration.ofMinutes(1));
    assertThat(side.pay(0, receipt)).isEqualTo("in_doubt");
    assertThat(side.cancel(1, receipt)).isEqualTo("in_doubt");
    assertThat(newRail.executions(0, 10)).isEmpty();
    assertThat(side.pay(0, side.issue(Kind.PAY, "bank-0"))).isEqualTo("executed");

    bank.replyLoss = 0;
    side.runFor(Duration.ofSeconds(10));
    assertThat(side.pay(0, receipt)).as("settled by the old rail").isEqualTo("already_spent");
    assertThat(side.executed()).hasSize(1);
  }

  @Test
  void theBanksAnswerOverrulesAPerson() {
    bank.replyLoss = 1;
    assertThat(side.pay(0, receipt)).isEqualTo("in_doubt");
    side.runFor(Duration.ofSeconds(11));
    long attempt = side.doubts().getFirst().attempt();
    bank.replyLoss = 0;
    assertThat(release(attempt)).isEqualTo(PaymentState.Status.EXECUTED);
  }

  @Test
  void nothingStaysClaimedForABankThatIsDown() {
    bank.down = true;
    assertThat(side.pay(0, receipt)).isEqualTo("retry bank_down");
    assertThat(side.state(receipt)).isEqualTo(PaymentState.Status.UNCLAIMED);
    assertThat(side.pay(0, side.issue(Kind.PAY, "bank-1"))).isEqualTo("executed");
    bank.down = false;
    side.runFor(Duration.ofMillis(500));
    assertThat(side.pay(0, receipt)).isEqualTo("executed");
  }

  @Test
  void aSlowBankHoldsUpNoOtherBanksPayment() {
    bank.delay = () -> Duration.ofSeconds(2);
    assertThat(side.pay(0, receipt)).isEqualTo("executed");
    var mixed =
        side.send(0, List.of(side.issue(Kind.PAY, "bank-0"), side.issue(Kind.PAY, "bank-1")));
    var apart = side.send(0, List.of(side.issue(Kind.PAY, "bank-1")));
    side.runFor(Duration.ofMillis(50));
    assertThat(apart).isDone();
    assertThat(side.executed()).hasSize(3);
    assertThat(side.clock.await(mixed).stream().map(PaymentSide::describe))
        .containsExactly("executed", "executed");
    assertThat(side.executed()).hasSize(4).doesNotHaveDuplicates();
  }

  @Test
  void aSlowBankHoldsUpNoOtherBanksResultInTheSameList() {
    bank.delay = () -> Duration.ofSeconds(2);
    assertThat(side.pay(0, receipt)).isEqualTo("executed");
    List<Presented> mixed =
        Stream.of("bank-0", "bank-1")
            .map(to -> new Presented(side.issue(Kind.PAY, to).format()))
            .toList();
    var heard = new ArrayList<String>();
    ResultSink<PaymentReply> sink =
        (index, reply) -> heard.add(index + " " + PaymentSide.describe(reply.result()));
    side.loopOf(0).execute(() -> side.gateway(0).payments().pay(mixed, Urgency.INSTANT, sink));
    side.runFor(Duration.ofMillis(50));
    assertThat(heard).containsExactly("1 executed");
    side.runFor(Duration.ofSeconds(5));
    assertThat(heard).containsExactly("1 executed", "0 executed");
  }

  @Test
  void aSlowBankThatIsBackedUpHasTheNextPaymentTurnedAwayUnclaimed() {
    bank.transferDelay = Duration.ofSeconds(4);
    trickle(1);
    side.runFor(Duration.ofSeconds(1));
    side.send(0, Priority.INSTANT, side.issue(PaymentSide.IN_HAND_LIMIT - 1, "bank-0"));
    side.runFor(Duration.ofMillis(100));
    var result = side.send(0, List.of(receipt));
    side.runFor(Duration.ofMillis(50));
    assertThat(result).isDone();
    assertThat(awaitOne(result)).isEqualTo("retry overloaded");
    assertThat(side.pay(0, side.issue(Kind.PAY, "bank-1"))).isEqualTo("executed");
    assertThat(side.state(receipt)).isEqualTo(PaymentState.Status.UNCLAIMED);
  }

  @Test
  void aBankThatStallsForAMomentHasNoPaymentTurnedAway() {
    bank.delay = () -> Duration.ofMillis(1500);
    var results = trickle(10);
    assertThat(results.stream().map(this::awaitOne)).containsOnly("executed");
    assertThat(side.executed()).hasSize(10).doesNotHaveDuplicates();
  }

  @Test
  void aPaymentWaitsUnclaimedForRoomAtASlowBank() {
    bank.timeout = Duration.ofSeconds(25);
    bank.delay = () -> Duration.ofSeconds(20);
    trickle(4);
    side.runFor(Duration.ofSeconds(1));
    var result = side.send(0, List.of(receipt));
    side.runFor(Duration.ofSeconds(10));
    assertThat(side.state(receipt)).isEqualTo(PaymentState.Status.UNCLAIMED);
    assertThat(awaitOne(result)).isEqualTo("executed");
  }

  @Test
  void aBankThatMissesOneRequestAndAnswersItsProbeIsNeverCalledDown() {
    bank.requestLoss = 1;
    bank.probeDelay = Duration.ofSeconds(1);
    trickle(1);
    bank.requestLoss = 0;
    side.runFor(Duration.ofSeconds(5));
    assertThat(side.pay(0, receipt)).isEqualTo("executed");
  }

  @Test
  void aSilentBankIsSentNothingThatQueuedBehindItsUnansweredRequests() {
    bank.fences = false;
    bank.frozen = true;
    var results = trickle(20);
    assertThat(results.subList(4, 20).stream().map(this::awaitOne)).containsOnly("retry bank_down");
    assertThat(bank.lists).containsExactly(1, 1, 1, 1);
    side.runFor(Duration.ofMillis(OpenClaim.GRACE_MILLIS));
    assertThat(side.doubts()).hasSize(4);
  }

  @Test
  void aLeaderThatFallsSilentCostsOnlyTheElection() {
    side.cutOff.add(PaymentSide.replica(0, 0));
    var result = side.send(0, List.of(receipt));
    side.runFor(Duration.ofMillis(300));
    side.groups.getFirst().elect(PaymentSide.replica(0, 2));
    assertThat(side.clock.runUntil(result::isDone, Duration.ofMillis(50))).isTrue();
    assertThat(result.join().getFirst()).isInstanceOf(PaymentResult.Executed.class);
  }

  @Test
  void aCutOffGatewayOnlyDelays() {
    side.cutOff.add("gateway-0");
    assertThat(side.pay(0, receipt)).isEqualTo("retry ledger_unreachable");
    assertThat(side.executed()).isEmpty();
    side.cutOff.clear();
    assertThat(side.pay(0, receipt)).isEqualTo("executed");
  }

  @Test
  void aCancellationIsInDoubtWhileNoWatchCanWitnessIt() {
    side.cutOff.add("watch");
    assertThat(side.cancel(0, receipt)).isEqualTo("in_doubt");
    assertThat(side.pay(1, receipt)).isEqualTo("in_doubt");
    assertThat(side.state(receipt)).isEqualTo(PaymentState.Status.IN_DOUBT);
    Receipt another = side.issue(Kind.PAY, "bank-0");
    assertThat(side.pay(1, another)).isEqualTo("retry ledger_unreachable");
    assertThat(side.executed()).isEmpty();
    side.cutOff.clear();
    side.runFor(Duration.ofSeconds(3));
    assertThat(side.pay(1, another)).isEqualTo("executed");
    assertThat(side.pay(1, receipt)).isEqualTo("refused cancelled, never spendable");
  }

  @Test
  void aClaimThatNeverLeftLeavesNothingToRelease() {
    side.groups.forEach(group -> group.elect("nobody"));
    side.runFor(Duration.ofSeconds(1));
    assertThat(side.pay(0, receipt)).isEqualTo("retry ledger_unreachable");
    assertThat(side.gateway(0).settler().unrecorded()).isZero();
  }

  @Test
  void onlyGatewaysClaimAndOnlyPinnedWatchesCheck() {
    var claim =
        new Presentation(
            SlotId.FIRST, Hash.ZERO, Presentation.SealCheck.NOT_MADE, new Presentation.Cancel());
    var answered = new ArrayList<Boolean>();
    for (Role role : List.of(Role.LOG, Role.WATCH)) {
      side.ledgerAs("other-" + role, role)
          .present(
              0,
              List.of(new Bundle(List.of(claim), new byte[0])),
              (reply, _) -> answered.add(reply.isPresent()));
    }
    for (Role role : List.of(Role.LOG, Role.WATCH, Role.GATEWAY)) {
      side.ledgerAs("unpinned-" + role, role)
          .beginCheck(0, new Check.Begin(0, 5), reply -> answered.add(reply.isPresent()));
    }
    side.runFor(Duration.ofSeconds(2));
    assertThat(answered).hasSize(5).containsOnly(false);
    assertThat(side.pay(0, receipt)).isEqualTo("executed");
  }

  /** Sends one gateway single payments, five a second. */
  private List<CompletableFuture<List<PaymentResult>>> trickle(int count) {
    var results = new ArrayList<CompletableFuture<List<PaymentResult>>>();
    for (int i = 0; i < count; i++) {
      results.add(side.send(0, List.of(side.issue(Kind.PAY, "bank-0"))));
      side.runFor(Duration.ofMillis(200));
    }
    return results;
  }

  private String payWithin(Duration limit) {
    var result = side.send(1, List.of(receipt));
    assertThat(side.clock.runUntil(result::isDone, limit)).isTrue();
    return awaitOne(result);
  }

  private String awaitOne(CompletableFuture<List<PaymentResult>> result) {
    return PaymentSide.describe(side.clock.await(result).getFirst());
  }

  private void claimAndDie() {
    bank.requestLoss = 1;
    side.send(0, List.of(receipt));
    side.runFor(Duration.ofMillis(100));
    side.loopOf(0).crash();
    bank.requestLoss = 0;
    assertThat(side.state(receipt)).isEqualTo(PaymentState.Status.IN_DOUBT);
  }

  private PaymentState.Status release(long attempt) {
    var ruling =
        new Settlement(SlotId.of(receipt.publicPart()), attempt, Ruling.NOT_EXECUTED.ending());
    CompletableFuture<Optional<PaymentState>> after =
        side.on(
            1, (core, done) -> core.inquiries().rule(ruling, false, "", done, Assertions::fail));
    return side.clock.await(after).orElseThrow().status();
  }

  @Test
  void aGrantIsNotUsedAfterItsMachineHasSlept() {
    var desk = new BankDesk(side.loopOf(0), bank.adapterOn(side.loopOf(0)));
    ClockReading claimed = ClockReading.on(side.loopOf(0));
    // Only the calendar counts a sleep.
    side.loopOf(0).skewUtc(Duration.ofMinutes(1));
    var answer = new CompletableFuture<BankAnswer>();
    assertThat(desk.book(Priority.INSTANT)).isTrue();
    desk.handOver(
        new Transfer(desk.newAttempt("TW-1", side.random), receipt.open()),
        claimed,
        answer::complete);

    assertThat(side.clock.await(answer)).isEqualTo(BankAnswer.NOT_EXECUTED);
    assertThat(side.executed()).isEmpty();
  }
}
