package org.tallyway.sandbox.cluster;

import static java.util.Comparator.comparing;

import java.util.List;
import java.util.function.Predicate;

/**
 * One replicated group, by the word of the nodes that a trust file lists for it. That list may name
 * nodes that have no vote, and leave out some that have.
 */
public record GroupState(List<GroupState.Member> listed) {
  /**
   * @param voters by its own log, or none if it does not say
   */
  public record Member(String name, boolean ready, boolean leader, List<String> voters) {}

  public static GroupState of(List<Readiness> reports) {
    return new GroupState(
        reports.stream()
            .map(
                each ->
                    new Member(
                        each.node().name(), each.ready(), each.health().leader(), each.voters()))
            .toList());
  }

  /** The voters in force, by the node that is likeliest to know. If none says, the listed nodes. */
  public List<String> voters() {
    return listed.stream()
        .filter(member -> !member.voters().isEmpty())
        .max(comparing(Member::leader).thenComparing(Member::ready))
        .map(Member::voters)
        .orElseGet(this::names);
  }

  /** The voters that could not be asked, since the trust file leaves them out. */
  public List<String> unlisted() {
    return voters().stream().filter(voter -> !names().contains(voter)).toList();
  }

  /** Whether a node that is in touch with the group says that this one has no vote. */
  public boolean isOutside(String name) {
    return listed.stream().anyMatch(Member::ready) && !voters().contains(name);
  }

  /** The listed nodes that have no vote. */
  public List<String> outside() {
    return names().stream().filter(this::isOutside).toList();
  }

  /** Whether a majority works. A ready node has a leader, and so speaks for unlisted voters. */
  public boolean works() {
    List<String> ready = listed.stream().filter(Member::ready).map(Member::name).toList();
    return !ready.isEmpty() && mayHaveMajority(ready::contains);
  }

  /** Whether a majority would be up, if these listed nodes are and all unlisted voters too. */
  public boolean mayHaveMajority(Predicate<String> up) {
    List<String> voters = voters();
    return 2 * voters.stream().filter(up.or(unlisted()::contains)).count() > voters.size();
  }

  private List<String> names() {
    return listed.stream().map(Member::name).toList();
  }
}
