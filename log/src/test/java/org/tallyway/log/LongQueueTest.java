package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;

/** A file that its bank needs several age limits for. The limit is a simulated minute. */
class LongQueueTest {
  private static final long SECOND = Duration.ofSeconds(1).toNanos();
  private static final int PER_SECOND = 10;
  private static final int SECONDS_OF_WORK = 200;

  /** The age limit, the wait for trips to die down, and a little more. */
  private static final int LISTED_AFTER_S = 125;

  private final Rig rig = new Rig(1, 1);
  private final RigEngine engine = new RigEngine(rig, rig.node(2));
  private final List<Decision> file = RigEngine.decisions(Rig.BANK, PER_SECOND * SECONDS_OF_WORK);
  private Predicate<Decision> putOff = _ -> false;
  private long lineEndsAt = rig.clock.nanoTime();

  LongQueueTest() {
    rig.gateway.script = receipt -> delayOf(receipt.open()).map(LongQueueTest::retry);
  }

  /** Short lists are instant, and have a queue of their own. */
  @ParameterizedTest
  @ValueSource(ints = {100, 2000})
  void noPayoutGoesToAPersonForWaitingItsTurnThoughEveryReplicaRestarts(int inList) {
    for (int from = 0; from < file.size(); from += inList) {
      engine.send(file.subList(from, from + inList));
    }
    rig.run(90);
    rig.nodes.forEach(RigNode::crash);
    rig.run(5);
    rig.nodes.forEach(RigNode::restart);
    rig.node(1).lead();
    rig.run(SECONDS_OF_WORK - 80);

    assertThat(rig.gateway.paidSlots.size()).isEqualTo(file.size());
    assertThat(rig.gateway.parked).isEmpty();
  }

  @Test
  void thoseWhoseTurnCameWhileTheirBankWasDownGoNext() {
    engine.send(file);
    rig.run(10);
    putOff = _ -> true;
    rig.run(3);
    putOff = _ -> false;
    rig.run(SECONDS_OF_WORK);

    assertThat(rig.gateway.paidSlots.size()).isEqualTo(file.size());
  }

  @Test
  void aQueueThatStandsStillForTheAgeLimitGoesToAPerson() {
    engine.send(file);
    rig.run(100);
    putOff = _ -> true;
    int unpaid = file.size() - rig.gateway.paidSlots.size();
    rig.run(45);
    assertThat(rig.gateway.parked).isEmpty();
    rig.run(LISTED_AFTER_S - 45);
    putOff = _ -> false;
    rig.run(5);

    assertThat(engine.needingPerson().size()).isEqualTo(unpaid);
  }

  @Test
  void oneThatHasHadItsTurnAgesWhileTheQueueMovesOnAndSoDoesACashOut() {
    List<Decision> stuck = List.of(file.get(20), Rig.decision("cash-out"));
    putOff = stuck::contains;
    engine.send(file);
    engine.pay(stuck.getLast());
    rig.run(LISTED_AFTER_S);

    assertThat(engine.needingPerson())
        .extracting(Payout::id)
        .isEqualTo(stuck.stream().map(Decision::id).toList());
    assertThat(rig.gateway.paidSlots.size()).isGreaterThan(PER_SECOND * LISTED_AFTER_S);
  }

  @Test
  void aLookUpSaysWhenAPayoutShouldLeaveUnlessItsBankTakesNothing() {
    engine.send(file);
    rig.run(30);
    Payout waiting = engine.lookUp(file.get(1500).id());
    while (!rig.gateway.paidSlots.contains(waiting.slot()) && rig.gateway.parked.isEmpty()) {
      rig.run(1);
    }

    assertThat(waiting.expectedAt().orElseThrow())
        .isCloseTo(RigNode.FOUNDED.plusNanos(rig.clock.nanoTime()), within(10, ChronoUnit.SECONDS));
    assertThat(engine.lookUp(waiting.id()).expectedAt()).isEmpty();
    putOff = _ -> true;
    rig.run(65);
    assertThat(engine.lookUp(file.getLast().id()).expectedAt()).isEmpty();
  }

