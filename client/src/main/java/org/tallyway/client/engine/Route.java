package org.tallyway.client.engine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that can take some items: the leader if one is known and works, or else each near one
 * in turn.
 */
final class Route {
  /** A node loses its turn if it has this many more requests out than the next. */
  private static final int TOLERATED_LEAD = 4;

  /** A gateway with this many payments to work on leaves the next frame to another. */
  private static final int BUSY = 128;

  private static final long SPREADING_NANOS = Duration.ofSeconds(5).toNanos();

  private final List<Server> servers;
  private final Nearness nearness;
  private final UntakenFrames untaken = new UntakenFrames();
  private @Nullable Server leader;
  private int turn;
  private OptionalLong spreadUntil = OptionalLong.empty();

  Route(List<Server> servers, int firstTurn) {
    this.servers = new ArrayList<>(servers);
    nearness = new Nearness(this.servers);
    turn = firstTurn;
  }

  /** The replicas of one lane. */
  static Route toLeaderOf(List<Server> replicas) {
    var route = new Route(replicas, 0);
    if (replicas.size() > 1) {
      var search = new LeaderSearch(replicas.getFirst().loop(), replicas, route::follow);
      replicas.forEach(replica -> replica.whenDoubted(search::replace));
    }
    return route;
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
    Predicate<Server> usable = server -> server.isUp() && nearness.isNear(server);
    Predicate<Server> prompt = usable.and(server -> !server.isShunned());
    Predicate<Server> wanted = servers.stream().anyMatch(prompt) ? prompt : usable;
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

  /**
   * The first near node, from the given one on, that is not busy. So under a light load the others
   * sleep. A stalled node must have its turns, since nothing else shows that it has recovered.
   */
  Server pickSteadily(int first) {
    long now = servers.getFirst().nanoTime();
    untaken.review(now);
    nearness.review(now);
    if (now - spreadUntil.orElse(now) >= 0
        && servers.stream().noneMatch(server -> server.isUp() && server.isStalled())) {
      for (int i = 0; i < servers.size(); i++) {
        Server server = servers.get((first + i) % servers.size());
        if (isNearAndKeepsUp(server) && server.untaken() < BUSY) {
          return server;
        }
      }
    }
    return pick();
  }

  UntakenFrames untaken() {
    return untaken;
  }

  /** Has {@link #pickSteadily} take the nodes in turn for a while. */
  void spread() {
    spreadUntil = OptionalLong.of(servers.getFirst().nanoTime() + SPREADING_NANOS);
  }

  private boolean isNearAndKeepsUp(Server server) {
    return nearness.isNear(server) && server.keepsUp();
  }

  boolean anyUp() {
    return servers.stream().anyMatch(Server::isUp);
  }

  void follow(Server newLeader) {
    Server former = leader;
    leader = newLeader;
    newLeader.takeForLeader();
    if (former != null && !former.equals(newLeader)) {
      former.takeForFollower();
    }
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
