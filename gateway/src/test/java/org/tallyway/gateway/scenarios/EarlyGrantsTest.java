package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.gateway.PaymentState;
import org.tallyway.ledgerapi.Check;
import org.tallyway.ledgerapi.OutcomeQuery;
import org.tallyway.protocol.amendment.ShardMap;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.runtime.config.Role;
import org.tallyway.spend.OpenClaim;
import org.tallyway.testkit.replication.MemoryGroup;

/** Payments that the log guessed, rightly or wrongly. A stalled group stands for a distant one. */
class EarlyGrantsTest {
  private static final Duration MOMENT = Duration.ofMillis(20);

  private final PaymentSide side = new PaymentSide(1);
  private final Receipt receipt;
  private final Receipt rival;
  private final int shard;
  private final MemoryGroup group;

  EarlyGrantsTest() {
    // Each gateway finds the shard's leader first.
    Receipt first = side.issue(Kind.PAY, "bank-1");
    for (int gateway = 0; gateway < PaymentSide.GATEWAYS; gateway++) {
      side.pay(gateway, first);
    }
    side.runFor(Duration.ofMillis(100));
    receipt = side.issue(Kind.PAY, "bank-1");
    rival = side.stage.rivalOf(receipt);
    shard = SlotId.of(receipt.publicPart()).run().shard(ShardMap.of(PaymentSide.SHARDS));
    group = side.groups.get(shard);
  }

  @Test
  void aRightGuessIsPaidByAnyGatewayWithNoFurtherQuorum() {
    guess(receipt);
    group.stall();
    assertThat(payAtOnce(1, receipt)).isEqualTo("executed");
    var second = side.send(2, List.of(receipt));
    side.runFor(MOMENT);
    group.flow();
    assertThat(describe(second)).isEqualTo("already_spent");
    assertPaidOnce(receipt);
  }

  @Test
  void nothingIsPaidBeforeAQuorumHasTheEarmark() {
    group.stall();
    guess(receipt);
    var result = side.send(1, List.of(receipt));
    side.runFor(MOMENT);
    assertThat(side.executed()).doesNotContain(receipt.open().id());
    group.flow();
    group.stall();
    side.runFor(MOMENT);
    assertThat(result).isDone();
    assertThat(describe(result)).isEqualTo("executed");
  }

  @Test
  void aWrongGuessShowsNowhereAndDelaysNothing() {
    guess(rival);
    assertThat(side.state(receipt)).isEqualTo(PaymentState.Status.UNCLAIMED);
    assertThat(outcome(Optional.empty())).isEqualTo(PaymentOutcome.NOT_SENT);
    assertThat(payAtOnce(1, receipt)).isEqualTo("executed");
    side.sealAndAudit();
    assertThat(side.contradicted).isEmpty();
  }

