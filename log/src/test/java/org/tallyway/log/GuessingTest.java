package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.client.gateway.Guess;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.PublicPart;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.Windows;

class GuessingTest {
  private static final Duration FAR = Duration.ofMillis(30);

  private final Rig rig = new Rig(1, 1);
  private final RigNode leader = rig.node(0);
  private final List<Guess> truths = new ArrayList<>();

  @Test
  void everyGuessIsRightThoughCommandsOverlapAccountsRepeatAndWindowsClose() {
    leader.group.setDistance(FAR);
    for (int round = 0; round < 100; round++) {
      leader.group.stall();
      for (int i = 0; i < 6; i++) {
        payOut(List.of(Rig.decision(round + "-" + i, i % 2, 5)), Priority.INSTANT);
        var _ = rig.send(leader, List.of(Rig.decision("unpaid-" + round + "-" + i, 0, 5)));
        rig.run(0.005);
      }
      leader.group.flow();
      rig.run(0.001);
    }
    rig.run(1);
    assertThat(truths).hasSize(600);
    assertThat(truths.stream().map(truth -> Windows.windowOf(truth.slot().slot())).distinct())
        .hasSizeGreaterThan(2);
    assertThat(rig.gateway.guesses).containsExactlyInAnyOrderElementsOf(truths);
  }

  @Test
  void nothingIsGuessedForANearQuorumHoweverSlowNorForBulk() {
    leader.group.stall();
    payOut(List.of(Rig.decision("slow")), Priority.INSTANT);
    rig.run(0.1);
    leader.group.flow();
    payOut(List.of(Rig.decision("near")), Priority.INSTANT);
    rig.run(0.1);
    leader.group.setDistance(FAR);
    payOut(
        IntStream.range(0, 200).mapToObj(i -> Rig.decision("b" + i, i, 5)).toList(), Priority.BULK);
    rig.run(1);
    assertThat(truths).hasSize(202);
    assertThat(rig.gateway.guesses).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1, 50", "1, 1100", "3, 2048", "4, 2048"})
  void aFileStaysBulkHoweverItIsCutUp(int lanes, int length) {
    assertThat(guessesFor(lanes, length, Priority.BULK)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 200", "3, 600"})
  void aLongListStaysInstantIfItsSenderSaysSo(int lanes, int length) {
    assertThat(guessesFor(lanes, length, Priority.INSTANT)).isEqualTo(length);
  }

  /** Only instant payouts are guessed, so this shows the priority that reached the leaders. */
  private static int guessesFor(int lanes, int length, Priority priority) {
    var rig = new Rig(1, lanes);
    rig.nodes.forEach(node -> node.group.setDistance(FAR));
    List<PayoutResult> results = new ArrayList<>();
    RigNode door = rig.node(0);
    door.core
        .payouts()
        .pay(
            door.loop,
            IntStream.range(0, length).mapToObj(i -> Rig.decision("b" + i, i, 5)).toList(),
            priority.urgency(),
            Duration.ofSeconds(1),
            (_, result) -> results.add(result));
    rig.run(3);
    assertThat(results).hasSize(length).hasOnlyElementsOfType(PayoutResult.Logged.class);
    return rig.gateway.guesses.size();
  }

  private void payOut(List<Decision> decisions, Priority priority) {
    leader
        .core
        .payouts()
        .pay(
            leader.loop,
            decisions,
            priority.urgency(),
            Duration.ofSeconds(1),
            (_, result) -> {
              PublicPart part =
                  Receipt.publicPartOf(((PayoutResult.Logged) result).issued().receipt());
              truths.add(new Guess(SlotId.of(part), part.leaf().hash(), Rig.BANK));
            });
  }
}
