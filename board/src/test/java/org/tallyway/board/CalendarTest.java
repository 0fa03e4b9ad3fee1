package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.board.block.Block;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.genesis.Timing;

/** No one party sets the calendar time of a block, and no wrong clock holds the board up. */
class CalendarTest {
  private static final String CLOCK = "board.clock";
  private static final Duration SPELL = Duration.ofSeconds(10);

  private boolean leaderLies;

  /** A leader that heeds no other clock dates its blocks as it likes. */
  @ParameterizedTest
  @CsvSource({"3600, 0", "-3600, 0", "20, 0", "-20, 0", "3600, 2", "-3600, 2"})
  void aLeadersFalseDateIsInNoBlock(int seconds, int down) {
    var rig =
        new BoardRig(
            1,
            Timing.DEFAULT,
            made ->
                made.nodes.getFirst().transport =
                    rpc -> RigNode.deafTo(rpc, () -> leaderLies, CLOCK));
    kill(rig, down);
    leaderLies = true;
    rig.clock.runFor(Duration.ofSeconds(4));
    rig.nodes.getFirst().loop().skewUtc(Duration.ofSeconds(seconds));

    assertRunsWithTrueDates(rig, SPELL.minusSeconds(3));
    assertThat(rig.leader()).isNotZero();
  }

  @ParameterizedTest
  @CsvSource({"0, 12, 0", "0, -12, 0", "0, 12, 3", "0, -12, 3", "2, 12, 3", "2, -12, 3"})
  void oneWrongClockCostsNeitherTimeNorTheLeadNorATrueDate(int wrong, int hours, int down) {
    var rig = new BoardRig(2, Timing.DEFAULT);
    kill(rig, down);
    rig.clock.runFor(Duration.ofSeconds(4));
    rig.nodes.get(wrong).loop().skewUtc(Duration.ofHours(hours));

    assertRunsWithTrueDates(rig, SPELL.minusMillis(500));
    assertThat(rig.leader()).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void theBoardGoesOnThoughNoTwoClocksAgree(int down) {
    var rig = new BoardRig(3, Timing.DEFAULT);
    kill(rig, down);
    rig.nodes.forEach(node -> node.loop().skewUtc(Duration.ofHours(node.party * 5 % 7)));
    rig.clock.runFor(Duration.ofSeconds(4));

    assertThat(boardTimeIn(rig, SPELL)).isGreaterThan(SPELL.minusMillis(500));
  }

  /** Nodes that know no such message stand for parties on release 0.2.0. */
  @Test
  void partiesThatHearNoClocksWorkBesideTheOthers() {
    var rig =
        new BoardRig(
            4,
            Timing.DEFAULT,
            made ->
                IntStream.of(0, 2, 4, 6)
                    .forEach(
                        old -> made.nodes.get(old).transport = rpc -> RigNode.without(rpc, CLOCK)));

    assertRunsWithTrueDates(rig, SPELL.minusMillis(500));
    rig.elect(1);
    assertRunsWithTrueDates(rig, SPELL.minusMillis(500));
  }

  private static void kill(BoardRig rig, int count) {
    rig.nodes.subList(Genesis.PARTIES - count, Genesis.PARTIES).forEach(RigNode::kill);
  }

  private static Duration boardTimeIn(BoardRig rig, Duration spell) {
    long beforeMs = rig.committed(1).status().timeMs();
    rig.clock.runFor(spell);
    return Duration.ofMillis(rig.committed(1).status().timeMs() - beforeMs);
  }

  private static void assertRunsWithTrueDates(BoardRig rig, Duration leastBoardTime) {
    long from = rig.committed(1).height() + 1;
    long beganUtcMs = rig.loop.utcMillis();
    assertThat(boardTimeIn(rig, SPELL)).isGreaterThan(leastBoardTime);

    List<Long> dates = new ArrayList<>();
    rig.nodes
        .get(1)
        .store()
        .blocks(from, rig.committed(1).height(), raw -> dates.add(Block.parse(raw).utcMs()));
    assertThat(dates)
        .isNotEmpty()
        .allSatisfy(date -> assertThat(date).isBetween(beganUtcMs - 1000, rig.loop.utcMillis()));
  }
}
