package org.tallyway.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.Role;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedNetwork;

class ShardReachTest {
  private static final List<String> NEW = List.of("ledger-1-a", "ledger-1-b", "ledger-1-c");

  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedLoop loop = clock.newLoop();
  private final SimulatedNetwork network = new SimulatedNetwork(clock, new Random(1));

  @Test
  void aNewShardCountsOnlyWhileItsLeaderAndMostReplicasAnswer() {
    for (String name : NEW) {
      network
          .attach(name, Role.LEDGER)
          .serve(
              LedgerMethods.LEADS,
              loop,
              request -> {
                if (name.equals(NEW.getFirst())) {
                  request.reply(new byte[0]);
                } else {
                  request.decline("it does not lead");
                }
              });
    }
    var reach =
        new ShardReach(
            network.attach("gateway-0", Role.GATEWAY),
            loop,
            () -> 1,
            () -> List.of(List.of("ledger-0-a"), NEW));

    assertThat(countWithout(NEW, reach)).isOne();
    assertThat(countWithout(NEW.subList(0, 1), reach)).isOne();
    assertThat(countWithout(NEW.subList(1, 3), reach)).isOne();
    assertThat(countWithout(NEW.subList(2, 3), reach)).isEqualTo(2);
  }

  private int countWithout(List<String> cutOff, ShardReach reach) {
    network.setReachable((from, to) -> !cutOff.contains(from) && !cutOff.contains(to));
    clock.runFor(Duration.ofSeconds(10));
    return reach.count();
  }
}
