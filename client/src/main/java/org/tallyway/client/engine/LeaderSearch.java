package org.tallyway.client.engine;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.tallyway.runtime.Loop;

/**
 * Asks a lane's other nodes whether they lead, while one that has requests is silent or knows of no
 * leader. Those then go straight to the one that does, so they cost an election and no timeout.
 */
final class LeaderSearch {
  private static final Duration PERIOD = Duration.ofMillis(25);

  /** An election that takes longer waits for disks or for a quorum. */
  private static final int EAGER_ROUNDS = 40;

  private static final Duration LATER_PERIOD = Duration.ofMillis(250);

  /** A leader that has handed over names its successor within this, and keeps its requests. */
  private static final int ROUNDS_OF_GRACE = 4;

  private final Loop loop;
  private final List<Server> servers;
  private final Consumer<Server> found;
  private final Set<Server> doubted = new HashSet<>();
  private final Set<Server> beingAsked = new HashSet<>();

  LeaderSearch(Loop loop, List<Server> servers, Consumer<Server> found) {
    this.loop = loop;
    this.servers = servers;
    this.found = found;
  }

  void replace(Server server) {
    if (doubted.add(server)) {
      loop.schedule(PERIOD.multipliedBy(ROUNDS_OF_GRACE), () -> ask(server, 0));
    }
  }

  private void ask(Server old, int round) {
    if (!old.isDoubted()) {
      doubted.remove(old);
      return;
    }
    for (Server other : servers) {
      if (!other.equals(old) && beingAsked.add(other)) {
        other.askWhetherItLeads(
            leads -> {
              beingAsked.remove(other);
              if (leads && old.isDoubted()) {
                found.accept(other);
                servers.stream().filter(Server::isDoubted).forEach(Server::leave);
              }
            });
      }
    }
    loop.schedule(round < EAGER_ROUNDS ? PERIOD : LATER_PERIOD, () -> ask(old, round + 1));
  }
}
