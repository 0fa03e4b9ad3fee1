package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.board.assembly.Assembly;
import org.tallyway.board.assembly.Ordering;
import org.tallyway.board.block.Block;
import org.tallyway.protocol.genesis.Timing;

class SlowLeaderTest {
  @ParameterizedTest
  @ValueSource(ints = {55, 75})
  void aLeaderThatRunsBoardTimeSlowLosesTheLead(int percent) {
    var rig = new BoardRig(3, Timing.DEFAULT, fresh -> slowDown(fresh.nodes.getFirst(), percent));
    long beforeMs = rig.status().timeMs();

    rig.clock.runFor(Duration.ofSeconds(45));

    assertThat(rig.leader()).isOne();
    assertThat(rig.status().timeMs() - beforeMs).isGreaterThan(37_000);
  }

  @Test
  void aBoardOnWhichEveryLeaderIsSlowChangesThemLessAndLessOften() {
    var rig = new BoardRig(3, Timing.DEFAULT, fresh -> fresh.nodes.forEach(n -> slowDown(n, 55)));

    rig.clock.runFor(Duration.ofSeconds(60));

    assertThat(rig.leader()).isEqualTo(2);
  }

  /** Its blocks add only a part of the time that has passed. */
  private static void slowDown(RigNode node, int percent) {
    node.ordering =
        (world, member) -> {
          Ordering real = Assembly.open(world, member);
          InvocationHandler slowing =
              (_, called, arguments) ->
                  called.getName().equals("submit")
                      ? real.submit(slowed(Block.parse((byte[]) arguments[0]), real, percent))
                      : called.invoke(real, arguments);
          return (Ordering)
              Proxy.newProxyInstance(
                  Ordering.class.getClassLoader(), new Class<?>[] {Ordering.class}, slowing);
        };
  }

  private static byte[] slowed(Block block, Ordering ordering, int percent) {
    long lastMs = ordering.tip().orElseThrow().head().status().timeMs();
    long gapMs = Math.max(Block.MIN_GAP_MS, (block.timeMs() - lastMs) * percent / 100);
    return new Block(
            block.height(),
            block.previous(),
            lastMs + gapMs,
            block.utcMs(),
            block.nonce(),
            block.kind(),
            block.count(),
            block.packed(),
            block.version())
        .toBytes();
  }
}
