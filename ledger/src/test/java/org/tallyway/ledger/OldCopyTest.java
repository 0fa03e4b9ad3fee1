package org.tallyway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.client.control.Freeze;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.LedgerMethods;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.testkit.replication.MemoryGroup;

/** Nothing that an old copy writes while it hears nobody carries it past the marks that it lost. */
class OldCopyTest extends WitnessedShard {
  /** More entries than the copy has lost. */
  private static final int MANY = 20;

  private final RpcPeer first =
      network.attach("caller", Role.GATEWAY).connect(REPLICAS.getFirst(), outside);

  OldCopyTest() {
    super(true);
  }

  @Test
  void noCallOfAGatewayDoes() throws IllegalAccessException {
    startOnAnOldCopyThatHearsNobody();

    for (var field : LedgerMethods.class.getFields()) {
      if (field.get(null) instanceof RpcMethod method) {
        for (int i = 0; i < MANY; i++) {
          call(method, new byte[] {Wire.VERSION});
        }
      }
    }

    assertFoundOut();
  }

  @Test
  void noOrderOfAPersonDoes() {
    startOnAnOldCopyThatHearsNobody();

    for (int i = 0; i < MANY; i++) {
      shardLoop.execute(() -> leader().admin().trustFreezes("checked", _ -> {}));
      shardLoop.execute(() -> leader().admin().trustReturns("checked", _ -> {}));
      clock.runFor(Duration.ofMillis(20));
    }

    assertFoundOut();
  }

  @Test
  void norDoesAFreezeThatFollowsARefusedEndOfTheEra() {
    startOnAnOldCopyThatHearsNobody();

    for (int i = 0; i < MANY; i++) {
      elect();
      group.refuseNext();
      offer(freeze("refused-" + i));
    }
    for (int i = 0; i < MANY; i++) {
      offer(freeze("taken-" + i));
    }

    assertFoundOut();
  }

  @Test
  void norOneThatWaitsForAnEndWhichIsLostWithItsLeader() {
    startOnAnOldCopyThatHearsNobody();

    group.stall();
    offer(freeze("lost"));
    elect();
    for (int i = 0; i < MANY; i++) {
      offer(freeze("taken-" + i));
    }

    assertFoundOut();
  }

  @Test
  void norDoRestarts() {
    startOnAnOldCopyThatHearsNobody();

    for (int i = 0; i < MANY; i++) {
      start(group);
      clock.runFor(Duration.ofSeconds(2));
      offer(freeze("f" + i));
    }

    assertFoundOut();
  }

  /** A mark of an era that the shard has dropped would be taken on trust. */
  @Test
  void norDoMoreElectionsThanAShardKeepsEras() {
    startOnAnOldCopyThatHearsNobody();

    for (int i = 0; i < 4096 + MANY; i++) {
      elect();
      offer(Freezes.NONE);
    }

    assertFoundOut();
  }

  @Test
  void notEvenIfEachOfThoseLeadersTakesAnOrder() {
    startOnAnOldCopyThatHearsNobody();

    for (int i = 0; i < 4096 + MANY; i++) {
      elect();
      shardLoop.execute(() -> leader().admin().trustReturns("checked", _ -> {}));
      clock.runFor(Duration.ofMillis(20));
    }

    assertFoundOut();
  }

  @Test
  void norDoEntriesThatItsLeaderHadNeverCommitted() {
    MemoryGroup old = group.copy(outside);
    for (int i = 0; i < MANY; i++) {
      old.append(Command.join(List.of(Command.barrier())));
    }
    elect();
    pause();
    assertThat(claim(1)).isEqualTo(GRANTED);
    assertThat(group.commands()).hasSizeLessThan(old.commands().size());

    start(old);

    assertRolledBack();
  }

  private void startOnAnOldCopyThatHearsNobody() {
    MemoryGroup old = group.copy(outside);
    assertThat(claim(1)).isEqualTo(GRANTED);
    pause();
    down.addAll(MemoryBoard.NAMES);
    down.addAll(pinned);
    startColdOn(old);
  }

  private void assertFoundOut() {
    down.clear();
    assertRolledBack();
  }

  private void elect() {
    group.elect(REPLICAS.getFirst());
    clock.runFor(Duration.ofMillis(1));
  }

  private void offer(Freezes freezes) {
    call(
        LedgerMethods.FREEZES,
        new ShardFreezes.Offer(freezes, ShardFreezes.Lack.NONE, "").toBytes());
  }

  private void call(RpcMethod method, byte[] body) {
    first.call(method, body, Duration.ofSeconds(1), _ -> {});
    clock.runFor(Duration.ofMillis(20));
  }

  private static Freezes freeze(String id) {
    return Freezes.of(new Freeze(id, "bank-1", "why", "ann", 1, 0));
  }
}
