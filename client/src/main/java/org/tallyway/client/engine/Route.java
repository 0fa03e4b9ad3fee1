package org.tallyway.client.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that can take some items: a lane's leader if it is known and within reach, or else each
 * of a few near ones in turn.
 */
final class Route {
  /** A node loses its turn if it has this many more requests out than the next. */
  private static final int TOLERATED_LEAD = 4;

  /**
   * The nodes that share the work. Hundreds of gateways would each run cold code, and make claims
   * so small that their number buries the ledger (journal/bugs/many-gateways-bury-the-ledger.md).
   */
  private static final int AT_WORK = 7;

  private final List<Server> servers;
  private final Nearness nearness;
  private final boolean lane;
  private final @Nullable LaneLeader leader;
  private int turn;

  Route(List<Server> servers, int firstTurn) {
    this(servers, firstTurn, false);
  }

  private Route(List<Server> servers, int firstTurn, boolean lane) {
    this.servers = new ArrayList<>(servers);
    this.lane = lane;
    nearness = new Nearness(this.servers);
    turn = firstTurn;
    leader =
        lane && servers.size() > 1 ? new LaneLeader(servers.getFirst().loop(), this.servers) : null;
  }

  /** The replicas of one lane. */
  static Route toLeaderOf(List<Server> replicas) {
    return new Route(replicas, 0, true);
  }

  /** Whether its nodes all lead to one door, so that what one has no room for must wait. */
  boolean isLane() {
    return lane;
  }

  /** Whether nothing should be sent until the listeners of {@link #whenOpened} have run. */
  boolean awaitsLeader() {
    return leader != null && leader.reachable().isEmpty() && leader.isAwaited();
  }

  void whenOpened(Runnable listener) {
    if (leader != null) {
      leader.whenFound(listener);
    }
  }

  /** Whether its nodes are down, or have had no leader for as long as this client has known. */
  boolean seemsUnstarted() {
    return !anyUp() || (leader != null && !leader.wasEverFound() && awaitsLeader());
  }

  /** A node that is up if there is one, and any node otherwise. */
  Server pick() {
    nearness.review(servers.getFirst().nanoTime());
    Optional<Server> leading = leader == null ? Optional.empty() : leader.reachable();
    if (leading.isPresent()) {
      return leading.get();
    }
    if (servers.stream().noneMatch(this::isNearAndKeepsUp)) {
      nearness.findNearest();
    }
    List<Server> wanted = working();
    for (int tried = 0; tried < wanted.size(); tried++) {
      turn = turnAfter(wanted);
      Server server = servers.get(turn);
      // A node that has just started is slow, and an equal share would bury it.
      if (server.requestsOut() <= servers.get(turnAfter(wanted)).requestsOut() + TOLERATED_LEAD) {
        return server;
      }
    }

    turn = turnAfter(servers);
    return servers.get(turn);
  }

  private boolean isNearAndKeepsUp(Server server) {
    return nearness.isNear(server) && server.keepsUp();
  }

  boolean anyUp() {
    return servers.stream().anyMatch(Server::isUp);
  }

  /** See {@link LaneLeader#named}. */
  void follow(Server named, long term, Server by) {
    if (leader != null) {
      leader.named(named, term, by);
    }
  }

  /**
   * The first few near nodes that are up. Another joins them for each that is stalled or full, but
   * not for one that is only late, since the ledger is as likely to be the cause.
   */
  private List<Server> working() {
    List<Server> working = new ArrayList<>();
    int able = 0;
    for (int i = 0; i < servers.size() && able < AT_WORK; i++) {
      Server server = servers.get(i);
      if (server.isUp() && nearness.isNear(server)) {
        boolean isAble = !server.isStalled() && !server.isFull();
        if (isAble || working.size() - able < AT_WORK) {
          working.add(server);
          able += isAble ? 1 : 0;
        }
      }
    }

    return working;
  }

  /** The turn is a place among all nodes, so that it holds while the wanted ones change. */
  private int turnAfter(List<Server> wanted) {
    int at = turn;
    do {
      at = (at + 1) % servers.size();
    } while (!wanted.contains(servers.get(at)));
    return at;
  }
}
