package org.tallyway.watch;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.tallyway.ledgerapi.LedgerMethods;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.statement.Pinning;
import org.tallyway.protocol.statement.WatchWord;
import org.tallyway.runtime.config.Role;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedLoop;
import org.tallyway.testkit.SimulatedNetwork;
import org.tallyway.watch.statement.PinningFeed;

class PinningFeedTest {
  private final Genesis genesis = new Rig(1).board.genesis;
  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedLoop loop = clock.newLoop();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedNetwork network = new SimulatedNetwork(clock, random);
  private final SigningKey key = SigningKey.generate(random);

  @Test
  void aReplicaWhoseClockIsSlowDoesNotCostAWatchItsPinning() {
    serve("slow", Duration.ofMinutes(-10));
    serve("right", Duration.ofMinutes(2));
    var feed =
        new PinningFeed(
            loop,
            network.attach("watch", Role.WATCH),
            () -> List.of("slow", "right"),
            loop::utcMillis);

    for (int second = 0; second < 300; second++) {
      clock.runFor(Duration.ofSeconds(1));
      assertThat(feed.newest().orElseThrow().message().untilUtcMs())
          .isGreaterThan(loop.utcMillis());
    }
  }

  private void serve(String replica, Duration life) {
    network
        .attach(replica, Role.LEDGER)
        .serve(
            LedgerMethods.PINNING,
            loop,
            request -> {
              var pinning = new Pinning(key.publicKey(), loop.utcMillis() + life.toMillis());
              request.reply(WatchWord.sign(pinning, genesis, key).toBytes());
            });
  }
}
