package org.tallyway.gateway.bank;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

/** A bank refuses many payees in a row for an account that it does not name, and takes another. */
class BlockedAccountTest {
  private final Refusals refusals = new Refusals("bank-0");
  private final List<Decision> payday =
      IntStream.range(0, 60).mapToObj(i -> decision("d" + i, Kind.PAY)).toList();

  @Test
  void aSlowAnswerFromBeforeThePayerWasBlockedRejectsNothing() {
    refuseAllAt(0);
    refusals.accepted(decision("earlier", Kind.PAY), nanos(-1), nanos(2));

    assertThat(refuseAllAt(4)).containsOnly(BankAnswer.NOT_EXECUTED);
  }

  @Test
  void norDoesItIfOnlyOnePaymentIsRefused() {
    Decision only = payday.getFirst();
    refusals.ofTransfer(only, Fault.of("AC06"), "AC06", nanos(0));
    refusals.accepted(decision("earlier", Kind.PAY), nanos(-1), nanos(2));

    assertThat(refusals.ofTransfer(only, Fault.of("AC06"), "AC06", nanos(4)))
        .isEqualTo(BankAnswer.NOT_EXECUTED);
  }

  @Test
  void norDoesAnotherGatewaysOldTransferThatSettlesLate() {
    Decision only = payday.getFirst();
    refusals.ofTransfer(only, Fault.of("AC06"), "AC06", nanos(0));
    refusals.executed(new Attempt("TW3FA91C-0-1", 1), nanos(30));

    assertThat(refusals.ofTransfer(only, Fault.of("AC06"), "AC06", nanos(31)))
        .isEqualTo(BankAnswer.NOT_EXECUTED);
  }

  @Test
  void aHoldThatIsTakenSaysNothingOfThePayersAccount() {
    refuseAllAt(0);
    refusals.accepted(decision("hold", Kind.HOLD), nanos(40), nanos(40));

    assertThat(refuseAllAt(41)).containsOnly(BankAnswer.NOT_EXECUTED);
  }

  @Test
  void aRefusedPaymentThatIsExecutedAfterPendingShowsThatTheBlockComesAndGoes() {
    refuseAllAt(0);
    for (int block = 1; block <= 5; block++) {
      long now = nanos(31 * block);
      var attempt = new Attempt("TW3FA91C-0-" + block, block);
      refusals.sent(new Transfer(attempt, payday.get(block - 1)), true, now);
      refusals.executed(attempt, now);

      assertThat(payday.stream().skip(block))
          .map(each -> refusals.ofTransfer(each, Fault.of("AC06"), "AC06", now))
          .containsOnly(BankAnswer.NOT_EXECUTED);
    }
  }

  @Test
  void theBacklogDoesNotSleepThroughTheGapBetweenTwoBlocks() {
    refuseAllAt(0);
    refusals.accepted(decision("later", Kind.PAY), nanos(40), nanos(40));
    refuseAllAt(41);
    refuseAllAt(70);
    refusals.accepted(decision("last", Kind.PAY), nanos(71), nanos(71));

    assertThat(payday).noneMatch(each -> refusals.holdsBack(each, nanos(71)));
  }

  @Test
  void aPassingRefusalDoesNotHideThatAPaidWageWasBlocked() {
    Decision waiting = payday.getFirst();
    Decision paid = payday.get(1);
    var _ = refusals.ofTransfer(paid, Fault.of("MS03"), "MS03", 0);
    var _ = refusals.ofTransfer(waiting, Fault.of("AC06"), "AC06", nanos(4));
    var _ = refusals.ofTransfer(paid, Fault.of("AC06"), "AC06", nanos(4));
    var _ = refusals.ofTransfer(paid, Fault.of("MS03"), "MS03", nanos(11));
    refusals.accepted(paid, nanos(24), nanos(24));

    assertThat(refusals.ofTransfer(waiting, Fault.of("AC06"), "AC06", nanos(25)))
        .isEqualTo(BankAnswer.NOT_EXECUTED);
  }

  @Test
  void aBacklogThatDrainsByOneBetweenBlocksLosesNone() {
    refuseAllAt(0);
    for (int paid = 1; paid < payday.size(); paid++) {
      long now = nanos(40 * paid);
      refusals.accepted(payday.get(paid - 1), now, now);

      assertThat(payday.stream().skip(paid))
          .map(each -> refusals.ofTransfer(each, Fault.of("AC06"), "AC06", now + 1))
          .containsOnly(BankAnswer.NOT_EXECUTED);
    }
  }

  @Test
  void manyTriesDuringOneBlockCountAsOne() {
    Decision early = payday.getFirst();
    Decision late = payday.get(1);
    for (int second = 0; second <= 900; second += 30) {
      var _ = refusals.ofTransfer(early, Fault.of("AC06"), "AC06", nanos(second));
    }
    var _ = refusals.ofTransfer(late, Fault.of("AC06"), "AC06", nanos(920));
    refusals.accepted(late, nanos(930), nanos(930));

    assertThat(refusals.ofTransfer(early, Fault.of("AC06"), "AC06", nanos(931)))
        .isEqualTo(BankAnswer.NOT_EXECUTED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"d0", "new"})
  void aBlockThatComesBackUnderAnotherCodeRejectsNone(String paidInBetween) {
    List<Decision> few = payday.subList(0, 9);
    few.forEach(each -> refusals.ofTransfer(each, Fault.of("AC06"), "AC06", 0));
    refusals.accepted(decision(paidInBetween, Kind.PAY), nanos(40), nanos(40));

    assertThat(few.stream().skip(1))
        .map(each -> refusals.ofTransfer(each, Fault.of("MS03"), "MS03", nanos(41)))
        .containsOnly(BankAnswer.NOT_EXECUTED);
  }

