package org.tallyway.gateway.bank;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
  void paymentsThatAreSentAfterwardsAndTakenShowThatTheAccountsAreThePayees() {
    refuseAllAt(0);
    refusals.accepted(decision("later", Kind.PAY), nanos(40), nanos(40));

    assertThat(refuseAllAt(41)).as("the block may be back").containsOnly(BankAnswer.NOT_EXECUTED);

    var waiting = new ArrayList<>(payday);
    for (int round = 1; round <= 6; round++) {
      long now = nanos(41 + 31 * round);
      refusals.accepted(decision("later" + round, Kind.PAY), now, now);
      waiting.removeIf(
          each -> refusals.ofTransfer(each, Fault.of("AC06"), "AC06", now) == BankAnswer.REJECTED);
      assertThat(waiting).hasSize(60 - 10 * round);
    }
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
