package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.Payout;
import org.tallyway.client.payout.PlainIds;
import org.tallyway.client.payout.Priority;
import org.tallyway.log.book.Origin;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Terms;
import org.tallyway.protocol.decision.AccountForm;
import org.tallyway.protocol.decision.BankKey;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.genesis.IdLanes;
import org.tallyway.protocol.wire.Decoder;

/**
 * Lane 2 is added, and lane 0 never cedes, so the copy stays unfinished. It asks lane 1 about a
 * row's id, and then about its marks. Lane 1 falls silent at each moment in turn.
 */
class MarksOnAddedLanesTest {
  private static final int MOMENTS = 12;

  private final RefRig log = new RefRig(1, 2);
  private final Rig rig = log.rig;

  @BeforeEach
  void addALane() {
    rig.commands = MarksOnAddedLanesTest::unlessItCedes;
    rig.startLanes(3);
    rig.board.addLanes(3);
    rig.run(10);
    cutTheAddedLaneFrom(0);
    rig.run(0.1);
    rig.commands = UnaryOperator.identity();
    assertThat(rig.decide(added(), rows("first-").getFirst()))
        .isInstanceOfSatisfying(
            DecisionResult.Issued.class, issued -> assertThat(issued.lane()).isEqualTo(2));
    rig.commands = MarksOnAddedLanesTest::unlessItCedes;
    heal();
    rig.network.setConditions(Duration.ofMillis(2), Duration.ofMillis(2), 0);
  }

  @Test
  void aLaneThatHasNotCededCostsNoSpellingItsMarks() {
    List<Decision> rows = Stream.concat(rows("WK-").stream(), rows("XY-", 0).stream()).toList();
    sendAgain(rows);
    assertThat(log.executed).as("those that need only lane 1").containsAll(idsOf(rows("WK-")));
    rig.commands = UnaryOperator.identity();
    rig.run(3);
    sendAgain(rows);
    List<Decision> twins = rows.stream().map(row -> Rig.decision(PlainIds.of(row.id()))).toList();
    sendAgain(twins);

    assertThat(log.executed).containsExactlyInAnyOrderElementsOf(idsOf(rows));
    assertThat(waiting()).containsExactlyInAnyOrderElementsOf(idsOf(twins));
  }

  @Test
  void aSilentLaneMakesNoPlainIdATwin() {
    sendAgain(rows("XY-"));
    List<Decision> rows = rows("wk-");
    sendAsLaneOneFallsSilent(rows);
    sendAgain(rows);

    assertThat(waiting()).isEmpty();
    assertThat(log.executed).containsAll(idsOf(rows));
  }

  @Test
  void aSilentLaneMakesNoRowAnEarlierRefusal() {
    takeAccounts("B[0-9]+");
    assertThat(rig.clock.await(rig.send(added(), rows("xy-"))))
        .allMatch(DecisionResult.Refused.class::isInstance);
    takeAccounts("[AB][0-9]+");
    List<Decision> rows = rows("wk-");
    sendAsLaneOneFallsSilent(rows);
    sendAgain(rows);

    assertThat(waiting()).isEmpty();
    assertThat(log.executed).containsExactlyInAnyOrderElementsOf(idsOf(rows));
  }

  @Test
  void aSilentLaneCostsNoRefusalItsMark() {
    takeAccounts("B[0-9]+");
    List<Decision> refused = new ArrayList<>();
    List<Decision> rows = rows("wk-");
    for (int moment = 0; moment < MOMENTS; moment++) {
      var answer = rig.send(added(), List.of(rows.get(moment)));
      silenceLaneOneAfter(moment);
      if (rig.clock.await(answer).getFirst() instanceof DecisionResult.Refused) {
        refused.add(rows.get(moment));
      }
    }
    takeAccounts("[AB][0-9]+");
    sendAgain(refused);

    assertThat(log.executed).isEmpty();
    assertThat(waiting()).isNotEmpty().containsExactlyInAnyOrderElementsOf(idsOf(refused));
  }

  private void sendAsLaneOneFallsSilent(List<Decision> rows) {
    for (int moment = 0; moment < MOMENTS; moment++) {
      added()
          .core
          .payouts()
          .pay(
              added().loop,
              Origin.OPERATOR,
              List.of(rows.get(moment)),
              Priority.ofList(1).urgency(),
              Duration.ofSeconds(1),
              (_, _) -> {});
      silenceLaneOneAfter(moment);
    }
  }

  private void silenceLaneOneAfter(int millis) {
    rig.clock.runFor(Duration.ofMillis(millis));
    cutTheAddedLaneFrom(1);
    rig.run(12);
    heal();
  }

  private void heal() {
    rig.network.setReachable((_, _) -> true);
    rig.run(3);
  }

  private static byte[] unlessItCedes(byte[] command) {
    return Decoder.parse(command, Command::decode) instanceof Command.Cede
        ? new Command.Agree(Terms.NONE).toBytes()
        : command;
  }

  private void cutTheAddedLaneFrom(int lane) {
    rig.network.setReachable(
        (from, to) -> !(from.startsWith("log-2-") && Rig.names(lane).contains(to)));
  }

  private void sendAgain(List<Decision> rows) {
    for (int time = 0; time < 2; time++) {
      new RigEngine(rig, added()).send(rows);
      rig.run(2);
    }
  }

  private void takeAccounts(String form) {
    var key = new BankKey(rig.bankKey.secret(), AccountForm.matching(form));
    rig.nodes.forEach(node -> node.operator.updateBanks(Map.of(Rig.BANK, key)));
    rig.run(15);
  }

  private List<Decision> rows(String prefix) {
    return rows(prefix, 1);
  }

  /** Each id goes to lane 2 from lane 1, and its plain form from the lane that is given. */
  private List<Decision> rows(String prefix, int plainFrom) {
    return IntStream.range(1000, 9999)
        .mapToObj(number -> prefix + number)
        .filter(id -> goesToAdded(id, 1) && goesToAdded(PlainIds.of(id), plainFrom))
        .limit(MOMENTS)
        .map(Rig::decision)
        .toList();
  }

  private boolean goesToAdded(String id, int from) {
    var hash = Decision.hashOfId(id);
    return IdLanes.laneOf(rig.board.genesis, hash, 2) == from
        && IdLanes.laneOf(rig.board.genesis, hash, 3) == 2;
  }

  private RigNode added() {
    return rig.node(2 * Rig.REPLICAS);
  }

  private List<String> waiting() {
    return log.engine().needingPerson().stream().map(Payout::id).toList();
  }

  private static List<String> idsOf(List<Decision> rows) {
    return rows.stream().map(Decision::id).toList();
  }
}
