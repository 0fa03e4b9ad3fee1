package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.payout.Payout;
import org.tallyway.log.intake.LookUps;
import org.tallyway.log.state.Command;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.store.Batch;

/**
 * Lanes are added twice under random faults, while new and old ids go to any node, and acknowledged
 * ones are looked up and sent with other content. The rig fails on an id's second receipt.
 */
class AddedLanesFaultsTest {
  private static final int FAULTS = 8;
  private static final int SEEDS_TO_FIND_A_BUG = 12;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyIdKeepsOneSlotAndIsFoundThere(long seed) {
    new Run(seed, _ -> {}).go();
  }

  @Test
  void itFindsALaneThatGoesOnIssuingIdsWhichItSaysItHasCeded() {
    assertIsFound(
        rig ->
            rig.commands =
                bytes ->
                    Decoder.parse(bytes, Command::decode) instanceof Command.Cede cede
                        ? new Command.Cede(cede.from() + 1, cede.below()).toBytes()
                        : bytes);
  }

  @Test
  void itFindsACopyThatLosesAnIdNowAndThen() {
    assertIsFound(
        rig ->
            rig.indexWrites =
                write -> {
                  var kept = new Batch();
                  for (Batch.Change change : write.changes()) {
                    if (!(change instanceof Batch.Put put)
                        || (put.key()[0] != 'h' && put.key()[0] != 'g')) {
                      return write;
                    } else if (put.key()[0] == 'g' || rig.random.nextInt(20) > 0) {
                      kept.put(put.key(), put.value());
                    }
                  }
                  return kept;
                });
  }

  private static void assertIsFound(Consumer<Rig> bug) {
    assertThatThrownBy(
            () -> LongStream.range(0, SEEDS_TO_FIND_A_BUG).forEach(seed -> new Run(seed, bug).go()))
        .hasStackTraceContaining("the id's one slot");
  }

  private static final class Run {
    private final Rig rig;
    private final Map<Integer, Issued> acknowledged = new HashMap<>();
    private final List<Runnable> checks = new ArrayList<>();
    private int sent;

    Run(long seed, Consumer<Rig> bug) {
      rig = new Rig(seed, 1 + (int) (seed % 2));
      bug.accept(rig);
    }

    void go() {
      load(3);
      for (int i = 0; i < FAULTS; i++) {
        if (i == 1 || i == 4) {
          grow(rig.board.lanes.size() + 1 + rig.random.nextInt(2));
        }
        strike(anyNode());
        load(3 * rig.random.nextDouble());
      }
      load(8);
      List<Decision> all =
          IntStream.range(0, sent).mapToObj(number -> decision(number, 0)).toList();
      assertThat(rig.clock.await(rig.send(anyNode(), all))).allMatch(Issued.class::isInstance);
      checks.forEach(Runnable::run);
      assertThat(acknowledged.values())
          .anyMatch(issued -> issued.lane() >= rig.board.genesis.lanes());
      rig.assertSealsMatchReceipts();
    }

    /** The next fault comes at about the time when the new lanes take their first ids. */
    private void grow(int lanes) {
      rig.startLanes(lanes);
      load(rig.random.nextDouble());
      rig.board.addLanes(lanes);
      load(3 * rig.random.nextDouble());
    }

    private void strike(RigNode node) {
      double seconds = 6 * rig.random.nextDouble();
      List<RigNode> lane = rig.nodes.stream().filter(each -> each.lane == node.lane).toList();
      switch (rig.random.nextInt(8)) {
        case 0 -> rig.nodes.forEach(RigNode::persist);
        case 1 -> node.lead();
        case 2 -> during(seconds, node::leaveLaneWithoutLeader, node::lead);
        case 3 -> during(seconds, node::crash, node::restart);
        case 4 -> during(seconds / 3, node.group::stall, node.group::flow);
        case 5 -> during(seconds, () -> node.reachesBoard = false, () -> node.reachesBoard = true);
        case 6 ->
            during(
                seconds,
                () -> rig.network.setReachable((from, to) -> laneOf(from).equals(laneOf(to))),
                () -> rig.network.setReachable((_, _) -> true));
        default ->
            during(
                seconds, () -> lane.forEach(RigNode::crash), () -> lane.forEach(RigNode::restart));
      }
    }

    private static String laneOf(String node) {
      return node.substring(0, node.lastIndexOf('-'));
    }

    private void during(double seconds, Runnable begin, Runnable end) {
      begin.run();
      load(seconds);
      end.run();
    }

    private void load(double seconds) {
      for (double left = seconds; left > 0; left -= 0.1) {
        rig.run(0.1);
        // The same new id goes to two nodes at once, which may disagree on its lane.
        List<Integer> some = List.of(sent++, rig.random.nextInt(sent));
        Stream.generate(this::anyNode).limit(2).forEach(node -> send(node, some));
        int old = rig.random.nextInt(sent);
        if (acknowledged.containsKey(old)) {
          revisit(old, acknowledged.get(old));
        }
      }
    }

    private void send(RigNode node, List<Integer> numbers) {
      rig.send(node, numbers.stream().map(number -> decision(number, 0)).toList())
          .thenAccept(
              results -> {
                for (int i = 0; i < numbers.size(); i++) {
                  if (results.get(i) instanceof Issued issued) {
                    acknowledged.put(numbers.get(i), issued);
                  }
                }
              });
    }

    private void revisit(int number, Issued issued) {
      new LookUps(anyNode().core.payouts())
          .find(List.of(issued.id()))
          .thenAccept(
              found ->
                  checks.add(
                      () ->
                          assertThat(found.values())
                              .as("the id's one slot")
                              .extracting(Payout::receipt)
                              .containsExactly(issued.receipt())));
      rig.send(anyNode(), List.of(decision(number, 1)))
          .thenAccept(
              results ->
                  checks.add(
                      () ->
                          assertThat(results.getFirst())
                              .matches(
                                  result ->
                                      !result.isFinal()
                                          || (result instanceof DecisionResult.Refused refused
                                              && refused.reason()
                                                  == DecisionResult.Refusal.ID_CONFLICT))));
    }

    private RigNode anyNode() {
      return rig.node(rig.random.nextInt(rig.nodes.size()));
    }

    private static Decision decision(int number, int more) {
      return Rig.decision("d" + number, number % 11, 1L + number + more);
    }
  }
}
