package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.board.assembly.chain.Journal;
import org.tallyway.protocol.genesis.Timing;

/**
 * With three nodes down, a fourth restarts. It goes on only if it can show that it forgot nothing.
 */
class ResumingTest {
  private final BoardRig rig = new BoardRig(12, Timing.DEFAULT);
  private final List<RigNode> left = rig.nodes.subList(0, 4);
  private final RigNode fourth = rig.nodes.get(3);

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4})
  void processesThatRestartOnTheirOwnDisksGoOn(int atOnce) {
    rig.keepLaneReady();
    loseThree();
    int window = 0;
    for (int first = 0; first < left.size(); first += atOnce) {
      rig.reserve(window++);
      left.subList(first, first + atOnce).forEach(RigNode::killProcess);
      left.subList(first, first + atOnce).forEach(RigNode::start);
      rig.clock.runFor(Duration.ofSeconds(5));
      assertThat(left).allMatch(node -> node.core().health().ready());
    }
    assertThat(rig.status().lane(0).reservedWindows()).isEqualTo(window);
  }

  @Test
  void anOlderJournalWaits() throws IOException {
    loseThree();
    // The file names the journal's content, which each life copies.
    Path journal = Journal.directoryIn(fourth.dataDir()).resolve("directory");
    String older = Files.readString(journal);
    fourth.killProcess();
    fourth.start();
    rig.clock.runFor(Duration.ofSeconds(5));
    rig.reserve(0);

    fourth.killProcess();
    Files.writeString(journal, older);
    assertTheFourthWaits();
  }

  @Test
  void aNodeOfWhichAnotherCopyHasRunWaits() {
    fourth.killProcess();
    fourth.runElsewhere(Duration.ofSeconds(3));
    loseThree();
    assertTheFourthWaits();
  }

  @Test
  void aMachineThatHasRebootedWaits() {
    loseThree();
    fourth.kill();
    assertTheFourthWaits();
  }

  private void loseThree() {
    rig.nodes.subList(4, 7).forEach(RigNode::kill);
    rig.clock.runFor(Duration.ofSeconds(1));
  }

  private void assertTheFourthWaits() {
    fourth.start();
    rig.clock.runFor(Duration.ofSeconds(10));
    assertThat(left).noneMatch(RigNode::leads);
    assertThat(fourth.core().replica().serving()).isFalse();
  }
}
