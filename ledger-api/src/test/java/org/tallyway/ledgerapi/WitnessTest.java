package org.tallyway.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.testkit.MemoryDirectory;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedNetwork;

/** A witness with several calls out, all of which show no mark. */
class WitnessTest {
  private final SimulatedClock clock = new SimulatedClock();
  private final List<RpcRequest> calls = new ArrayList<>();

  WitnessTest() {
    SimulatedLoop loop = clock.newLoop();
    var network = new SimulatedNetwork(clock, new SplittableRandom(1));
    Rpc leader = network.attach("ledger", Role.LEDGER);
    leader.serve(LedgerMethods.LEADS, loop, request -> request.reply(new byte[0]));
    leader.serve(Witness.METHOD, loop, calls::add);
    Rpc watch = network.attach("watch", Role.WATCH);
    var world = new Witness.World(loop, watch, new MemoryDirectory()::open, loop);
    var _ = new Witness(world, 0, () -> List.of("ledger"));
    clock.runFor(Duration.ofMillis(500));
  }

  @Test
  void aLeaderThatHasNotSeenItsMarkCannotReplaceIt() {
    var kept = new Mark(0, 7, 10);

    assertThat(shownAfterReplies(kept, new Mark(0, 8, 99))).contains(kept);
  }

  @Test
  void itKeepsTheLatestOfOneLeadersMarksInWhateverOrderTheyCome() {
    var latest = new Mark(0, 7, 30);

    assertThat(shownAfterReplies(new Mark(0, 7, 10), latest, new Mark(0, 7, 20))).contains(latest);
  }

  private Optional<Mark> shownAfterReplies(Mark... given) {
    for (int i = 0; i < given.length; i++) {
      calls.get(i).reply(Mark.OR_NONE.encode(Optional.of(given[i])));
      clock.runFor(Duration.ofMillis(200));
    }
    return Mark.OR_NONE.decode(calls.getLast().body());
  }
}
