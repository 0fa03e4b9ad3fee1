package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.OwnWait;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.PayoutRules;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.flow.Urgency;

/** A file with more for one bank than its rate limit has room for. Times are simulated. */
class BackedUpBankTest {
  private static final String HEALTHY_BANK = "bank-1";
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final int SECONDS_OF_WORK = 20;

  private final Rig rig = new Rig(1, 1);
  private long lineEndsAt = rig.clock.nanoTime();

  @ParameterizedTest
  @ValueSource(ints = {25, 200})
  void itsPayoutsArePendingAtOnceAndTheBacklogKeepsItsLimitFull(int limit) {
    rig.nodes.forEach(
        node ->
            node.operator.updateBanks(Map.of(Rig.BANK, rig.bankKey, HEALTHY_BANK, rig.bankKey)));
    rig.gateway.script =
        receipt ->
            receipt.open().bank().equals(HEALTHY_BANK) || joinsLine(limit)
                ? Optional.empty()
                : Optional.of(
                    new PaymentReply(
                        new PaymentResult.Retry(PaymentResult.Delay.OVERLOADED, "", 500)));
    int healthy = 200;
    int limited = SECONDS_OF_WORK * limit;
    List<Decision> file = new ArrayList<>(RigEngine.decisions(Rig.BANK, limited));
    file.addAll(RigEngine.decisions(HEALTHY_BANK, healthy));

    List<PaymentOutcome> told = new ArrayList<>();
    RigNode node = rig.node(2);
    node.core
        .payouts()
        .pay(
            node.loop,
            file,
            Urgency.BULK,
            Duration.ofSeconds(30),
            (_, result) -> told.add(((PayoutResult.Logged) result).outcome()));
    rig.run(0.4);
    assertThat(told).hasSameSizeAs(file);
    assertThat(told).filteredOn(PaymentOutcome.NOT_SENT::equals).hasSizeGreaterThan(18 * limit);

    rig.run(SECONDS_OF_WORK - 2);
    assertThat(rig.gateway.paidSlots.size() - healthy).isGreaterThan((SECONDS_OF_WORK - 2) * limit);
    rig.run(4);
    assertThat(rig.gateway.paidSlots).hasSameSizeAs(file);
    assertThat(rig.gateway.presented).as("no storm of retries").isLessThan(5 * file.size());
  }

  @ParameterizedTest
  @EnumSource(OwnWait.class)
  void rowsThatWaitForTheirOwnReasonHoldUpNoLaterFile(OwnWait why) {
    var engine = new RigEngine(rig, rig.node(2));
    keepWaiting(why, row -> !row.id().startsWith("sound"), 25);
    engine.send(RigEngine.decisions(Rig.BANK, 10_000));
    rig.run(5);
    engine.send(IntStream.range(0, 300).mapToObj(i -> Rig.decision("sound" + i)).toList());
    rig.run(15);
    assertThat(rig.gateway.paidSlots).hasSize(300);

    long before = rig.gateway.presented;
    rig.run(10);
    assertThat(rig.gateway.presented - before).as("no storm of retries").isBetween(1L, 2000L);

    keepWaiting(why, _ -> false, 2000);
    rig.run(10);
    assertThat(rig.gateway.paidSlots).hasSize(10_300);
  }

  @Test
  void aRowThatIsRefusedForTenMinutesUnderAnUnclearCodeIsListedWithIt() {
    rig.nodes.forEach(node -> node.maxPayoutAge = PayoutRules.USUAL_MAX_AGE);
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(RigNode::restart);
    rig.node(0).lead();
    rig.run(3);
    var engine = new RigEngine(rig, rig.node(2));
    rig.gateway.script =
        receipt ->
            Optional.of(
                new PaymentReply(
                    OwnWait.REFUSED.answer(
                        Optional.of("MS03").filter(_ -> receipt.open().id().equals("unclear")))));
    engine.send(List.of(Rig.decision("unclear"), Rig.decision("blocked")));
    rig.run(590);
    assertThat(engine.lookUp("unclear").remarks()).isEqualTo(Remarks.NONE);

    rig.run(40);
    assertThat(engine.lookUp("unclear").remarks())
        .isEqualTo(new Remarks(Optional.of(WaitReason.REFUSED), "MS03", 0));
    assertThat(engine.lookUp("blocked").remarks()).isEqualTo(Remarks.NONE);

    rig.gateway.script = _ -> Optional.empty();
    rig.run(30);
    assertThat(rig.gateway.paidSlots).as("it waits for a person").hasSize(1);
    assertThat(rig.clock.await(engine.lookUps().resume(List.of("unclear"))).count()).isOne();
    rig.run(30);
    assertThat(engine.lookUp("unclear").outcome()).isEqualTo(PaymentOutcome.PAID);
    assertThat(engine.lookUp("unclear").remarks()).isEqualTo(Remarks.NONE);
  }

