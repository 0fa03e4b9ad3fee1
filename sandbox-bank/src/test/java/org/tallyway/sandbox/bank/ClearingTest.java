package org.tallyway.sandbox.bank;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.Loop;
import org.tallyway.testkit.MemoryAppendFile;
import org.tallyway.testkit.MemoryKeyValue;
import org.tallyway.testkit.SimulatedClock;

class ClearingTest {
  private static final Delays DELAYS = new Delays(100, 300);
  private static final int TRANSFERS = 2000;

  private final SimulatedClock clock = new SimulatedClock();
  private final Loop loop = clock.newLoop();
  private final Books books =
      new Books(new MemoryAppendFile(), new MemoryKeyValue(), clock.newLoop());
  private final Clearing clearing = new Clearing(books);
  private final SplittableRandom random = new SplittableRandom(1);

  /** An early answer would flatter the waits that the load generator puts down to the cluster. */
  @Test
  void eachAnswerComesAfterItsDelayAndWithinAMillisecond() {
    List<Long> lateNanos = new ArrayList<>();
    for (int n = 0; n < TRANSFERS; n++) {
      Books.HandOver transfer = transfer(n);
      atRandom(
          () -> {
            long due = loop.nanoTime() + DELAYS.of(transfer.instruction().id()).toNanos();
            clearing.hold(loop, transfer, DELAYS, _ -> lateNanos.add(loop.nanoTime() - due));
          });
    }

    clock.runFor(Duration.ofSeconds(5));

    assertThat(lateNanos).hasSize(TRANSFERS).allMatch(late -> late >= 0 && late < 1_000_000);
    assertThat(books.executionCount()).isEqualTo(TRANSFERS);
  }

  @Test
  void questionsThatGoTogetherEachGetTheirOwnVerdict() {
    List<Verdict> verdicts = new ArrayList<>();
    loop.execute(
        () -> {
          clearing.hold(loop, transfer(0), new Delays(50, 50), _ -> {});
          clearing.hold(loop, transfer(1), new Delays(500, 500), _ -> {});
        });
    clock.runFor(Duration.ofMillis(100));

    loop.execute(
        () ->
            List.of(1, 2, 0, 1)
                .forEach(n -> clearing.ask(loop, transfer(n).attempt(), verdicts::add)));
    clock.runFor(Duration.ofMillis(10));

    assertThat(verdicts)
        .containsExactly(Verdict.PENDING, Verdict.NOT_SEEN, Verdict.EXECUTED, Verdict.PENDING);
  }

  private void atRandom(Runnable task) {
    loop.schedule(Duration.ofNanos(random.nextLong(200_000_000)), task);
  }

  private static Books.HandOver transfer(int number) {
    return new Books.HandOver(
        new AttemptId("TW000000-0-" + number, number),
        new Instruction("id-" + number, "pay", 1, "EUR", "bank-0", "A1"));
  }
}
