package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PlainIds;
import org.tallyway.log.book.Origin;
import org.tallyway.log.lanes.WorkingLanes;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.http.SameRelease;

/** An id that was paid, or refused for good, says so when it comes again. */
class IdsThatComeAgainTest {
  private final RefRig log = new RefRig(1, 2);

  @Test
  void everyRepeatOfARefusalForItsRefHasItsReasonAndACancelledIdHasNone() {
    log.pay("hold", Kind.HOLD, 60, null);
    log.rig.run(3);
    assertThat(log.pay("free", Kind.RELEASE, 60, "hold")).isEqualTo("paid");
    for (int i = 0; i < 6; i++) {
      assertThat(log.pay("again-" + i, Kind.RELEASE, 60, "hold")).isEqualTo("over_ref");
    }
    new Caller(log.rig).cancel(log.rig.node(1), "cancelled");
    log.rig.replaceLeader(0);
    log.rig.startLanes(3);
    log.rig.board.addLanes(3);
    log.rig.run(10);

    for (int i = 0; i < 6; i++) {
      assertThat(log.pay("again-" + i, Kind.RELEASE, 60, "hold")).isEqualTo("over_ref");
    }
    assertThat(log.pay("cancelled", Kind.RELEASE, 60, "hold")).isEqualTo("invalid");
  }

  @ParameterizedTest
  @CsvSource({
    "wk01-#, WK01-#",
    "WK01-#, wk01-#",
    "Wage-Jan-#, wage-JAN-#",
    "payRun-#, payrun-#",
    "wk-müller-#, wk-muller-#",
    "007#, 7#",
    "7#, 007#"
  })
  void anEnginesIdInOtherCapitalsIsNotPaidAgain(String first, String second) {
    spelt(first).forEach(id -> assertThat(log.pay(id, Kind.PAY, 100, null)).isEqualTo("paid"));
    log.rig.replaceLeader(0);
    log.rig.replaceLeader(1);
    log.rig.startLanes(3);
    log.rig.board.addLanes(3);
    log.rig.run(10);
    spelt(second).forEach(id -> log.pay(id, Kind.PAY, 100, null));
    spelt(first).forEach(id -> assertThat(log.pay(id, Kind.PAY, 100, null)).isEqualTo("paid"));

    assertThat(log.executed).isEqualTo(spelt(first));
    assertThat(waiting()).containsExactlyInAnyOrderElementsOf(spelt(second));
  }

  /** Expected to fail: no payment waits for its marks, so a leader can take them with it. */
  @Test
  void aTwinIsHeldThoughALeaderDiedJustAfterTheFirstSpelling() {
    var lanes = new WorkingLanes(log.rig.board.genesis);
    String plain =
        spelt("wk-#").stream()
            .filter(id -> lanes.laneOf(Rig.decision(id)) == 0)
            .findFirst()
            .orElseThrow();
    Decision first = RefRig.decision(plain.replace("wk", "WK"), Kind.PAY, 100, null);
    assertThat(log.rig.decide(first)).isInstanceOf(DecisionResult.Issued.class);
    log.rig.replaceLeader(0);
    log.rig.run(2);
    assertThat(log.pay(first)).isEqualTo("paid");
    log.pay(plain, Kind.PAY, 100, null);

    assertThatThrownBy(() -> assertThat(log.executed).hasSize(1))
        .isInstanceOf(AssertionError.class);
  }

  /** Expected to fail: the lane stores only that the payout must wait. */
  @Test
  void aTwinThatWaitsNamesThePaymentThatItRepeats() {
    log.pay("wage-17", Kind.PAY, 100, null);
    log.pay("WAGE-17", Kind.PAY, 100, null);
    assertThat(waiting()).containsExactly("WAGE-17");
    String remarks = engine().lookUp("WAGE-17").remarks().toString();

    assertThatThrownBy(() -> assertThat(remarks).contains("wage-17"))
        .isInstanceOf(AssertionError.class);
  }

  @Test
  void aLaneThatIsBackCostsTheNextListNothing() {
    log.rig.node(3).leaveLaneWithoutLeader();
    var _ = log.rig.send(log.rig.node(0), decisionsOf("WK-#", "XY-#", "YZ-#"));
    log.rig.run(12);
    log.rig.node(3).lead();
    log.rig.run(4);

    assertThat(
            log.rig.clock.await(log.rig.send(log.rig.node(0), decisionsOf("AB-#", "BC-#", "CD-#"))))
        .allMatch(DecisionResult.Issued.class::isInstance);
  }

  @Test
  void anIdWhosePlainFormIsAnothersDoesNotWaitForTheLedger() {
    log.rig.decide(Rig.decision("xy5", 2, 100));
    log.rig.run(1);
    log.rig.gateway.takesNoQuestions = true;
    long began = log.rig.clock.nanoTime();

    assertThat(log.rig.decide(Rig.decision("XY5"))).isInstanceOf(DecisionResult.Issued.class);
    assertThat(log.rig.clock.nanoTime() - began).isLessThan(Duration.ofMillis(200).toNanos());
  }

