package org.tallyway.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RateLenderTest {
  private static final long LENGTH = RateLoan.LENGTH.toNanos();

  private record Given(int gateway, int rate, long at) {}

  /** An answer may be lost, so a gateway may be using any of its loans that still run. */
  @Test
  void theLoansThatMayBeInUseNeverExceedThePoolWhoeverLeads() {
    for (int seed = 0; seed < 200; seed++) {
      var random = new SplittableRandom(seed);
      int pool = random.nextInt(1, 1000);
      int gateways = random.nextInt(1, 30);
      List<Given> given = new ArrayList<>();
      long now = random.nextLong();
      var lender = new RateLender(now);
      for (int step = 0; step < 500; step++) {
        now += random.nextLong(LENGTH / 10);
        lender = random.nextInt(100) == 0 ? new RateLender(now) : lender;
        int gateway = random.nextInt(gateways);
        var asked = new RateLoan("bank", pool, random.nextInt(1, pool + 1));
        given.add(new Given(gateway, lender.lend("g" + gateway, asked, now), now));
        while (now - given.getFirst().at() >= LENGTH) {
          given.removeFirst();
        }
        int[] most = new int[gateways];
        given.forEach(loan -> most[loan.gateway()] = Math.max(most[loan.gateway()], loan.rate()));
        assertThat(IntStream.of(most).sum()).as("seed " + seed).isLessThanOrEqualTo(pool);
      }
    }
  }

  @Test
  void whoeverWantsLittleHasItAndTheOthersShareTheRest() {
    var lender = new RateLender(0);
    int[] wants = {100, 10, 100};
    int[] rates = new int[wants.length];
    for (int round = 0; round < 20; round++) {
      long now = 2 * LENGTH + round * Duration.ofMillis(250).toNanos();
      for (int i = 0; i < wants.length; i++) {
        rates[i] = lender.lend("g" + i, new RateLoan("bank", 100, wants[i]), now);
      }
    }

    assertThat(rates).containsExactly(45, 10, 45);
  }
}
