package org.tallyway.simulator.faults;

import java.time.Duration;
import java.util.Set;
import java.util.stream.Collectors;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.simulator.Dice;
import org.tallyway.simulator.Journal;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Host;

/**
 * Parts a shard's replicas from each other, but not from the gateways, just as a payout is on its
 * way. So a leader may take a claim that no quorum ever sees.
 */
public final class PartedShards {
  private final Cluster cluster;
  private final Dice dice;
  private final Journal journal;
  private final Loop loop;
  private boolean parted;

  public PartedShards(Cluster cluster, Dice dice, Journal journal) {
    this.cluster = cluster;
    this.dice = dice;
    this.journal = journal;
    loop = cluster.newLoop();
  }

  /** Call it just after a payout was sent. */
  public void ambush() {
    if (!parted && dice.oneIn(3)) {
      parted = true;
      loop.schedule(Duration.ofNanos(dice.between(2_000_000, 8_000_000)), this::part);
    }
  }

  private void part() {
    journal.note("fault PARTED_SHARDS", "the ledger's replicas are parted");
    Set<String> replicas =
        cluster.hosts().stream()
            .filter(host -> host.node().role() == Role.LEDGER)
            .map(Host::name)
            .collect(Collectors.toSet());
    Runnable heal = cluster.links().cut(replicas, replicas);
    loop.schedule(
        dice.millis(200, 900),
        () -> {
          heal.run();
          loop.schedule(Duration.ofMillis(500), () -> parted = false);
        });
  }
}
