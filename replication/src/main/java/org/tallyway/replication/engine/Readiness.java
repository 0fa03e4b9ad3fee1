package org.tallyway.replication.engine;

import org.tallyway.replication.log.GroupLog;
import org.tallyway.replication.machine.Applier;

/** Decides whether the machine may be read, and tells the operator why not while that lasts. */
final class Readiness {
  private static final System.Logger LOG = System.getLogger(Readiness.class.getName());
  private static final int TICKS_BETWEEN_REPORTS = 400;

  private final String self;
  private final GroupLog log;
  private final Applier<?> applier;
  private final RestartRollCall restartRollCall;
  private final Voter voter;
  private final Follower follower;
  private final Comparison comparison;
  private boolean ready;
  private int waitingTicks;

  Readiness(
      String self,
      GroupLog log,
      Applier<?> applier,
      RestartRollCall restartRollCall,
      Voter voter,
      Follower follower,
      Comparison comparison) {
    this.comparison = comparison;
    this.self = self;
    this.log = log;
    this.applier = applier;
    this.restartRollCall = restartRollCall;
    this.voter = voter;
    this.follower = follower;
  }

  /** A node becomes ready once it has applied what a leader of its own term has committed. */
  boolean update() {
    ready =
        restartRollCall.caughtUp()
            && applier.complete()
            && !comparison.isOwed()
            && log.outline().members().contains(self)
            && (ready || (termHasCommitted() && backlog() <= 0));
    return ready;
  }

  boolean termHasCommitted() {
    return voter.leader().isPresent()
        && log.outline().at(log.commitIndex()).term() == log.ballot().term();
  }

  void tick() {
    waitingTicks = ready ? 0 : waitingTicks + 1;
    if (waitingTicks > 0 && waitingTicks % TICKS_BETWEEN_REPORTS == 0) {
      LOG.log(System.Logger.Level.WARNING, obstacle());
    }
  }

  private long backlog() {
    return Math.max(log.commitIndex(), follower.leaderCommit()) - applier.applied();
  }

  private String obstacle() {
    if (!restartRollCall.caughtUp()) {
      return restartRollCall.waitingFor();
    }
    if (!log.outline().members().contains(self)) {
      return self + " is not a member of its group.";
    }
    if (!applier.whole()) {
      return self + " is copying the state of a peer.";
    }
    if (!applier.complete()) {
      return self + " is fetching history that only its peers may hold, and needs room for it.";
    }
    if (termHasCommitted() && comparison.isOwed()) {
      return comparison.dispute().orElse(self + " is comparing its state with those of its peers.");
    }
    return termHasCommitted()
        ? self + " has " + backlog() + " entries still to apply."
        : self + " waits for a leader.";
  }
}
