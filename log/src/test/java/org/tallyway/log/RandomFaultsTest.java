package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.decision.Decision;

/** Repeated decisions under faults that the log must survive with its bond. */
class RandomFaultsTest {
  private static final int IDS = 300;
  private static final int FAULTS = 8;

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyIdGetsOneReceiptAndEveryWindowIsSealedInTimeAroundThem(long seed) {
    var rig = new Rig(seed, 1 + (int) (seed % 2));
    for (int i = 0; i < FAULTS; i++) {
      strike(rig, rig.node(rig.random.nextInt(rig.nodes.size())));
      load(rig, 3 + 2 * rig.random.nextDouble());
    }

    List<Decision> all = IntStream.range(0, IDS).mapToObj(RandomFaultsTest::decision).toList();
    assertThat(rig.clock.await(rig.send(rig.node(0), all)))
        .allMatch(DecisionResult.Issued.class::isInstance);
    rig.assertSealsMatchReceipts();
  }

  private static void strike(Rig rig, RigNode node) {
    double seconds = 10 * rig.random.nextDouble();
    switch (rig.random.nextInt(8)) {
      case 0 -> node.persist();
      case 1 -> node.lead();
      case 2 -> rig.rotateKey();
      case 3 -> during(rig, seconds, node::leaveLaneWithoutLeader, node::lead);
      case 4 -> during(rig, seconds, node::crash, node::restart);
      case 5 ->
          during(rig, 3 * seconds, () -> rig.board.running = false, () -> rig.board.running = true);
      case 6 ->
          during(rig, 3 * seconds, () -> node.reachesBoard = false, () -> node.reachesBoard = true);
      default ->
          during(
              rig,
              seconds,
              () -> rig.nodes.forEach(RigNode::crash),
              () -> rig.nodes.forEach(RigNode::restart));
    }
  }

  private static void during(Rig rig, double seconds, Runnable begin, Runnable end) {
    begin.run();
    load(rig, seconds);
    end.run();
  }

  /** Ends just after a request, so that the next fault finds it in flight. */
  private static void load(Rig rig, double seconds) {
    for (double left = seconds; left > 0; left -= 0.25) {
      rig.run(0.25);
      List<Decision> some =
          Stream.generate(() -> decision(rig.random.nextInt(IDS)))
              .limit(1 + rig.random.nextInt(4))
              .toList();
      rig.send(rig.node(rig.random.nextInt(rig.nodes.size())), some);
    }
  }

  private static Decision decision(int number) {
    return Rig.decision("d" + number, number % 11, 1 + number);
  }
}
