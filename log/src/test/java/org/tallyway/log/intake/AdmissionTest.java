package org.tallyway.log.intake;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Origin;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.runtime.Loop;
import org.tallyway.testkit.SimulatedClock;

class AdmissionTest {
  private static final Decision DECISION =
      new Decision("id", "w", Kind.PAY, 1, "EUR", "bank-0", "A1", null, null, null);
  private static final Answer ISSUED =
      new Answer.Decided(new DecisionResult.Issued("id", 0, 0, 0, "receipt"));
  private static final int IN_HAND_LIMIT = 20_000;

  private final SimulatedClock clock = new SimulatedClock();
  private final Loop loop = clock.newLoop();
  private Duration distance = Duration.ZERO;
  private final FileRoom room = new FileRoom(clock::nanoTime, () -> distance);
  private final Deque<Call> inside = new ArrayDeque<>();
  private final List<Answer> answers = new ArrayList<>();
  private Executor workers = Runnable::run;
  private final Admission door =
      new Admission(
          task -> workers.execute(task),
          clock::nanoTime,
          room,
          IN_HAND_LIMIT,
          (call, _) -> inside.add(call));

  @Test
  void aFileWaitsAtTheDoorAndACashOutPassesIt() {
    offer(Priority.INSTANT, 1);
    offer(Priority.BULK, 20_000);
    finish(20);
    int ahead = rowsInside();
    offer(Priority.INSTANT, 1);

    assertThat(ahead).isBetween(1000, 1300);
    assertThat(rowsInside()).isEqualTo(ahead + 1);
    finish(Integer.MAX_VALUE);
    assertThat(answers).hasSize(20_002).containsOnly(ISSUED);
  }

  @Test
  void aLongRoundOfCashOutsPassesTheFilesRoundsThatWaitForAWorker() {
    Deque<Runnable> queued = new ArrayDeque<>();
    offer(Priority.BULK, 20_000);
    finish(35);
    workers = queued::add;
    finish(rowsInside() / 250);
    assertThat(queued).hasSizeGreaterThan(10);
    assertThat(inside).isEmpty();

    offer(Priority.INSTANT, 200);
    queued.remove().run();

    assertThat(inside).extracting(Call::priority).containsExactly(Priority.INSTANT);
  }

  @Test
  void aFileStillGetsAWorkerWhileCashOutsWantThemAll() {
    Deque<Runnable> queued = new ArrayDeque<>();
    workers = queued::add;
    offer(Priority.INSTANT, 10_000);
    offer(Priority.BULK, 250);

    IntStream.range(0, 10).forEach(_ -> queued.remove().run());

    assertThat(inside).extracting(Call::priority).containsOnlyOnce(Priority.BULK);
  }

  @Test
  void aFileGetsMoreRoomOnceCashOutsHaveStopped() {
    offer(Priority.INSTANT, 1);
    clock.runFor(Duration.ofSeconds(3));
    offer(Priority.BULK, 20_000);
    finish(35);

    assertThat(rowsInside()).isGreaterThan(8000);
  }

  @Test
  void aFileGetsMoreRoomWhereTheQuorumIsFarAway() {
    distance = Duration.ofMillis(30);
    offer(Priority.INSTANT, 1);
    offer(Priority.BULK, 15_000);
    finish(30);

    assertThat(rowsInside()).isBetween(4600, 4900);
  }

  @Test
  void aFileHasOneRoundAtATimeWhileCashOutsHaveABacklog() {
    offer(Priority.INSTANT, 1);
    offer(Priority.BULK, 20_000);
    finish(20);

    room.noteWait(Duration.ofSeconds(1).toNanos(), 0);
    clock.runFor(Duration.ofSeconds(1));
    room.noteWait(Duration.ofSeconds(1).toNanos(), 0);
    finish(20);
    assertThat(rowsInside()).isEqualTo(250);

    room.noteWait(Duration.ofMillis(10).toNanos(), 0);
    finish(5);
    assertThat(rowsInside()).isGreaterThan(500);
  }

  @Test
  void soItHasWhileTheyQueueAtTheirEngineThoughTheyArePromptInside() {
    offer(Priority.INSTANT, 1);
    offer(Priority.BULK, 20_000);
    finish(20);

    cashOutsCome(30);
    assertThat(rowsInside()).isGreaterThan(1000);

    cashOutsCome(70);
    finish(10);
    assertThat(rowsInside()).isEqualTo(250);

    cashOutsCome(0);
    finish(5);
    assertThat(rowsInside()).isGreaterThan(1000);
  }

  /** For half a second. */
  private void cashOutsCome(int percentHeldBack) {
    for (int round = 0; round < 100; round++) {
      clock.runFor(Duration.ofMillis(5));
      room.noteCashOut();
      room.noteArrivals(percentHeldBack, true);
      room.noteArrivals(100 - percentHeldBack, false);
      room.noteWait(Duration.ofMillis(10).toNanos(), 0);
    }
  }

  @Test
  void neitherKindCanUseUpTheOthersRoom() {
    offer(Priority.BULK, 40_000);
    assertThat(answers).hasSize(19_750).doesNotContain(ISSUED);
    offer(Priority.INSTANT, 10_000);
    assertThat(answers).hasSize(19_750);
    finish(Integer.MAX_VALUE);

    answers.clear();
    offer(Priority.INSTANT, 50_000);
    offer(Priority.BULK, 500);
    assertThat(answers).hasSize(10_000).doesNotContain(ISSUED);
    assertThat(rowsInside()).isEqualTo(20_500);
  }

  @Test
  void anAnswerGivesNoRoomBackUntilTheClaimIsGranted() {
    offer(Priority.INSTANT, 20_001);
    Call first = inside.remove();
    IntStream.range(0, 250).forEach(row -> first.sink().put(row, ISSUED));
    assertThat(rowsInside()).isEqualTo(19_750);

    first.sink().taken();
    assertThat(rowsInside()).isEqualTo(19_751);
  }

  @Test
  void aFileWaitsUnloggedWhileHalfOfTheTableIsAtItsBanks() {
    offer(Priority.BULK, 15_000);
    List<Call> atBanks = new ArrayList<>();
    while (!inside.isEmpty()) {
      atBanks.add(inside.remove());
      atBanks.getLast().sink().taken();
    }
    assertThat(atBanks).hasSize(IN_HAND_LIMIT / 2 / 250);

    atBanks.getFirst().sink().put(0, ISSUED);
    assertThat(inside).hasSize(1);
  }

  /** In rounds of 250. */
  private void offer(Priority priority, int count) {
    for (int left = count; left > 0; left -= 250) {
      door.admit(
          new Call(
              loop,
              Call.Step.PAY,
              Origin.OPERATOR,
              priority.urgency(),
              true,
              0,
              Collections.nCopies(Math.min(left, 250), DECISION),
              (_, answer) -> answers.add(answer)));
    }
    clock.runFor(Duration.ZERO);
  }

  private int rowsInside() {
    return inside.stream().mapToInt(call -> call.rows().size()).sum();
  }

  private void finish(int rounds) {
    for (int i = 0; i < rounds && !inside.isEmpty(); i++) {
      Call call = inside.remove();
      IntStream.range(0, call.rows().size()).forEach(row -> call.sink().put(row, ISSUED));
      call.sink().taken();
    }
  }
}
