package org.tallyway.client.engine;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Which of a route's nodes are near, measured a few at a time while the route is in use. */
final class Nearness {
  /** A node is near if it is at most this much further than the nearest that can take work. */
  private static final long SLACK_NANOS = Duration.ofMillis(8).toNanos();

  /** Work slows a node's answers, so one that was near stays so within this much more. */
  private static final long BUSY_NANOS = Duration.ofMillis(12).toNanos();

  private static final long PERIOD_NANOS = Duration.ofMillis(250).toNanos();

  /** While every node is beside the client, the choice can hardly matter. */
  private static final int PERIODS_ON_ONE_SITE = 4;

  private static final int MEASURED_AT_ONCE = 10;

  private final List<Server> servers;
  private final Set<Server> near = new HashSet<>();
  private int turn;
  private long dueAt;
  private boolean begun;
  private long farthestNear = Long.MAX_VALUE;

  Nearness(List<Server> servers) {
    this.servers = servers;
  }

  void review(long now) {
    if (servers.size() < 2 || (begun && now - dueAt < 0)) {
      return;
    }
    begun = true;
    boolean oneSite =
        servers.stream()
            .allMatch(server -> server.roundTrip().orElse(Long.MAX_VALUE) < SLACK_NANOS / 2);
    dueAt = now + PERIOD_NANOS * (oneSite ? PERIODS_ON_ONE_SITE : 1);
    for (int i = 0; i < Math.min(MEASURED_AT_ONCE, servers.size()); i++) {
      turn = (turn + 1) % servers.size();
      servers.get(turn).measure();
    }
    findNearest();
  }

  /** Call it when no near node can take work. */
  void findNearest() {
    farthestNear =
        servers.stream()
            .filter(Server::keepsUp)
            .flatMapToLong(server -> server.roundTrip().stream())
            .map(nanos -> nanos + SLACK_NANOS)
            .min()
            .orElse(Long.MAX_VALUE);
    if (farthestNear < Long.MAX_VALUE) {
      near.removeIf(server -> server.roundTrip().orElse(0) - BUSY_NANOS > farthestNear);
      servers.stream()
          .filter(server -> server.roundTrip().orElse(Long.MAX_VALUE) <= farthestNear)
          .forEach(near::add);
    }
  }

  /** A node that has not been measured yet counts as near. */
  boolean isNear(Server server) {
    return server.roundTrip().orElse(0) <= farthestNear || near.contains(server);
  }
}
