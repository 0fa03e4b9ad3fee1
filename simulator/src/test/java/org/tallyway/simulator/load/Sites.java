package org.tallyway.simulator.load;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.tallyway.runtime.config.Role;
import org.tallyway.simulator.cluster.Deployment;

/**
 * Deals each role's nodes out to three sites in turn. The engines and the bank are beside the
 * first, and a cut of that site leaves them running.
 */
final class Sites {
  static final int COUNT = 3;
  private static final Duration ONE_WAY = Duration.ofMillis(15);
  private static final long MOST_JITTER_NANOS = Duration.ofMillis(2).toNanos();

  private final Map<String, Integer> siteOf = new HashMap<>();
  private final boolean apart;
  private final SplittableRandom jitter;

  /**
   * @param apart whether a round trip between two sites takes 30 to 34 ms, or no time
   */
  Sites(Deployment deployment, boolean apart, long seed) {
    this.apart = apart;
    jitter = new SplittableRandom(~seed);
    for (Role role : List.of(Role.LOG, Role.LEDGER, Role.GATEWAY, Role.BOARD, Role.WATCH)) {
      List<String> names = deployment.names(role, 0);
      for (int i = 0; i < names.size(); i++) {
        siteOf.put(names.get(i), i % COUNT);
      }
    }
  }

  /** The nodes of one node's site. */
  List<String> around(String node) {
    return siteOf.keySet().stream().filter(other -> of(other) == of(node)).sorted().toList();
  }

  /** What the next message takes, beyond its time within a site. */
  Duration delay(String from, String to) {
    return apart && of(from) != of(to)
        ? ONE_WAY.plusNanos(jitter.nextLong(MOST_JITTER_NANOS))
        : Duration.ZERO;
  }

  private int of(String host) {
    return siteOf.getOrDefault(host, 0);
  }
}
