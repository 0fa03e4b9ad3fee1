package org.tallyway.board.assembly;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tallyway.board.assembly.chain.AssemblyWorld;
import org.tallyway.board.assembly.message.Mandate;
import org.tallyway.board.assembly.message.Stance;
import org.tallyway.board.assembly.vote.Roll;
import org.tallyway.board.assembly.vote.Voting;
import org.tallyway.board.assembly.vote.Watchdog;
import org.tallyway.protocol.crypto.Signature;
import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.runtime.metrics.Counter;

/**
 * Decides whether this node votes to end the present term. A vote binds nothing, and can be taken
 * back.
 */
final class TermEndVote {
  private static final System.Logger LOG = System.getLogger(TermEndVote.class.getName());

  private final AssemblyWorld assemblyWorld;
  private final Voting voting;
  private final Roll roll;
  private final Watchdog watchdog;
  private @Nullable Signature vote;
  private boolean accused;
  private boolean complained;

  TermEndVote(AssemblyWorld assemblyWorld, Voting voting, Roll roll) {
    this.assemblyWorld = assemblyWorld;
    this.voting = voting;
    this.roll = roll;
    watchdog = new Watchdog(assemblyWorld.electionTimeout());
    // Reported from the start, so that an alert has a series to read.
    assemblyWorld.names().forEach(this::liesOf);
  }

  Watchdog watchdog() {
    return watchdog;
  }

  /** Call it before the next term is entered. */
  void termEnded() {
    watchdog.termBegan(hasTimedOut() && !hasGone());
    vote = null;
    accused = false;
    complained = false;
  }

  /** Tells the operator, once in a term, of something that only this node may have seen. */
  void complain(String grievance) {
    if (!complained) {
      complained = true;
      LOG.log(
          System.Logger.Level.INFO,
          "Voting against {0} in term {1}: {2}",
          assemblyWorld.names().get(voting.leader()),
          voting.term(),
          grievance);
    }
  }

  /** Holds a proven lie against the leader for the rest of its term. */
  void accuse(String lie) {
    if (!accused) {
      accused = true;
      String leader = assemblyWorld.names().get(voting.leader());
      LOG.log(
          System.Logger.Level.WARNING,
          "Voting against {0} in term {1}: {2}",
          leader,
          voting.term(),
          lie);
      liesOf(leader).increment();
    }
  }

  /** The parties that have been heard lately. */
  List<Integer> inTouch() {
    return roll.stances().keySet().stream()
        .filter(party -> !watchdog.isTooLong(roll.silentTicks(party)))
        .toList();
  }

  /** The stances of the admitted parties that have been heard lately. */
  List<Stance> present() {
    return inTouch().stream()
        .flatMap(party -> roll.of(party).stream())
        .filter(Stance::admitted)
        .toList();
  }

  /** Whether all seven are in touch and fit, and none votes against the leader. */
  boolean allAreContent() {
    for (int party = 0; party < Genesis.PARTIES; party++) {
      Stance stance = roll.stances().get(party);
      if (stance == null
          || stance.footing() != Stance.Footing.FIT
          || stance.vote().isPresent()
          || watchdog.isTooLong(roll.silentTicks(party))) {
        return false;
      }
    }
    return true;
  }

  /** With fewer than four admitted, no leader can do anything, and a roll call needs a new term. */
  boolean wantsAnotherLeader() {
    return accused || hasGone() || hasTimedOut() || watchdog.drifts() || lacksQuorum();
  }

  /** Whether this node hears its leader, and enough others for that leader to work. */
  boolean hearsLeader() {
    return inTouch().contains(voting.leader()) && !lacksQuorum();
  }

  private boolean lacksQuorum() {
    return present().size() < Genesis.QUORUM;
  }

  Signature vote() {
    if (vote == null) {
      vote = assemblyWorld.key().sign(Mandate.ballot(voting.term() + 1, assemblyWorld.genesis()));
    }
    return vote;
  }

  private boolean hasTimedOut() {
    return watchdog.stalled() || watchdog.isTooLong(roll.silentTicks(voting.leader()));
  }

  private boolean hasGone() {
    return voting.leader() != assemblyWorld.party()
        && (roll.hasHungUp(voting.leader())
            || roll.of(voting.leader())
                .filter(
                    leader ->
                        leader.footing() != Stance.Footing.FIT
                            || (leader.term() == voting.term() && leader.vote().isPresent()))
                .isPresent());
  }

  private Counter liesOf(String node) {
    return assemblyWorld
        .metrics()
        .counter(
            "tallyway_board_lies_total",
            "Terms whose leader signed a bad block, or two for one height.",
            "node",
            node);
  }
}
