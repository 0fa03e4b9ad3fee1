package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.board.Standing;
import org.tallyway.protocol.decision.Kind;

/** Gateways that are three of hundreds, and have had no work for a while. Time is simulated. */
class DozeTest {
  private static final Duration SPELL = Duration.ofSeconds(16);

  private final PaymentSide side = new PaymentSide(1);
  private final int usualQuestions = questionsInASpell();

  DozeTest() {
    IntStream.range(3, 300).forEach(number -> side.listedGateways.add("gateway-" + number));
    side.runFor(Duration.ofSeconds(45));
  }

  @Test
  void theyAskLittleUntilTheyHaveWorkAndPayItAtOnce() {
    assertThat(questionsInASpell()).isPositive().isLessThan(usualQuestions / 8);

    long began = side.clock.nanoTime();
    for (int gateway = 0; gateway < PaymentSide.GATEWAYS; gateway++) {
      assertThat(side.pay(gateway, side.issue(Kind.PAY, "bank-0"))).isEqualTo("executed");
    }

    assertThat(Duration.ofNanos(side.clock.nanoTime() - began)).isLessThan(Duration.ofMillis(600));
    assertThat(questionsInASpell()).isGreaterThan(usualQuestions * 9 / 10);
  }

  @Test
  void noneOfThemPaysBeforeItHasHeardOfAFork() {
    var receipt = side.issue(Kind.PAY, "bank-0");
    side.runFor(SPELL);
    side.stage.forked = true;

    assertThat(side.pay(0, receipt)).isEqualTo("retry stale_status");
    assertThat(side.executed()).isEmpty();
  }

  @Test
  void noneOfThemPaysPastAForkThoughItsWatchIsSlow() {
    var receipt = side.issue(Kind.PAY, "bank-0");
    side.stage.watchDelay = Duration.ofMillis(400);
    side.runFor(SPELL);
    side.stage.forked = true;
    side.runFor(Duration.ofSeconds(1));

    assertThat(side.pay(0, receipt)).isEqualTo("retry stale_status");
    assertThat(side.executed()).isEmpty();
  }

  /** A dozing gateway asks this watch for 2 s in every 10, so one of these meets a call. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4, 6, 8})
  void norWhileItsSlowWatchHasYetToAnswerACallFromTheDoze(int seconds) {
    var receipt = side.issue(Kind.PAY, "bank-0");
    side.stage.watchDelay = Duration.ofSeconds(2);
    side.runFor(SPELL.plusSeconds(seconds));
    side.stage.forked = true;
    side.runFor(Duration.ofSeconds(6));

    assertThat(side.pay(0, receipt)).isEqualTo("retry stale_status");
    assertThat(side.executed()).isEmpty();
  }

  @Test
  void aSlowWatchOnlyPutsTheFirstPaymentOff() {
    var receipt = side.issue(Kind.PAY, "bank-0");
    side.stage.watchDelay = Duration.ofSeconds(3);
    side.runFor(SPELL.multipliedBy(2));

    side.pay(0, receipt);
    side.runFor(Duration.ofSeconds(4));
    side.pay(0, receipt);

    assertThat(side.executed()).hasSize(1);
  }

  @Test
  void noneOfThemPaysOnAStatusFromBeforeASuspension() {
    var receipt = side.issue(Kind.PAY, "bank-0");
    side.runFor(SPELL);
    side.stage.standing = Standing.SUSPENDED;

    assertThat(side.pay(0, receipt)).startsWith("retry");
    assertThat(side.executed()).isEmpty();
  }

  private int questionsInASpell() {
    side.stage.questions = 0;
    side.runFor(SPELL);
    return side.stage.questions;
  }
}
