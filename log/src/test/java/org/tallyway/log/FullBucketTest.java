package org.tallyway.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.client.log.DecisionResult.Issued;
import org.tallyway.client.log.DecisionResult.Refused;
import org.tallyway.log.ids.IdKey;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Draft;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Body;
import org.tallyway.protocol.decision.Decision;

/** No bucket of the counts map outgrows what the proof of a count can hold. */
class FullBucketTest {
  private final Rig rig = new Rig(1, 1);
  private final Caller caller = new Caller(rig);
  private final List<Integer> neighbours = twoAccountsOfOneBucket();
  private final Decision last = Rig.decision("last", neighbours.getFirst(), 100);
  private final Decision surplus = Rig.decision("surplus", neighbours.getLast(), 100);

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aFullBucketTakesNoNewAccountWhetherOrNotItIsSealed(int secondsBefore) {
    leaveOneRow();
    assertThat(caller.decide(rig.node(0), last)).isInstanceOf(Issued.class);
    rig.run(secondsBefore);

    assertThat(caller.decide(rig.node(0), surplus)).isInstanceOf(Refused.class);
    assertThat(caller.decide(rig.node(0), Rig.decision("again", neighbours.getFirst(), 5)))
        .isInstanceOf(Issued.class);
  }

  @Test
  void accountsThatAreOnTheirWayToTheQuorumCount() {
    leaveOneRow();
    Decision more = Rig.decision("more", neighbours.getFirst(), 5);

    assertThat(caller.decide(rig.node(0), List.of(last, surplus, more)))
        .extracting(Issued.class::isInstance)
        .containsExactly(true, false, true);
    assertThat(caller.decide(rig.node(0), surplus)).isInstanceOf(Refused.class);
  }

  @Test
  void aRestartedLeaderKnowsTheRowsOfTheOpenWindow() {
    leaveOneRow();
    assertThat(caller.decide(rig.node(0), last)).isInstanceOf(Issued.class);
    rig.nodes.forEach(RigNode::persist);
    rig.node(1).crash();
    rig.node(1).restart();
    rig.node(1).lead();

    for (int i = 0; i < 20; i++) {
      assertThat(caller.decide(rig.node(1), surplus)).isNotInstanceOf(Issued.class);
      rig.run(0.1);
    }
    assertThat(caller.decide(rig.node(1), surplus)).isInstanceOf(Refused.class);
  }

  private void leaveOneRow() {
    long prefix = tagOf(neighbours.getFirst()).w0();
    Body body = rig.bankKey.passbook(last.account()).encrypt(last).published();
    List<Draft> drafts =
        IntStream.range(1, CountsTree.MAX_BUCKET_ROWS)
            .mapToObj(
                i ->
                    new Draft(
                        IdKey.of(Decision.hashOfId("filler-" + i)),
                        new Hash(prefix, i, 0, 0),
                        body.commitment(),
                        body))
            .toList();
    rig.clock.await(
        rig.node(0).core.lane().replica().submit(new Command.Issue(0, 0, drafts).toBytes()));
  }

  private List<Integer> twoAccountsOfOneBucket() {
    Map<Integer, Integer> byBucket = new HashMap<>();
    for (int account = 1; ; account++) {
      Integer earlier = byBucket.put(CountsTree.bucketOf(tagOf(account)), account);
      if (earlier != null) {
        return List.of(earlier, account);
      }
    }
  }

  private Hash tagOf(int account) {
    return rig.bankKey.passbook(Rig.decision("any", account, 1).account()).tag();
  }
}