  @Test
  void aMomentOfProgressBetweenTwoOutagesMakesNoPayoutYoung() {
    putOff = _ -> true;
    engine.send(file);
    rig.run(40);
    putOff = _ -> false;
    rig.run(6);
    putOff = _ -> true;
    int unpaid = file.size() - rig.gateway.paidSlots.size();
    rig.run(40);

    assertThat(unpaid).isLessThan(file.size());
    assertThat(rig.gateway.parked.size()).isEqualTo(unpaid);
  }

  @Test
  void cancellationsAtTheHeadOfTheQueueAreNoProgress() {
    answerOneInFiveSeconds(
        slot -> {
          rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.CANCELLED));
          return new PaymentReply(
              new PaymentResult.Refused(PaymentResult.Refusal.CANCELLED, "", false));
        });
    engine.send(file);
    rig.run(70);

    assertThat(isParked(file.getLast())).isTrue();
  }

  @Test
  void transfersThatABankAcceptsAndThenGivesBackAreNoProgress() {
    answerOneInFiveSeconds(
        slot -> {
          engine
              .node()
              .loop
              .schedule(Duration.ofSeconds(8), () -> rig.gateway.reports.remove(slot));
          return accept(slot);
        });
    engine.send(file);
    rig.run(80);

    assertThat(isParked(file.getLast())).isTrue();
  }

  @Test
  void aQueueDoesNotAgeAtABankThatSettlesLater() {
    rig.gateway.script =
        receipt ->
            delayOf(receipt.open())
                .map(LongQueueTest::retry)
                .or(() -> Optional.of(accept(receipt.publicPart().slot())));
    engine.send(file);
    rig.run(SECONDS_OF_WORK + 30);

    assertThat(rig.gateway.reports.size()).isEqualTo(file.size());
    assertThat(rig.gateway.parked).isEmpty();
  }

  @Test
  void aPayoutThatFallsIntoDoubtAfterItsLongWaitIsPresentedAgain() {
    Decision lost = file.get(1000);
    putOff = lost::equals;
    engine.send(file);
    rig.run(105);
    long slot = engine.lookUp(lost.id()).slot();
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.IN_DOUBT));
    rig.run(5);
    rig.gateway.script = _ -> Optional.empty();
    rig.run(5);

    assertThat(rig.gateway.paidSlots.contains(slot)).isTrue();
  }

  private boolean isParked(Decision payout) {
    return rig.gateway.parked.contains(engine.lookUp(payout.id()).slot());
  }

  /** For all other presentations, the bank is down. */
  private void answerOneInFiveSeconds(LongFunction<PaymentReply> answer) {
    rig.gateway.script =
        receipt -> {
          if (rig.clock.nanoTime() < lineEndsAt) {
            return Optional.of(retry(PaymentResult.Delay.BANK_DOWN));
          }
          lineEndsAt = rig.clock.nanoTime() + 5 * SECOND;
          return Optional.of(answer.apply(receipt.publicPart().slot()));
        };
  }

  private PaymentReply accept(long slot) {
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.AT_BANK));
    return new PaymentReply(new PaymentResult.InDoubt("r"), OptionalLong.empty(), true);
  }

  /** As at a gateway, the line holds a second's work. */
  private Optional<PaymentResult.Delay> delayOf(Decision decision) {
    long now = rig.clock.nanoTime();
    if (putOff.test(decision)) {
      return Optional.of(PaymentResult.Delay.BANK_DOWN);
    } else if (lineEndsAt - now >= SECOND) {
      return Optional.of(PaymentResult.Delay.OVERLOADED);
    }
    lineEndsAt = Math.max(lineEndsAt, now) + SECOND / PER_SECOND;
    return Optional.empty();
  }

  private static PaymentReply retry(PaymentResult.Delay delay) {
    return new PaymentReply(new PaymentResult.Retry(delay, "", 500));
  }
}
