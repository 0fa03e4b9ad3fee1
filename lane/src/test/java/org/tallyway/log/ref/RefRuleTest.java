package org.tallyway.log.ref;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.client.log.DecisionResult.Refusal;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;

class RefRuleTest {
  /** A new outcome fails here until someone has said what follows it. */
  @ParameterizedTest
  @EnumSource
  void onlyAnExecutionLetsAFollowerGoAndOnlyAnEndWithoutTheMoneyStopsIt(PaymentOutcome outcome) {
    Class<? extends RefVerdict> expected =
        switch (outcome) {
          case PAID, RECORDED -> RefVerdict.Go.class;
          case CANCELLED, REJECTED, RETURNED -> RefVerdict.Never.class;
          case NOT_SENT, AT_BANK, IN_DOUBT, UNKNOWN -> RefVerdict.Wait.class;
        };
    for (Kind following : Kind.ALL) {
      for (Kind named : Kind.ALL) {
        assertThat(judge(follower(following), new Named.Logged(first(named), outcome, 0)))
            .as("a %s after a %s", following, named)
            .isInstanceOf(
                (following.paysWorker()
                        ? named == Kind.HOLD
                        : following == Kind.HOLD ? named == Kind.PAY : named != Kind.CLAWBACK)
                    ? expected
                    : following == Kind.PAY ? RefVerdict.Go.class : RefVerdict.Never.class);
      }
      assertThat(judge(follower(following), new Named.Unopened(true, outcome)))
          .isInstanceOf(following == Kind.RELEASE ? RefVerdict.Never.class : expected);
    }
  }

  @ParameterizedTest
  @CsvSource({"bank-1, A1, EUR, bank", "bank-0, A2, EUR, account", "bank-0, A1, USD, currency"})
  void moneyIsTakenOnlyWhereItWent(String bank, String account, String currency, String what) {
    var other = new Decision("first", "w", Kind.PAY, 1, currency, bank, account, null, null, null);
    assertThat(judge(follower(Kind.CLAWBACK), new Named.Logged(other, PaymentOutcome.NOT_SENT, 0)))
        .isEqualTo(new RefVerdict.Never("ref names a decision for another " + what));
  }

  @ParameterizedTest
  @CsvSource({"99, 0, false", "100, 1, true", "150, 51, true"})
  void aClawBackTakesNoMoreThanIsLeft(long paid, long returned, boolean mayChange) {
    var first = new Decision("first", "w", Kind.PAY, paid, "EUR", "bank-0", "A1", null, null, null);
    assertThat(
            judge(follower(Kind.CLAWBACK), new Named.Logged(first, PaymentOutcome.PAID, returned)))
        .isInstanceOfSatisfying(
            RefVerdict.Never.class,
            never -> {
              assertThat(never.reason()).isEqualTo(Refusal.OVER_REF);
              assertThat(never.mayChange()).isEqualTo(mayChange);
            });
  }

  @Test
  void whatIsNotKnownWaitsAndWhatCanNeverBeDoesNot() {
    for (Kind kind : Kind.ALL) {
      assertThat(judge(follower(kind), new Named.Absent())).isInstanceOf(RefVerdict.Wait.class);
      assertThat(judge(follower(kind), new Named.Unheard())).isInstanceOf(RefVerdict.Wait.class);
      assertThat(judge(follower(kind), new Named.Barred())).isInstanceOf(RefVerdict.Never.class);
    }
    assertThat(judge(follower(Kind.HOLD), new Named.Unopened(false, PaymentOutcome.PAID)))
        .isInstanceOf(RefVerdict.Never.class);
  }

  @Test
  void letterCaseCountsWhereTheBanksFormKeepsIt() {
    var hold = new Named.Logged(first(Kind.HOLD), PaymentOutcome.PAID, 0);

    assertThat(RefRule.judge(follower(Kind.RELEASE), hold, AccountForm.WORD))
        .isInstanceOf(RefVerdict.Never.class);
    assertThat(RefRule.judge(follower(Kind.RELEASE), hold, AccountForm.ALPHANUMERIC))
        .isInstanceOf(RefVerdict.Go.class);
  }

  private static RefVerdict judge(Decision follower, Named named) {
    return RefRule.judge(follower, named, AccountForm.USUAL);
  }

  private static Decision first(Kind kind) {
    return new Decision("first", "w", kind, 100, "EUR", "bank-0", "A1", null, null, null);
  }

  /** Its account is as an engine may have typed it. */
  private static Decision follower(Kind kind) {
    return new Decision("next", "w", kind, 100, "EUR", "bank-0", "a1", null, null, "first");
  }
}
