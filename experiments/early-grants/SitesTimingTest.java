package org.tallyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Host;

/** Prints how long a cash-out waits, with each replica of a lane or shard on a site of its own. */
class SitesTimingTest {
  private static final int SEEDS = 5;
  private static final Duration RUN = Duration.ofSeconds(30);

  @Test
  void printWaits() {
    for (int roundTripMillis : new int[] {0, 10, 30, 70}) {
      var waits = new ArrayList<Duration>();
      for (int seed = 1; seed <= SEEDS; seed++) {
        var sites = new Sites(Duration.ofMillis(roundTripMillis), new CashOutTimer());
        assertThat(Simulation.runPlanted(seed, sites, RUN, _ -> {}).breaches()).isEmpty();
        // By the second half, the leaders have moved to their callers' site.
        List<Duration> all = sites.timer().waits();
        waits.addAll(all.subList(all.size() / 2, all.size()));
      }
      waits.sort(null);
      System.out.printf(
          "round trip %d ms: %d cash-outs, median %.1f ms, p90 %.1f ms%n",
          roundTripMillis,
          waits.size(),
          waits.get(waits.size() / 2).toNanos() / 1e6,
          waits.get(waits.size() * 9 / 10).toNanos() / 1e6);
    }
  }

  /** Everything else shares a site with each group's first replica. */
  private record Sites(Duration roundTrip, CashOutTimer timer) implements Simulation.Defect {
    @Override
    public void plant(Cluster cluster) {
      Map<String, Integer> sites = new HashMap<>();
      for (Host host : cluster.hosts()) {
        if (host.node().role() == Role.LOG || host.node().role() == Role.LEDGER) {
          sites.put(host.name(), cluster.groupOf(host).indexOf(host));
        }
      }
      cluster
          .network()
          .setLinkDelay(
              (from, to) ->
                  sites.getOrDefault(from, 0).equals(sites.getOrDefault(to, 0))
                      ? Duration.ZERO
                      : roundTrip.dividedBy(2));
    }

    @Override
    public HttpClient http(String host, HttpClient client) {
      return DefectsTest.around(client, (request, done) -> timer.send(client, request, done));
    }
  }
}
