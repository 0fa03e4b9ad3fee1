package org.tallyway.watch;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.board.Fork;

/** A board that went back to its backups is found out by a watch that has only its disk left. */
class SecondHistoryTest {
  @ParameterizedTest
  @CsvSource({"0, 4", "0, 30", "5, 0", "10, 0", "30, 0"})
  void aRestartedWatchRaisesTheAlarmWithAProof(int windowsAnew, int idleSeconds) {
    Rig first = sameStart();
    first.runHonestly(10);
    Rig second = sameStart();
    second.run(1);
    second.runHonestly(windowsAnew);
    second.run(idleSeconds);

    second.restartWatchOn(first.disk);
    second.run(2);

    Fork fork = second.watch.alarm().fork().orElseThrow();
    assertTrue(fork.isProved(second.board.genesis));
    assertFalse(fork.doubleSigners().isEmpty());
  }

  @ParameterizedTest
  @CsvSource({"0, 4", "30, 0"})
  void oneHistoryRaisesNoAlarmAndProvesNoFork(int laterWindows, int idleSeconds) {
    Rig first = sameStart();
    Certificate early = first.board.certificate();
    first.runHonestly(10);
    Rig second = sameStart();
    second.runHonestly(10 + laterWindows);
    second.run(idleSeconds);

    second.restartWatchOn(first.disk);
    second.watch.observe(early);
    second.run(2);

    assertFalse(second.watch.alarm().isRaised());
    var latest = second.clock.await(second.board.windows(0, 5, 1));
    for (Certificate other : List.of(early, first.board.certificate(), latest.certificate())) {
      assertFalse(
          new Fork(latest.certificate(), other, latest.value()).isProved(second.board.genesis));
    }
  }

  private static Rig sameStart() {
    var rig = new Rig(1);
    rig.runHonestly(2);
    return rig;
  }
}
