package org.tallyway.gateway.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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

  /** Expected to fail: it waits 0.25 s for its watches, and then goes by what they said before. */
  @Test
  void noneOfThemPaysPastAForkThoughItsWatchIsSlow() {
    var receipt = side.issue(Kind.PAY, "bank-0");
    side.stage.watchDelay = Duration.ofMillis(400);
    side.runFor(SPELL);
    side.stage.forked = true;
    side.runFor(Duration.ofSeconds(1));

    String result = side.pay(0, receipt);

    assertThatThrownBy(() -> assertThat(result).isEqualTo("retry stale_status"))
        .hasMessageContaining("executed");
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
