package org.tallyway.board;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.wire.BoardTransport;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.genesis.Timing;

class ShortDemandTest {
  @Test
  void twoDeadNodesHoldAFewDemandsUpForUnderASecond() {
    var rig = new BoardRig(1, Timing.DEFAULT);
    rig.seal(rig.cast.emptySeal(0, rig.reserve(0).window()));
    BoardTransport live = rig.newTransport();
    BoardTransport firstTwoDead =
        (seat, call, request, done) -> {
          if (seat >= 2) {
            live.send(seat, call, request, done);
          }
        };
    var client = new BoardClient(rig.cast.genesis, rig.loop, firstTwoDead, () -> 0);

    var reply = client.demand(List.of(rig.cast.byUnion(new Demand.NthEntry(0, Hash.ZERO, 1, 1))));
    rig.clock.runFor(Duration.ofSeconds(1));

    assertThat(reply).isDone();
    assertThat(reply.join().value()).containsExactly(new Progress.Queued());
  }
}