  @Test
  void aWrongGuessThatOutlivesItsLeaderCostsOnlyTime() {
    guess(rival);
    loseLeader();
    assertThat(side.doubts()).isEmpty();
    assertThat(outcome(Optional.of(receipt))).isEqualTo(PaymentOutcome.NOT_SENT);
    assertThat(outcome(Optional.empty())).isIn(PaymentOutcome.UNKNOWN, PaymentOutcome.NOT_SENT);
    assertThat(side.pay(1, receipt)).isEqualTo("executed");
    side.sealAndAudit();
    assertThat(side.contradicted).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOrphanWhoseBankIsDownIsListedAsInDoubt(boolean rightGuess) {
    guess(rightGuess ? receipt : rival);
    side.lines.values().forEach(line -> line.down = true);
    loseLeader();
    side.runFor(Duration.ofSeconds(5));
    assertThat(outcome(Optional.empty())).isEqualTo(PaymentOutcome.IN_DOUBT);
    assertThat(side.doubts()).map(OpenClaim::slot).containsExactly(SlotId.of(receipt.publicPart()));

    side.lines.values().forEach(line -> line.down = false);
    side.runFor(Duration.ofSeconds(10));
    assertThat(outcome(Optional.empty())).isEqualTo(PaymentOutcome.NOT_SENT);
    assertThat(side.pay(1, receipt)).isEqualTo("executed");
  }

  @Test
  void aGuessThatNobodyTakesUpIsWithdrawnWithoutAskingItsBank() {
    guess(rival);
    side.runFor(Duration.ofSeconds(1));
    side.line("bank-0").down = true;
    loseLeader();
    assertThat(payAtOnce(1, receipt)).isEqualTo("executed");
  }

  @Test
  void aCancellationThatIsAheadInTheLogWins() {
    guess(receipt);
    group.stall();
    var cancellation = side.sendCancellation(0, List.of(receipt));
    side.runFor(MOMENT);
    var payment = side.send(1, List.of(receipt));
    side.runFor(MOMENT);
    group.flow();
    assertThat(describe(cancellation)).isEqualTo("cancelled");
    assertThat(describe(payment)).isEqualTo("refused cancelled, never spendable");
    assertThat(side.executed()).doesNotContain(receipt.open().id());
  }

  @Test
  void aPaymentWhoseLeaderAndGatewayAreLostIsNotMadeAgain() {
    payEarlyAndLoseBoth(receipt);
    assertThat(side.cancel(2, receipt)).isEqualTo("already_spent");
    assertThat(side.pay(2, receipt)).isEqualTo("already_spent");
    assertPaidOnce(receipt);
  }

  @Test
  void norIsOneWhoseClaimItsLeaderCouldNotAppend() {
    guess(receipt);
    group.refuseNext();
    assertThat(payAtOnce(1, receipt)).isEqualTo("executed");
    side.startGateway(1);
    assertThat(side.pay(2, receipt)).isEqualTo("already_spent");
    assertPaidOnce(receipt);
  }

  @Test
  void aPaymentThatTheSealContradictsYieldsEvidenceThoughNoQuorumSawItsReceipt() {
    payEarlyAndLoseBoth(rival);
    assertThat(side.pay(2, receipt)).isEqualTo("refused slot_conflict, never spendable");
    side.sealAndAudit();
    assertThat(side.contradicted).containsExactly(rival.publicPart());
    side.sealAndAudit();
    assertThat(side.contradicted).hasSize(1);
    assertThat(side.executed()).doesNotContain(receipt.open().id());
  }

  @Test
  void aContradictedPaymentYieldsEvidenceThoughItsLeadersDiskIsLost() {
    payEarlyAndLoseBoth(rival);

    assertThat(evidenceWithoutTheOldLeader()).containsExactly(rival.publicPart());
  }

  @Test
  void soItDoesIfItsGatewayReachesTheOtherReplicasOnlyLater() {
    payEarlyOutOfTheFollowersReach();
    side.runFor(Duration.ofSeconds(3));
    side.cutOff.clear();
    loseLeader();

    assertThat(evidenceWithoutTheOldLeader()).containsExactly(rival.publicPart());
  }

  /** Expected to fail: in one round, nothing that is signed can have left the site. */
  @Test
  void andIfTheWholeSiteIsLost() {
    payEarlyOutOfTheFollowersReach();
    side.startGateway(1);
    side.runFor(MOMENT);
    side.cutOff.clear();
    loseLeader();

    List<PublicPart> evidence = evidenceWithoutTheOldLeader();
    assertThatThrownBy(() -> assertThat(evidence).containsExactly(rival.publicPart()))
        .as("a known issue; once it is fixed, assert this directly")
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void noReplicaKeepsACopyOfAClaimThatReachedIt() {
    guess(receipt);
    assertThat(payAtOnce(1, receipt)).isEqualTo("executed");
    side.runFor(Duration.ofSeconds(2));

    var strays = new ArrayList<PublicPart>();
    side.ledgerAs("watch", Role.WATCH).early().strays(shard, new Check.Begin(0, 1), strays::addAll);
    side.runFor(Duration.ofSeconds(1));
    assertThat(strays).isEmpty();
  }

  private void payEarlyOutOfTheFollowersReach() {
    guess(rival);
    group.stall();
    side.cutOff.addAll(List.of(PaymentSide.replica(shard, 1), PaymentSide.replica(shard, 2)));
    assertThat(payAtOnce(1, rival)).isEqualTo("executed");
  }

  private List<PublicPart> evidenceWithoutTheOldLeader() {
    side.cutOff.add(PaymentSide.replica(shard, 0));
    side.runFor(Duration.ofSeconds(5));
    assertThat(side.pay(2, receipt)).isEqualTo("refused slot_conflict, never spendable");
    side.sealAndAudit();
    assertThat(side.executed()).contains(rival.open().id()).doesNotContain(receipt.open().id());
    return side.contradicted;
  }

  @Test
  void aReadDoesNotMissAnEarlyGrant() {
    guess(receipt);
    group.stall();
    assertThat(payAtOnce(1, receipt)).isEqualTo("executed");
    var read = readOutcome(Optional.empty());
    side.runFor(MOMENT);
    group.flow();
    assertThat(side.clock.await(read).orElseThrow().getFirst().outcome())
        .isIn(PaymentOutcome.AT_BANK, PaymentOutcome.PAID);
  }

  @Test
  void aBankWithoutFencesTakesNoGuess() {
    side.line("bank-1").fences = false;
    assertThat(side.clock.await(side.guess(0, receipt))).containsExactly(false);
  }

  @Test
  void anAttemptThatWasDrawnForAnotherRailIsNotSent() {
    guess(receipt);
    var newRail = side.moveToNewRail("bank-1");
    side.startGateway(1);
    side.runFor(Duration.ofMillis(300));
    side.line("bank-1").replyLoss = 0.999;
    side.pay(1, receipt);
    side.line("bank-1").replyLoss = 0;
    side.runFor(Duration.ofSeconds(30));
    assertThat(side.pay(0, receipt)).isEqualTo("already_spent");
    assertThat(newRail.executions(0, 10)).hasSize(1);
    assertThat(side.executed()).doesNotContain(receipt.open().id());
  }

  private void guess(Receipt guessed) {
    assertThat(side.clock.await(side.guess(0, guessed))).containsExactly(true);
    side.runFor(MOMENT);
  }

  private String payAtOnce(int gateway, Receipt paid) {
    var result = side.send(gateway, List.of(paid));
    side.runFor(MOMENT);
    assertThat(result).isDone();
    return describe(result);
  }

  private void payEarlyAndLoseBoth(Receipt paid) {
    guess(paid);
    group.stall();
    assertThat(payAtOnce(1, paid)).isEqualTo("executed");
    side.startGateway(1);
    loseLeader();
  }

  private void loseLeader() {
    group.elect(PaymentSide.replica(shard, 1));
    side.runFor(Duration.ofMillis(1));
  }

  private String describe(CompletableFuture<List<PaymentResult>> results) {
    return PaymentSide.describe(side.clock.await(results).getFirst());
  }

  private void assertPaidOnce(Receipt paid) {
    assertThat(side.executed()).containsOnlyOnce(paid.open().id());
  }

  private PaymentOutcome outcome(Optional<Receipt> sealed) {
    return side.clock.await(readOutcome(sealed)).orElseThrow().getFirst().outcome();
  }

  private CompletableFuture<Optional<List<PaymentReport>>> readOutcome(Optional<Receipt> sealed) {
    var query =
        new OutcomeQuery(
            SlotId.of(receipt.publicPart()), sealed.map(its -> its.publicPart().leaf().hash()));
    return side.on(2, (core, done) -> core.world().ledger().outcomes(shard, List.of(query), done));
  }
}
