package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.WindowWrite;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.protocol.wire.Level;

class RaisingTest {
  @Test
  void aNewLevelWaitsForTheLastPartyToUpgrade() {
    var rig =
        new BoardRig(
            1,
            Timing.DEFAULT,
            fresh -> {
              fresh.continueAnOlderBoard();
              fresh.nodes.get(6).transport = rpc -> RigNode.without(rpc, "board.levels");
            });
    rig.clock.runFor(Duration.ofSeconds(10));
    assertThat(rig.nodes).allMatch(node -> node.store().head().level() == Level.SECOND);

    rig.nodes.get(6).transport = UnaryOperator.identity();
    rig.crash(6);
    rig.clock.runFor(Duration.ofSeconds(3));
    assertThat(rig.nodes).allMatch(node -> node.store().head().level() == Level.NEWEST_OF_BOARD);
    assertThat(rig.leader()).as("no election").isZero();
  }

  /** Its operator could otherwise take a window before the level has risen, and with it a week. */
  @Test
  void aNewBoardGivesNoWindowWithoutPledgesThoughOnePartyTellsNoLevel() {
    var rig =
        new BoardRig(
            1,
            Timing.DEFAULT,
            fresh -> fresh.nodes.get(6).transport = rpc -> RigNode.without(rpc, "board.levels"));
    var write = new WindowWrite(List.of(), List.of(rig.cast.reservation(0, 0)));

    assertThat(rig.committed(0).level()).isEqualTo(Level.NEWEST_OF_BOARD);
    assertThat(rig.await(rig.client.write(write)).value().getFirst())
        .isInstanceOf(Progress.Refused.class);
    rig.reserve(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 6})
  void onePartyHoldsTheLevelBackForADayEvenIfItLeads(int holdout) {
    BoardRig rig = withHoldouts(holdout);

    passADay(rig);

    assertThat(rig.committed(3).level()).isEqualTo(Level.NEWEST_OF_BOARD);
  }

  @Test
  void twoPartiesAreNeverLeftBehind() {
    BoardRig rig = withHoldouts(5, 6);

    passADay(rig);

    assertThat(rig.committed(3).level()).isEqualTo(Level.SECOND);
  }

  /** They neither tell nor learn any level. */
  private static BoardRig withHoldouts(int... parties) {
    return new BoardRig(
        1,
        Timing.DEFAULT,
        fresh -> {
          fresh.continueAnOlderBoard();
          for (int party : parties) {
            fresh.nodes.get(party).transport =
                rpc -> RigNode.neverCalling(RigNode.without(rpc, "board.levels"), "board.levels");
          }
        });
  }

  private static void passADay(BoardRig rig) {
    rig.sleep(Duration.ofHours(23));
    rig.clock.runFor(Duration.ofSeconds(5));
    assertThat(rig.committed(3).level()).isEqualTo(Level.SECOND);
    rig.sleep(Duration.ofHours(1));
    rig.clock.runFor(Duration.ofSeconds(70));
  }
}
