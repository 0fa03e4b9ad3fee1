package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.protocol.genesis.Timing;

class SlowDiskTest {
  /** With three parties down, one slow disk is in every quorum. */
  @ParameterizedTest
  @CsvSource({
    "0, 1, 2000",
    "0, 4, 400",
    "0, 4, 2000",
    "0, 7, 400",
    "0, 7, 2000",
    "2, 1, 400",
    "2, 1, 2000",
    "2, 7, 2000"
  })
  void aBoardWithSlowDisksReplacesALostLeaderAndThenKeepsTheNext(int down, int slow, int millis) {
    Duration sync = Duration.ofMillis(millis);
    var rig = new BoardRig(slow, Timing.DEFAULT);
    rig.nodes.reversed().stream().limit(slow).forEach(node -> node.syncTime = sync);
    rig.nodes.subList(1, 1 + down).forEach(RigNode::kill);
    rig.clock.runFor(Duration.ofSeconds(10));
    RigNode lost = rig.nodes.get(rig.leader());
    long height = rig.committed(lost.party).height();
    RigNode witness = rig.nodes.get(lost.party == 5 ? 4 : 5);

    lost.kill();

    assertThat(
            rig.clock.runUntil(
                () -> rig.committed(witness.party).height() > height + 3,
                sync.multipliedBy(15 + 2L * down).plusSeconds(3)))
        .as("blocks go on")
        .isTrue();
    int leader = rig.leader();
    long before = rig.committed(witness.party).height();
    Duration span = Duration.ofSeconds(60);
    assertThat(rig.clock.runUntil(() -> !rig.nodes.get(leader).leads(), span))
        .as("the leader is unseated")
        .isFalse();
    assertThat(rig.committed(witness.party).height() - before)
        .isGreaterThan(span.dividedBy(sync.multipliedBy(3)));
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 2000})
  void aSilentLeaderIsMissedThoughEveryDiskIsSlow(int millis) {
    Duration sync = Duration.ofMillis(millis);
    var rig = new BoardRig(1, Timing.DEFAULT);
    rig.nodes.forEach(node -> node.syncTime = sync);
    rig.clock.runFor(Duration.ofSeconds(10));
    RigNode silent = rig.nodes.get(rig.leader());

    rig.silence(silent.party);

    assertThat(
            rig.clock.runUntil(
                () -> rig.nodes.stream().anyMatch(node -> node.leads() && !node.equals(silent)),
                sync.multipliedBy(8).plusSeconds(2)))
        .isTrue();
  }
}