  @Test
  void norOneThatHadDrawnThatCodeInPassing() {
    Decision waiting = payday.getFirst();
    Decision paid = payday.get(1);
    var _ = refusals.ofTransfer(waiting, Fault.of("MS03"), "MS03", 0);
    var _ = refusals.ofTransfer(waiting, Fault.of("AC06"), "AC06", nanos(4));
    var _ = refusals.ofTransfer(paid, Fault.of("AC06"), "AC06", nanos(4));
    refusals.accepted(paid, nanos(24), nanos(24));

    assertThat(refusals.ofTransfer(waiting, Fault.of("MS03"), "MS03", nanos(25)))
        .isEqualTo(BankAnswer.NOT_EXECUTED);
  }

  @Test
  void aFirstBlockRejectsNoWageThatWaitedForAnotherReason() {
    Decision waiting = payday.getFirst();
    var _ = refusals.ofTransfer(waiting, Fault.of("FF10"), "FF10", 0);
    refusals.accepted(payday.get(1), nanos(1), nanos(1));

    for (int second : new int[] {4, 11, 24}) {
      assertThat(refusals.ofTransfer(waiting, Fault.of("AC06"), "AC06", nanos(second)))
          .isEqualTo(BankAnswer.NOT_EXECUTED);
    }
  }

  @Test
  void aSecondBlockRejectsNoneOfAShortBacklog() {
    List<Decision> few = payday.subList(0, 9);
    few.forEach(each -> refusals.ofTransfer(each, Fault.of("AC06"), "AC06", 0));
    refusals.accepted(few.getFirst(), nanos(40), nanos(40));

    assertThat(few.stream().skip(1))
        .map(each -> refusals.ofTransfer(each, Fault.of("AC06"), "AC06", nanos(41)))
        .containsOnly(BankAnswer.NOT_EXECUTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 9})
  void oneLiftForANewerPaymentRejectsNoneOfAShortBacklog(int waiting) {
    assertThat(answersAfterLifts(waiting, 1)).containsOnly(BankAnswer.NOT_EXECUTED);
  }

  /** The bank answers just as it would if the payees' accounts were blocked. */
  @ParameterizedTest
  @CsvSource({"2, 1", "9, 2", "60, 2"})
  void liftsThatOnlyNewerPaymentsGetThroughRejectNoWage(int waiting, int lifts) {
    assertThat(answersAfterLifts(waiting, lifts)).containsOnly(BankAnswer.NOT_EXECUTED);
  }

  @Test
  void noRunOfExecutionsAndRefusalsMakesSuchACodeFinal() {
    List<String> codes = List.of("AC06", "AG01", "MS03", "ED05", "resource_missing");
    var random = new Random(1);
    long now = 0;
    for (int step = 0; step < 20_000; step++) {
      now += nanos(random.nextInt(20));
      Decision some = payday.get(random.nextInt(1 + step / 400));
      String code = codes.get(random.nextInt(codes.size()));
      if (random.nextInt(3) == 0) {
        refusals.accepted(random.nextInt(4) == 0 ? some : decision("n" + step, Kind.PAY), now, now);
      } else {
        assertThat(refusals.ofTransfer(some, Fault.of(code), code, now))
            .isEqualTo(BankAnswer.NOT_EXECUTED);
      }
    }
  }

  private List<BankAnswer> answersAfterLifts(int waiting, int lifts) {
    var answers = new ArrayList<BankAnswer>();
    for (int lift = 0; lift <= lifts; lift++) {
      long now = nanos(40 * lift);
      if (lift > 0) {
        refusals.accepted(decision("newer" + lift, Kind.PAY), now, now);
      }
      for (Decision each : payday.subList(0, waiting)) {
        answers.add(refusals.ofTransfer(each, Fault.of("AC06"), "AC06", now + 1));
      }
    }
    return answers;
  }

  @Test
  void paymentsInAnotherCurrencySayNothingOfThisOnesAccount() {
    var dollars = new Decision("usd", "w", Kind.PAY, 1000, "USD", "bank-0", "A1", null, null, null);
    for (Decision each : payday) {
      refusals.ofTransfer(each, Fault.of("AC06"), "AC06", nanos(0));
      refusals.accepted(dollars, nanos(0), nanos(0));
    }
    refusals.accepted(dollars, nanos(40), nanos(40));

    assertThat(refuseAllAt(41)).containsOnly(BankAnswer.NOT_EXECUTED);
  }

  private List<BankAnswer> refuseAllAt(int second) {
    return payday.stream()
        .map(each -> refusals.ofTransfer(each, Fault.of("AC06"), "AC06", nanos(second)))
        .toList();
  }

  private static long nanos(int second) {
    return Duration.ofSeconds(second).toNanos();
  }

  private static Decision decision(String id, Kind kind) {
    return new Decision(id, "w", kind, 1000, "EUR", "bank-0", "A" + id, null, null, null);
  }
}