  @Test
  void aCurrencyThatIsFundedAgainWaitsForNoOther() {
    var engine = new RigEngine(rig, rig.node(2));
    keepWaiting(OwnWait.UNFUNDED, _ -> true, 100);
    engine.send(RigEngine.decisions(Rig.BANK, 10_000));
    engine.send(
        IntStream.range(0, 300)
            .mapToObj(
                i ->
                    new Decision(
                        "usd" + i, "w", Kind.PAY, 100, "USD", Rig.BANK, "A1", null, null, null))
            .toList());
    rig.run(5);

    keepWaiting(OwnWait.UNFUNDED, row -> row.currency().equals("EUR"), 100);
    rig.run(8);

    assertThat(rig.gateway.paidSlots).hasSize(300);
  }

  private void keepWaiting(OwnWait why, Predicate<Decision> waits, int limit) {
    rig.gateway.script =
        receipt ->
            waits.test(receipt.open())
                ? Optional.of(new PaymentReply(why.answer()))
                : Optional.of(
                        new PaymentReply(
                            new PaymentResult.Retry(PaymentResult.Delay.OVERLOADED, "", 500)))
                    .filter(_ -> !joinsLine(limit));
  }

  @Test
  void aCashOutWhoseFirstTryFailedStillPassesAFile() {
    assertThat(paidBeforeACashOut(false)).isLessThan(3000 / 5);
  }

  @Test
  void soDoesOneWhoseNodeIsLostWithItInHand() {
    assertThat(paidBeforeACashOut(true)).isLessThan(3000 / 5);
  }

  /** Their bank is down at first, and the lead moves before it is back. */
  private int paidBeforeACashOut(boolean nodeIsLost) {
    var engine = new RigEngine(rig, rig.node(2));
    Decision cashOut = Rig.decision("cash-out");
    rig.gateway.bankDown = true;
    engine.send(RigEngine.decisions(Rig.BANK, 3000));
    rig.gateway.takesNoPayments = nodeIsLost;
    engine.pay(cashOut);
    rig.node(nodeIsLost ? 2 : 0).crash();
    rig.gateway.takesNoPayments = false;
    rig.node(1).lead();
    rig.run(30);
    List<Integer> paidBefore = new ArrayList<>();
    rig.gateway.script =
        receipt -> {
          if (!joinsLine(100)) {
            return Optional.of(
                new PaymentReply(new PaymentResult.Retry(PaymentResult.Delay.OVERLOADED, "", 500)));
          }
          if (receipt.open().equals(cashOut)) {
            paidBefore.add(rig.gateway.paidSlots.size());
          }
          return Optional.empty();
        };
    rig.gateway.bankDown = false;
    rig.run(40);

    return paidBefore.getFirst();
  }

  @Test
  void payoutsThatAwaitTheirAuditDoNotKeepTheBacklogFromThoseBehindThem() {
    List<Decision> file = RigEngine.decisions(Rig.BANK, 2000);
    rig.gateway.bankDown = true;
    new RigEngine(rig, rig.node(2)).send(file);
    rig.gateway.script =
        receipt ->
            Optional.of(
                    new PaymentReply(
                        new PaymentResult.Retry(PaymentResult.Delay.AWAITING_AUDIT, "", 150)))
                .filter(_ -> !receipt.open().id().equals(file.getLast().id()));
    rig.gateway.bankDown = false;
    rig.run(5);

    assertThat(rig.gateway.paidSlots).hasSize(1);
  }

  @Test
  void payoutsThatFindNoRoomDoNotAgeWhileLaterOnesOvertakeThem() {
    assertThat(leftUnpaidWhenOvertaken(PaymentResult.Delay.OVERLOADED)).isZero();
  }

  @Test
  void payoutsThatAreOvertakenForAnotherReasonStillAge() {
    assertThat(leftUnpaidWhenOvertaken(PaymentResult.Delay.AWAITING_AUDIT)).isEqualTo(3);
  }

  /** Three of a file are put off for longer than the age limit, while the bank takes the rest. */
  private int leftUnpaidWhenOvertaken(PaymentResult.Delay why) {
    int limit = 25;
    int seconds = 2 * (int) RigNode.MAX_PAYOUT_AGE.toSeconds();
    List<Decision> file = RigEngine.decisions(Rig.BANK, limit * seconds);
    List<Decision> unlucky = file.subList(100, 103);
    rig.gateway.bankDown = true;
    new RigEngine(rig, rig.node(2)).send(file);
    rig.gateway.script =
        receipt -> {
          boolean putOff =
              unlucky.contains(receipt.open()) && rig.gateway.paidSlots.size() < file.size() - 100;
          PaymentResult.Delay delay = putOff ? why : PaymentResult.Delay.OVERLOADED;
          return putOff || !joinsLine(limit)
              ? Optional.of(new PaymentReply(new PaymentResult.Retry(delay, "", 500)))
              : Optional.empty();
        };
    rig.gateway.bankDown = false;
    rig.run(seconds + 30);

    return file.size() - rig.gateway.paidSlots.size();
  }

  /** As at a gateway, the line holds a second's work. */
  private boolean joinsLine(int limit) {
    long now = rig.clock.nanoTime();
    boolean room = lineEndsAt - now < SECOND;
    if (room) {
      lineEndsAt = Math.max(lineEndsAt, now) + SECOND / limit;
    }
    return room;
  }
}
