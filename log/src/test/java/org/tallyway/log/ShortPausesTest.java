package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.client.gateway.PaymentReply;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;

/** A queue whose pauses are shorter than the time between two of its turns, or than twice that. */
class ShortPausesTest {
  private static final int LIMIT_S = 480;
  private static final int PAUSE_S = 45;
  private static final int WORK_S = 5;
  private static final long BETWEEN_TRANSFERS = Duration.ofMillis(500).toNanos();

  enum Bank {
    WORKS,
    IS_DOWN,
    GIVES_BACK
  }

  private final Rig rig = new Rig(1, 1);
  private final RigEngine engine = new RigEngine(rig, rig.node(2));
  private final List<Decision> file = RigEngine.decisions(Rig.BANK, 1500);
  private Bank bank = Bank.WORKS;
  private long freeAt = rig.clock.nanoTime();

  ShortPausesTest() {
    rig.nodes.forEach(node -> node.maxPayoutAge = Duration.ofSeconds(LIMIT_S));
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(RigNode::restart);
    rig.node(0).lead();
    rig.run(5);
    rig.gateway.script = receipt -> answer(receipt.publicPart().slot());
    engine.send(file);
  }

  @ParameterizedTest
  @EnumSource(names = {"IS_DOWN", "GIVES_BACK"})
  void theyAddUpToTheAgeLimit(Bank inPause) {
    for (int stood = 0; stood < LIMIT_S + PAUSE_S; stood += PAUSE_S) {
      assertThat(isLastStopped() && stood < LIMIT_S - 2 * PAUSE_S).as("stopped early").isFalse();
      bank = Bank.WORKS;
      rig.run(WORK_S);
      bank = inPause;
      rig.run(PAUSE_S);
    }

    assertThat(isLastStopped()).isTrue();
  }

  @Test
  void aQueueWithNoneDoesNotAge() {
    rig.run(LIMIT_S + PAUSE_S);

    assertThat(rig.gateway.paidSlots.size()).isLessThan(file.size());
    assertThat(isLastStopped()).isFalse();
  }

  private boolean isLastStopped() {
    return rig.gateway.parked.contains(engine.lookUp(file.getLast().id()).slot());
  }

  private Optional<PaymentReply> answer(long slot) {
    long now = rig.clock.nanoTime();
    if (bank == Bank.IS_DOWN || now < freeAt) {
      return Optional.of(
          new PaymentReply(new PaymentResult.Retry(PaymentResult.Delay.BANK_DOWN, "", 500)));
    }
    freeAt = now + BETWEEN_TRANSFERS;
    if (bank == Bank.WORKS) {
      return Optional.empty();
    }
    rig.gateway.reports.put(slot, PaymentReport.of(PaymentOutcome.AT_BANK));
    engine.node().loop.schedule(Duration.ofSeconds(3), () -> rig.gateway.reports.remove(slot));
    return Optional.of(
        new PaymentReply(new PaymentResult.InDoubt("r"), OptionalLong.empty(), true));
  }
}
