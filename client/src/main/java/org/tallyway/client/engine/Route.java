package org.tallyway.client.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that can take some items: the leader if one is known and works, or else each near one
 * in turn.
 */
final class Route {
  /** A node loses its turn if it has this many more requests out than the next. */
  private static final int TOLERATED_LEAD = 4;

  private final List<Server> servers;
  private final Nearness nearness;
  private @Nullable Server leader;
  private int turn;

  Route(List<Server> servers, int firstTurn) {
    this.servers = new ArrayList<>(servers);
    nearness = new Nearness(this.servers);
    turn = firstTurn;
  }

  /** A node that is up if there is one, and any node otherwise. */
  Server pick() {
    nearness.review(servers.getFirst().nanoTime());
    if (leader != null && leader.isUp() && !leader.isStalled()) {
      return leader;
    }
    if (servers.stream().noneMatch(this::isNearAndKeepsUp)) {
      nearness.findNearest();
    }
    Predicate<Server> wanted = server -> server.isUp() && nearness.isNear(server);
    for (int tried = 0; tried < servers.size(); tried++) {
      Server server = next();
      // A node that has just started is slow, and an equal share would bury it.
      if (wanted.test(server)
          && server.requestsOut() <= following(wanted).requestsOut() + TOLERATED_LEAD) {
        return server;
      }
    }
    return next();
  }

  private boolean isNearAndKeepsUp(Server server) {
    return nearness.isNear(server) && server.keepsUp();
  }

  boolean anyUp() {
    return servers.stream().anyMatch(Server::isUp);
  }

  void follow(Server newLeader) {
    leader = newLeader;
  }

  /** The first node after this turn's that is wanted, which may be this turn's own. */
  private Server following(Predicate<Server> wanted) {
    int at = turn;
    do {
      at = (at + 1) % servers.size();
    } while (at != turn && !wanted.test(servers.get(at)));
    return servers.get(at);
  }

  private Server next() {
    turn = (turn + 1) % servers.size();
    return servers.get(turn);
  }
}