  @Test
  void aPersonCanLetATwinGo() {
    engine().send(new Origin("engine", ""), List.of(Rig.decision("aB")));
    log.rig.run(2);
    engine().send(new Origin("engine", ""), List.of(Rig.decision("Ab")));
    log.rig.run(2);
    assertThat(log.executed).containsExactly("aB");
    log.rig.clock.await(engine().lookUps().resume(List.of("Ab")));
    log.rig.run(3);
    assertThat(log.executed).containsExactly("aB", "Ab");
  }

  @Test
  void idsThatDifferOnlyInCaseArePaidForAnotherAccountOrSum() {
    List<String> ids = List.of("ab", "aB", "Ab", "AB");
    for (int i = 0; i < ids.size(); i++) {
      assertThat(log.pay(Rig.decision(ids.get(i), i, 100))).isEqualTo("paid");
      assertThat(log.pay(Rig.decision(ids.reversed().get(i) + "c", 1, 1 + i))).isEqualTo("paid");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "week"})
  void noTwoSpellingsInOneListAreBothPaid(String batch) {
    List<Decision> list = decisionsOf("WK-#", "wk-#", "Wk-#");
    engine().send(new Origin("engine", batch), list);
    if (!batch.isEmpty()) {
      engine().approve(batch, new BatchSums(list.size(), Map.of("EUR", 100L * list.size())));
    }
    log.rig.run(3);

    assertThat(log.executed.stream().map(PlainIds::of)).doesNotHaveDuplicates();
    assertThat(log.executed.size() + waiting().size()).isEqualTo(list.size());
  }

  @Test
  void aPlainIdNeedsNoOtherLaneAndAnyOtherIsNotLoggedUnchecked() {
    spelt("WK-#").forEach(id -> log.pay(id, Kind.PAY, 100, null));
    log.rig.node(3).leaveLaneWithoutLeader();
    var lanes = new WorkingLanes(log.rig.board.genesis);
    Predicate<String> inFirst = id -> lanes.laneOf(Rig.decision(id)) == 0;
    String plain = spelt("xy-#").stream().filter(inFirst).findFirst().orElseThrow();
    String other =
        IntStream.range(10, 99)
            .mapToObj(n -> "Y-" + n)
            .filter(inFirst)
            .filter(id -> !inFirst.test(PlainIds.of(id)))
            .findFirst()
            .orElseThrow();

    String own =
        IntStream.range(10, 99)
            .mapToObj(n -> "Z-" + n)
            .filter(inFirst)
            .filter(id -> inFirst.test(PlainIds.of(id)))
            .findFirst()
            .orElseThrow();
    assertThat(log.rig.decide(Rig.decision(plain))).isInstanceOf(DecisionResult.Issued.class);
    assertThat(log.rig.decide(Rig.decision(other))).isInstanceOf(DecisionResult.Retry.class);
    long began = log.rig.clock.nanoTime();
    assertThat(
            log.rig.clock.await(
                log.rig.send(
                    log.rig.node(0),
                    List.of(Rig.decision(other), Rig.decision(plain, 1, 100), Rig.decision(own)))))
        .extracting(DecisionResult.Issued.class::isInstance)
        .containsExactly(false, true, true);
    assertThat(log.rig.clock.nanoTime() - began).isLessThan(Duration.ofMillis(200).toNanos());
    log.rig.node(3).lead();
    log.rig.run(2);
    log.rig.decide(Rig.decision(other));
    log.rig.run(1);
    assertThat(log.pay(Rig.decision(other))).isEqualTo("paid");
  }

  @Test
  void noLaneIsAskedBeforeTheUpgradeIsFinished() {
    SameRelease.usePrevious();
    try {
      log.rig.commands =
          command -> {
            assertThat(Decoder.parse(command, Command::decode)).isNotInstanceOf(Command.Mark.class);
            return command;
          };
      assertThat(log.pay("WK-1", Kind.PAY, 100, null)).isEqualTo("paid");
    } finally {
      SameRelease.useNewest();
    }
  }

  /** So many that their spellings fall into the same lane and into different ones. */
  private static List<String> spelt(String pattern) {
    return IntStream.range(0, 8).mapToObj(n -> pattern.replace("#", "" + n)).toList();
  }

  private static List<Decision> decisionsOf(String... patterns) {
    return Stream.of(patterns).flatMap(id -> spelt(id).stream()).map(Rig::decision).toList();
  }

  private List<String> waiting() {
    return engine().needingPerson().stream().map(Payout::id).toList();
  }

  private RigEngine engine() {
    return new RigEngine(log.rig, log.rig.node(1));
  }
}
