package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.tallyway.client.board.marks.HeldMark;
import org.tallyway.ledgerapi.NoteCall;
import org.tallyway.testkit.SimulatedClock;

class StillnessTest {
  private final SimulatedClock clock = new SimulatedClock();
  private final Stillness stillness = new Stillness(clock.newLoop());

  @Test
  void aNoteThatIsNoLongerReadStopsCountingBeforeAnotherCouldComeToRest() {
    read(17, 4);
    assertThat(stillness.since(true)).isPresent();

    read(15, 3);

    assertThat(stillness.since(true)).isEmpty();
  }

  @Test
  void soDoesTheBlocksMark() {
    read(17, 4);

    clock.runFor(Duration.ofSeconds(15));

    assertThat(stillness.since(false)).isEmpty();
  }

  private void read(int seconds, int nodes) {
    for (int second = 0; second < seconds; second++) {
      clock.runFor(Duration.ofSeconds(1));
      stillness.sawMark(new HeldMark(true, Optional.empty()), clock.nanoTime());
      for (String node : MemoryBoard.NAMES.subList(0, nodes)) {
        stillness.sawNote(node, NoteCall.NONE, clock.nanoTime());
      }
    }
  }
}
