package org.tallyway.replication.leader;

import java.util.List;
import java.util.function.BiPredicate;
import org.tallyway.replication.model.Members;
import org.tallyway.replication.model.Payload;
import org.tallyway.replication.model.Progress;
import org.tallyway.replication.world.Seat;

/**
 * The leader's next step towards adding or removing one member. It keeps no state: the operator
 * asks again until the change is done, so a change outlives any failover.
 */
public final class MemberChanges {
  private static final int FEWEST_VOTERS = 3;
  private static final int ADVISED_VOTERS = 5;

  private final Seat seat;
  private final Leadership leadership;
  private final Members members;
  private final boolean recorded;

  /**
   * @param recorded whether the board has the last change, without which no other begins
   */
  public MemberChanges(Seat seat, Leadership leadership, Members members, boolean recorded) {
    this.recorded = recorded;
    this.seat = seat;
    this.leadership = leadership;
    this.members = members;
  }

  /**
   * A new node is a learner until it has caught up, and the running voters can reach it, so it
   * never weakens the quorum.
   *
   * @param lists whether another voter's trust file lists a node
   */
  public Progress add(String node, BiPredicate<String, String> lists) {
    if (!seat.lists(node)) {
      return Progress.refused(
          "The trust file of the leader, %s, does not list %s in this group. Give every member the new trust file."
              .formatted(seat.name(), node));
    }
    if (busy()) {
      return committing();
    }
    if (members.voters().contains(node)) {
      return Progress.done(node + " is a voter. " + voters());
    }
    if (!members.contains(node)) {
      return members.all().size() < Members.MAX_COUNT
          ? change(members.withLearner(node))
          : Progress.refused("A group has at most " + Members.MAX_COUNT + " members.");
    }
    List<String> uninformed =
        leadership.successors().stream().filter(voter -> !lists.test(voter, node)).toList();
    if (!uninformed.isEmpty()) {
      return Progress.waiting(
          "%s has no vote until the trust file of %s lists it. Give every member the new trust file."
              .formatted(node, String.join(", ", uninformed)));
    }
    return leadership.keepsUp(node)
        ? change(members.withVoter(node))
        : Progress.waiting(node + " has no vote until it is running and has caught up.");
  }

  /** The leader passes leadership on, with {@code handOver}, rather than remove itself. */
  public Progress remove(String node, Runnable handOver) {
    if (busy()) {
      return committing();
    }
    if (!members.contains(node)) {
      return seat.lists(node)
          ? Progress.done(node + " is not a member. " + voters() + riskOfFewVoters())
          : Progress.refused("This group has no node called " + node + ". " + voters());
    }
    Members rest = members.without(node);
    if (members.voters().contains(node) && rest.voters().size() < FEWEST_VOTERS) {
      return Progress.refused(
          "A group of fewer than %d voters cannot lose a disk. Add a node before you remove %s. %s"
              .formatted(FEWEST_VOTERS, node, voters()));
    }
    List<String> unfit =
        rest.voters().stream().filter(voter -> !leadership.healthy(voter)).toList();
    if (rest.voters().size() - unfit.size() < rest.quorum()) {
      return Progress.waiting(
          "Without %s the group would have no quorum, since %s is down or catching up."
              .formatted(node, String.join(", ", unfit)));
    }
    if (node.equals(seat.name())) {
      handOver.run();
      return Progress.waiting(node + " is handing over leadership.");
    }
    return change(rest);
  }

  private boolean busy() {
    return !leadership.membersSettled() || !leadership.hasRoom() || !recorded;
  }

  private Progress change(Members next) {
    leadership.propose(new Payload.Reconfigure(next));
    return committing();
  }

  private String voters() {
    return "The voters are " + String.join(", ", members.voters()) + ".";
  }

  private String riskOfFewVoters() {
    return members.voters().size() < ADVISED_VOTERS
        ? " A group needs " + ADVISED_VOTERS + " to survive a failure during a repair."
        : "";
  }

  private static Progress committing() {
    return Progress.waiting(
        "A change of members is being committed, and recorded on the board. That needs a board which runs, and whose parties have all upgraded.");
  }
}
