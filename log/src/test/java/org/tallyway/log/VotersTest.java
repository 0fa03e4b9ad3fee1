package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.log.Rig.decision;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.log.windows.Obstacle;

/**
 * The trust file lists other nodes than those that vote. The stand-in board fails any of these as
 * soon as a window passes its deadline unsealed.
 */
class VotersTest {
  private final Rig rig = new Rig(1, 1);
  private final List<String> founders = Rig.names(0);

  @Test
  void votersThatTheTrustFileLeavesOutStillCheckEachSeal() {
    list(Stream.of("removed", "moved"));

    assertKeepsSealing();
  }

  @Test
  void aLoneVoterSealsThoughOtherNodesAreListed() {
    for (RigNode node : List.of(rig.node(1), rig.node(2))) {
      node.crash();
      node.group.removeVoter(node.name);
    }

    assertKeepsSealing();
  }

  @Test
  void aListedNodeWithNoVoteDoesNotMakeTheQuorumShortOfDisk() {
    list(Stream.concat(founders.stream(), Stream.of("new")));
    rig.node(1).diskLow = true;
    rig.run(2);

    assertThat(rig.decide(decision("a"))).isInstanceOf(Issued.class);
  }

  @Test
  void theRoomOfARemovedReplicaDoesNotCount() {
    rig.node(1).diskLow = true;
    rig.run(2);
    rig.node(2).group.removeVoter(rig.node(2).name);
    rig.run(2);

    assertThat(((DecisionResult.Retry) rig.decide(decision("a"))).detail())
        .isEqualTo(Obstacle.DISK_LOW.detail());
  }

  @Test
  void aFollowerForwardsToALeaderThatIsNotListed() {
    list(founders.stream().skip(1));
    rig.node(1).crash();
    rig.node(1).restart();
    rig.run(2);

    assertThat(rig.clock.await(rig.send(rig.node(1), List.of(decision("a")))))
        .singleElement()
        .isInstanceOf(Issued.class);
    assertThat(rig.node(0).group.unfitness(founders.getFirst()).orElseThrow())
        .contains("trust file");
  }

  @Test
  void aReplicaWithoutTheNewestKeySaysThatItCannotLead() {
    RigNode old = rig.node(1);
    rig.rotateKey();
    old.operator.updateSigningKeys(rig.signingKeys.subList(0, 1));
    rig.run(5);
    assertThat(old.group.unfitness(old.name).orElseThrow()).contains("signing key");
    assertThat(old.group.unfitness(rig.node(0).name)).isEmpty();

    old.operator.updateSigningKeys(rig.signingKeys);
    rig.run(1);
    assertThat(old.group.unfitness(old.name)).isEmpty();
  }

  private void list(Stream<String> names) {
    List<String> all = names.toList();
    rig.listed = _ -> all;
  }

  private void assertKeepsSealing() {
    rig.run(60);
    assertThat(rig.decide(decision("a"))).isInstanceOf(Issued.class);
    rig.assertSealsMatchReceipts();
  }
}
