package org.tallyway.ledgerapi;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.tallyway.protocol.crypto.PublicKey;
import org.tallyway.protocol.crypto.SigningKey;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcResult;
import org.tallyway.testkit.SimulatedClock;
import org.tallyway.testkit.SimulatedNetwork;

class AgreedPinsTest {
  private final RandomGenerator random = new SplittableRandom(1);
  private final SimulatedClock clock = new SimulatedClock();
  private final SimulatedNetwork network = new SimulatedNetwork(clock, random);
  private final List<List<String>> shards = new ArrayList<>(List.of(List.of("a", "b", "c")));
  private final PublicKey old = SigningKey.generate(random).publicKey();
  private final PublicKey fresh = SigningKey.generate(random).publicKey();

  @Test
  void aWatchIsReplacedOneNodeAtATimeAndAForgottenNodeDropsItToo() {
    List.of("a", "b", "c").forEach(name -> replica(name, old));
    AgreedPins gateway = gateway(old, fresh);
    assertThat(counted(gateway)).containsExactly(old);
    AgreedPins forgotten = replica("a", old, fresh);
    assertThat(counted(gateway)).containsExactly(old);
    assertThat(counted(forgotten)).containsExactly(old);
    replica("b", old, fresh);
    assertThat(counted(gateway)).containsExactly(old, fresh);
    replica("b", fresh);
    assertThat(counted(gateway)).containsExactly(old, fresh);
    replica("c", fresh);
    assertThat(counted(gateway)).containsExactly(fresh);
    assertThat(counted(forgotten)).containsExactly(fresh);
  }

  @Test
  void theLedgerCannotAddToANodesOwnList() {
    List.of("a", "b", "c").forEach(name -> replica(name, old, fresh));
    assertThat(counted(gateway(old))).containsExactly(old);
  }

  @Test
  void nothingCountsUntilHalfAShardHasAnsweredAndThenItOutlastsACut() {
    replica("a", old);
    AgreedPins gateway = gateway(old);
    assertThat(counted(gateway)).isEmpty();
    replica("b", old);
    assertThat(counted(gateway)).containsExactly(old);
    network.setReachable((_, _) -> false);
    clock.runFor(Duration.ofMinutes(1));
    assertThat(counted(gateway)).containsExactly(old);
  }

  @Test
  void aShardThatIsDownObjectsToNothingAndOneThatIsAddedMay() {
    List.of("a", "b", "c").forEach(name -> replica(name, old, fresh));
    AgreedPins gateway = gateway(old, fresh);
    shards.add(List.of("d", "e", "f"));
    assertThat(counted(gateway)).containsExactly(old, fresh);
    List.of("d", "e").forEach(name -> replica(name, fresh));
    assertThat(counted(gateway)).containsExactly(fresh);
  }

  @Test
  void aReplicaThatDoesNotServeItsListAgreesToNothing() {
    for (String name : shards.getFirst()) {
      network
          .attach(name, Role.LEDGER)
          .serve(
              LedgerMethods.PINS,
              clock.newLoop(),
              request -> request.decline(RpcResult.NotDone.UNKNOWN_METHOD.why()));
    }
    assertThat(counted(gateway(old))).isEmpty();
  }

  @Test
  void replicasThatAreListedAndDoNotVoteNeitherHoldUpNorOverrule() {
    shards.set(0, List.of("a", "b", "c", "new-1", "new-2", "new-3", "new-4", "new-5"));
    AgreedPins first = replica("a", old);
    List.of("b", "c").forEach(name -> replica(name, old));
    AgreedPins gateway = gateway(old);
    assertThat(counted(first)).containsExactly(old);
    assertThat(counted(gateway)).containsExactly(old);

    shards.getFirst().subList(3, 8).forEach(name -> replica(name, fresh));
    assertThat(counted(gateway)).containsExactly(old);
    assertThat(first.isRuledOut(old)).isFalse();
    assertThat(first.isRuledOut(fresh)).isTrue();
  }

  private AgreedPins replica(String name, PublicKey... pins) {
    AgreedPins replica = start(name, Role.LEDGER, pins);
    replica.serve(
        clock.newLoop(),
        () ->
            shards.stream()
                .filter(shard -> shard.contains(name))
                .flatMap(List::stream)
                .filter(node -> !node.startsWith("new-"))
                .toList());
    return replica;
  }

  private AgreedPins gateway(PublicKey... pins) {
    return start("gateway", Role.GATEWAY, pins);
  }

  private AgreedPins start(String name, Role role, PublicKey... pins) {
    return new AgreedPins(
        clock.newLoop(), network.attach(name, role), name, Set.of(pins), () -> shards);
  }

  private List<PublicKey> counted(AgreedPins node) {
    clock.runFor(Duration.ofSeconds(3));
    return List.of(old, fresh).stream().filter(node::counts).toList();
  }
}
