package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Origin;
import org.tallyway.log.intake.Intake;
import org.tallyway.log.link.BulkAllowance;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;

class IntakeTest {
  private static final Decision DECISION =
      new Decision("id", "w", Kind.PAY, 1, "EUR", "bank-0", "A1", null, null, null);
  private static final DecisionResult ISSUED = new DecisionResult.Issued("id", 0, 0, 0, "receipt");

  private record Piece(int size, Runnable finish) {}

  private long now;
  private Duration distance = Duration.ZERO;
  private final Intake intake =
      new Intake(Runnable::run, () -> now, new BulkAllowance(() -> now, () -> distance));
  private final Deque<Piece> behind = new ArrayDeque<>();
  private final List<DecisionResult> results = new ArrayList<>();

  @Test
  void aFileWaitsAtTheDoorAndACashOutPassesIt() {
    offer(Priority.INSTANT, 1);
    offer(Priority.BULK, 10_000);
    offer(Priority.BULK, 10_000);
    int ahead = inHand();
    offer(Priority.INSTANT, 1);

    assertThat(ahead).isLessThan(1300);
    assertThat(inHand()).isEqualTo(ahead + 1);
    finishAll();
    assertThat(results).hasSize(20_002).containsOnly(ISSUED);
  }

  @Test
  void aFileGetsMoreRoomOnceCashOutsHaveStopped() {
    offer(Priority.INSTANT, 1);
    now += Duration.ofSeconds(3).toNanos();
    offer(Priority.BULK, 10_000);

    assertThat(inHand()).isGreaterThan(8000);
  }

  @Test
  void aFileGetsMoreRoomWhereTheQuorumIsFarAway() {
    distance = Duration.ofMillis(30);
    offer(Priority.INSTANT, 1);
    offer(Priority.BULK, 10_000);

    assertThat(inHand()).isBetween(2200, 2500);
  }

  @Test
  void neitherKindCanUseUpTheOthersRoom() {
    for (int i = 0; i < 4; i++) {
      offer(Priority.BULK, 10_000);
    }
    assertThat(results).hasSize(20_000).doesNotContain(ISSUED);
    offer(Priority.INSTANT, 10_000);
    assertThat(results).hasSize(20_000);
    finishAll();
    results.clear();

    for (int i = 0; i < 3; i++) {
      offer(Priority.INSTANT, 10_000);
    }
    offer(Priority.BULK, 500);
    assertThat(results).hasSize(10_000).doesNotContain(ISSUED);
    assertThat(inHand()).isEqualTo(20_500);
  }

  private void offer(Priority priority, int count) {
    intake
        .before(
            (piece, _, _, done) ->
                behind.add(
                    new Piece(
                        piece.size(),
                        () -> done.accept(Collections.nCopies(piece.size(), ISSUED)))),
            priority.urgency())
        .decide(
            Collections.nCopies(count, DECISION), Origin.OPERATOR, Runnable::run, results::addAll);
  }

  private int inHand() {
    return behind.stream().mapToInt(Piece::size).sum();
  }

  private void finishAll() {
    while (!behind.isEmpty()) {
      behind.remove().finish().run();
    }
  }
}
