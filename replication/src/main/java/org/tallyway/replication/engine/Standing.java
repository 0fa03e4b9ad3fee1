package org.tallyway.replication.engine;

import java.util.Optional;
import org.tallyway.replication.Replica;
import org.tallyway.runtime.GroupStanding;

/** What the role is told about its replica. Written on the loop, and read from any thread. */
final class Standing {
  private static final System.Logger LOG = System.getLogger(Standing.class.getName());

  private final Replica.Listener listener;
  private final System.Logger.Level level;
  private volatile Optional<String> leader = Optional.empty();
  private volatile GroupStanding inGroup = GroupStanding.UNKNOWN;
  private volatile boolean leading;
  private volatile boolean serving;

  Standing(Replica.Listener listener, System.Logger.Level level) {
    this.level = level;
    this.listener = listener;
  }

  Optional<String> leader() {
    return leader;
  }

  boolean leading() {
    return leading;
  }

  boolean serving() {
    return serving;
  }

  GroupStanding inGroup() {
    return inGroup;
  }

  void setLeader(Optional<String> now, int term, GroupStanding.Place place) {
    leader = now;
    if (inGroup.term() != term || inGroup.place() != place) {
      inGroup = new GroupStanding(term, place);
    }
  }

  void setServing(boolean now) {
    if (serving != now) {
      serving = now;
      LOG.log(level, now ? "The replica is serving" : "The replica has stopped serving");
      listener.servingChanged(now);
    }
  }

  void setLeading(boolean now) {
    if (leading == now) {
      return;
    }
    leading = now;
    LOG.log(level, now ? "This node leads its group" : "This node no longer leads");
    if (now) {
      listener.leadershipGained();
    } else {
      listener.leadershipLost();
    }
  }
}
