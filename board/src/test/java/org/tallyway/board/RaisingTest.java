package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.Level;

class RaisingTest {
  @Test
  void theThirdLevelWaitsForTheLastPartyToUpgrade() {
    var rig =
        new BoardRig(
            1,
            Timing.DEFAULT,
            fresh -> fresh.nodes.get(6).transport = rpc -> RigNode.without(rpc, "board.levels"));
    rig.clock.runFor(Duration.ofSeconds(10));
    assertThat(rig.nodes).allMatch(node -> node.store().head().level() == Level.SECOND);

    rig.nodes.get(6).transport = UnaryOperator.identity();
    rig.crash(6);
    rig.clock.runFor(Duration.ofSeconds(3));
    assertThat(rig.nodes).allMatch(node -> node.store().head().level() == Level.THIRD);
    assertThat(rig.leader()).as("no election").isZero();
  }
}
