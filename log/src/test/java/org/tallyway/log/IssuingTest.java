package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.log.Rig.decision;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Delay;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.DecisionResult.Refusal;
import org.tallyway.client.log.DecisionResult.Refused;
import org.tallyway.client.log.DecisionResult.Retry;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.receipt.BatchHeader;
import org.tallyway.protocol.receipt.Receipt;

class IssuingTest {
  private final Rig rig = new Rig(1, 1);

  @Test
  void decisionsThatArriveTogetherShareASignatureUpToTheBatchLimit() {
    var results = rig.clock.await(rig.send(rig.node(0), many(600)));

    assertThat(results.stream().map(IssuingTest::header).distinct().map(BatchHeader::count))
        .containsExactly(256, 256, 88);
    rig.assertSealsMatchReceipts();
  }

  @Test
  void aRepeatGetsTheSameReceiptInTheSameRequestAtOnceAndLater() {
    List<Decision> twice = List.of(decision("a"), decision("b"), decision("a"));
    var first = rig.send(rig.node(0), twice);
    var racing = rig.send(rig.node(1), twice);

    assertThat(rig.clock.await(first))
        .allMatch(Issued.class::isInstance)
        .isEqualTo(rig.clock.await(racing));
    rig.run(3);
    assertThat(rig.decide(decision("a"))).isEqualTo(first.join().getFirst());
    rig.assertSealsMatchReceipts();
  }

  @Test
  void anIdWithOtherContentIsRefusedAndTakesNoSlot() {
    var results =
        rig.clock.await(rig.send(rig.node(0), List.of(decision("a"), decision("a", 1, 101))));
    rig.run(2);

    assertThat(List.of(results.getLast(), rig.decide(decision("a", 2, 100))))
        .allMatch(result -> result instanceof Refused no && no.reason() == Refusal.ID_CONFLICT);
    rig.assertSealsMatchReceipts();
  }

  @Test
  void anUnknownBankIsRefusedAndSparesItsNeighbour() {
    var stray = new Decision("x", "w", Kind.PAY, 1, "EUR", "bank-99", "A", null, null, null);
    var results = rig.clock.await(rig.send(rig.node(2), List.of(stray, decision("y"))));

    assertThat(results.getFirst())
        .matches(result -> ((Refused) result).reason() == Refusal.INVALID);
    assertThat(results.getLast()).isInstanceOf(Issued.class);
  }

  @Test
  void aReceiptOutlivesARotationARestartAFailoverAndASuspension() {
    DecisionResult original = rig.decide(decision("a"));
    rig.rotateKey();
    rig.run(5);
    assertThat(rig.decide(decision("under the new key"))).isInstanceOf(Issued.class);
    rig.nodes.forEach(RigNode::persist);
    rig.nodes.forEach(RigNode::crash);
    rig.nodes.forEach(RigNode::restart);
    rig.node(2).lead();
    rig.board.suspend();
    rig.run(2);

    assertThat(rig.decide(decision("a"))).isInstanceOf(Issued.class).isEqualTo(original);
    rig.assertSealsMatchReceipts();
  }

  @Test
  void anIndexThatIsAheadOfTheArchiveAfterACrashChangesNoSlot() {
    var results = rig.clock.await(rig.send(rig.node(0), many(50)));
    rig.run(2);
    rig.nodes.forEach(node -> node.core.lane().machine().orElseThrow().persist());
    // The index is flushed in the first step of a persist, and the archive some steps later.
    rig.nodes.forEach(node -> node.writers.execute(node::crash));
    rig.run(0);
    rig.nodes.forEach(RigNode::restart);
    rig.run(1);

    assertThat(rig.clock.await(rig.send(rig.node(1), many(50)))).isEqualTo(results);
    rig.assertSealsMatchReceipts();
  }

  @Test
  void aChangeOfLeaderInMidRequestStillEndsInOneReceipt() {
    onceAppended(rig.node(1)::lead);
    var answer = rig.send(rig.node(0), List.of(decision("a")));

    assertThat(rig.clock.await(answer).getFirst()).isInstanceOf(Issued.class);
    rig.assertSealsMatchReceipts();
  }

  /** Runs a fault after the next command is appended, and before it is applied. */
  private void onceAppended(Runnable fault) {
    rig.commands =
        command -> {
          rig.commands = later -> later;
          rig.node(0).loop.execute(fault);
          return command;
        };
  }

  @Test
  void withNoLeaderNothingIsDoneButAnAppendedDecisionIsUnknown() {
    onceAppended(rig.node(0)::leaveLaneWithoutLeader);
    var appended = rig.send(rig.node(0), List.of(decision("a")));

    assertThat(rig.clock.await(appended).getFirst()).isInstanceOf(DecisionResult.Unknown.class);
    assertThat(((Retry) rig.decide(decision("b"))).reason()).isEqualTo(Delay.NO_LEADER);
  }

  @Test
  void aDecisionThatStillWaitsAtAFrozenLeaderIsNeverSaidToHaveDoneNothing() {
    rig.node(1).diskLow = true;
    rig.node(0).loop.pause();
    var answer = rig.send(rig.node(2), List.of(decision("a")));
    rig.run(0.05);
    rig.node(1).lead();
    assertThat(rig.clock.await(answer).getFirst()).isInstanceOf(DecisionResult.Unknown.class);
    assertThat(((Retry) rig.decide(rig.node(2), decision("b"))).reason()).isEqualTo(Delay.DISK_LOW);
  }

  @Test
  void aFollowerWaitsForALeaderThatIsBehindButNotForEver() {
    DecisionResult first = rig.decide(decision("a"));
    // A repeat of a decision that is not yet written has to wait for the writers.
    rig.node(0).writers.pause();
    var abandoned = rig.send(rig.node(1), List.of(decision("a")));
    rig.run(7);
    var awaited = rig.send(rig.node(2), List.of(decision("a")));
    rig.run(4);
    rig.node(0).writers.resume();

    assertThat(abandoned.getNow(List.of()))
        .singleElement()
        .isInstanceOf(DecisionResult.Unknown.class);
    assertThat(rig.clock.await(awaited)).containsExactly(first);
  }

  @Test
  void beyondItsBoundANodeAnswersOverloadedAtOnce() {
    rig.node(0).group.stall();
    List<Decision> full = Collections.nCopies(10_000, decision("a"));
    var answers = IntStream.range(0, 4).mapToObj(_ -> rig.send(rig.node(0), full)).toList();
    rig.run(0.001);

    assertThat(answers.subList(0, 2)).noneMatch(answer -> answer.isDone());
    assertThat(answers.getLast().getNow(List.of()))
        .hasSameSizeAs(full)
        .allMatch(result -> ((Retry) result).reason() == Delay.OVERLOADED);
  }

  @Test
  void anyNodeAnswersForEveryLaneInOrder() {
    var lanes = new Rig(2, 3);
    var results = lanes.clock.await(lanes.send(lanes.node(4), many(60)));

    assertThat(results.stream().map(result -> ((Issued) result).lane())).contains(0, 1, 2);
    lanes.assertSealsMatchReceipts();
  }

  private static List<Decision> many(int count) {
    return IntStream.range(0, count).mapToObj(i -> decision("d" + i, i % 7, 1 + i)).toList();
  }

  private static BatchHeader header(DecisionResult result) {
    return Receipt.publicPartOf(((Issued) result).receipt()).header();
  }
}
