package org.tallyway.client.engine;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tallyway.runtime.Loop;

/**
 * Which replica of a lane leads. Moving a leader's requests makes the lane repeat all that it has
 * at the banks, so they move only on evidence: another replica leads in a later term, or followers
 * hear the leader and this client cannot. Being slow is no evidence.
 *
 * <p>While a node is in doubt, every replica is asked how it stands. So a lost leader costs an
 * election and no time-out. See journal/one-queue-at-the-engine.md.
 */
final class LaneLeader {
  private static final Duration PERIOD = Duration.ofMillis(25);

  /** An election that takes longer waits for disks, for a quorum or for processes to start. */
  private static final long EAGER_NANOS = Duration.ofSeconds(1).toNanos();

  private static final Duration LATER_PERIOD = Duration.ofMillis(75);

  /** A leader that has handed over names its successor within this, and keeps its requests. */
  private static final long GRACE_NANOS = Duration.ofMillis(100).toNanos();

  /** A follower that has heard its leader all this while shows that only this client cannot. */
  private static final long OUT_OF_REACH_NANOS = Duration.ofMillis(500).toNanos();

  /** A question that was lost in a cut says nothing of the node once the cut has healed. */
  private static final long ASK_AGAIN_NANOS = OUT_OF_REACH_NANOS / 2;

  private final Loop loop;
  private final List<Server> replicas;
  private final Map<Server, Long> unansweredSince = new HashMap<>();
  private final Map<Server, Long> hearsLeaderSince = new HashMap<>();
  private final List<Runnable> whenFound = new ArrayList<>();
  private @Nullable Server leader;
  private long term;

  /** Whether some node has shown that there may be no leader, and none has been found since. */
  private boolean missing;

  /** Whether requests go through followers, since the leader is out of this client's reach. */
  private boolean relayed;

  private boolean everFound;
  private boolean searching;
  private long searchBegan;
  private long wantedAt;

  LaneLeader(Loop loop, List<Server> replicas) {
    this.loop = loop;
    this.replicas = replicas;
    replicas.forEach(replica -> replica.whenDoubted(this::doubt));
  }

  /** Adds what runs when requests that had nowhere to go may leave. */
  void whenFound(Runnable listener) {
    whenFound.add(listener);
  }

  /** The leader, unless none is known or it is not up. */
  Optional<Server> reachable() {
    if (leader != null && leader.isUp()) {
      relayed = false;
      return Optional.of(leader);
    }
    return Optional.empty();
  }

  /**
   * Whether requests should wait here for a leader to be found. A follower could only keep them,
   * out of order, and on code that it would have to compile meanwhile.
   */
  boolean isAwaited() {
    if (missing && !relayed) {
      wantedAt = loop.nanoTime();
      search();
    }
    return missing && !relayed;
  }

  boolean wasEverFound() {
    return everFound;
  }

  /** Takes a node's word that another leads, or is about to. A stale follower's is ignored. */
  void named(Server named, long namedInTerm, Server by) {
    if (leader == null || namedInTerm >= term || by.equals(leader)) {
      term = namedInTerm;
      follow(named);
    }
  }

  private void follow(Server found) {
    Server former = leader;
    boolean changed = !found.equals(former);
    if (changed) {
      if (former != null) {
        former.takeForLeader(false);
      }
      leader = found;
      everFound = true;
      found.takeForLeader(true);
    }
    if (found.isUp() && (changed || missing)) {
      missing = false;
      whenFound.forEach(Runnable::run);
    }
  }

  private void doubt(Server doubted, boolean knowsOfNoLeader) {
    if (leader == null || doubted.equals(leader)) {
      missing = true;
    }
    relayed &= !knowsOfNoLeader;
    if (knowsOfNoLeader && doubted.equals(leader)) {
      doubted.takeForLeader(false);
      leader = null;
    }
    search();
  }

  private void search() {
    if (!searching) {
      searching = true;
      searchBegan = loop.nanoTime();
      hearsLeaderSince.clear();
      loop.execute(this::askAll);
    }
  }

  private void askAll() {
    long now = loop.nanoTime();
    boolean wanted = missing && !relayed && now - Math.max(wantedAt, searchBegan) < EAGER_NANOS;
    if (!wanted && replicas.stream().noneMatch(replica -> replica.isDoubtedFor(0))) {
      searching = false;
      return;
    }
    for (Server replica : replicas) {
      Long askedAt = unansweredSince.get(replica);
      if (askedAt == null || now - askedAt >= ASK_AGAIN_NANOS) {
        unansweredSince.put(replica, now);
        replica.askHowItStands(
            standing -> {
              unansweredSince.remove(replica, now);
              hear(replica, standing);
            });
      }
    }
    loop.schedule(now - searchBegan < EAGER_NANOS ? PERIOD : LATER_PERIOD, this::askAll);
  }

  private void hear(Server replica, ReplicaStanding standing) {
    long now = loop.nanoTime();
    switch (standing.place()) {
      case LEADS -> {
        // A lane that was restored from a backup uses its terms again.
        if (standing.term() >= term || now - searchBegan >= EAGER_NANOS) {
          term = standing.term();
          hearsLeaderSince.clear();
          replica.clearOfDoubt();
          follow(replica);
          leaveDoubted();
        }
      }
      case ELECTED -> hearsLeaderSince.clear();
      case FOLLOWS -> {
        if (now - hearsLeaderSince.computeIfAbsent(replica, _ -> now) >= OUT_OF_REACH_NANOS) {
          replica.clearOfDoubt();
          relayed = true;
          leaveDoubted();
          whenFound.forEach(Runnable::run);
        }
      }
      case NONE -> hearsLeaderSince.remove(replica);
    }
  }

  private void leaveDoubted() {
    replicas.stream().filter(each -> each.isDoubtedFor(GRACE_NANOS)).forEach(Server::leave);
  }
}
