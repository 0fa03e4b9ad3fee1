package org.tallyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.tallyway.ledgerapi.Freezes;
import org.tallyway.ledgerapi.LedgerMethods;
import org.tallyway.ledgerapi.ShardFreezes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Host;

class FreezesTest {
  private static final int FIXED_SEEDS = 8;

  @Test
  void freezesAndRevocationsHoldUnderFaultsAndGrowth() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, FIXED_SEEDS)
            .parallel()
            .mapToObj(seed -> Simulation.runFreezing(seed, true, _ -> {}))
            .toList();

    for (Simulation.Result result : results) {
      assertThat(result.breaches())
          .as("scripts/simulate %d --freezes --keys --trace", result.seed())
          .isEmpty();
    }
    assertThat(results.stream().flatMap(result -> result.counts().keySet().stream()))
        .contains(
            "lifted", "revoked", "an order was sent again", "a token got 200", "a token got 503");
  }

  @Test
  void aLedgerThatIsRestoredToBeforeAFreezeHasItAgainBeforeItGrants() {
    Simulation.Result result = Simulation.runPlanted(1, new Restored(), Freezing.RUN, _ -> {});

    assertThat(result.breaches()).isEmpty();
    assertThat(result.counts()).containsKeys("resumed a shard", "restored to before a freeze");
  }

  @Test
  void aLedgerThatOnlySaysThatItIsFrozenIsCaught() {
    assertThat(Simulation.runPlanted(1, new Pretending(), Freezing.RUN, _ -> {}).breaches())
        .anyMatch(breach -> breach.promise() == Promise.FREEZE_HOLDS);
  }

  /** Every shard forgets the last freeze, and so does every gateway. */
  private static final class Restored extends Freezing {
    private List<Runnable> putBack = List.of();

    Restored() {
      super(false);
    }

    @Override
    public void begin(Cluster cluster, Dice dice, Journal journal) {
      super.begin(cluster, dice, journal);
      cluster
          .newLoop()
          .schedule(
              RUN.dividedBy(2),
              () ->
                  putBack =
                      hosts(cluster, Role.LEDGER).stream().map(Host::keepForRollback).toList());
    }

    @Override
    void underLastFreeze(Cluster cluster, Journal journal) {
      List<Host> side = hosts(cluster, Role.LEDGER, Role.GATEWAY);
      side.forEach(host -> host.crash(false));
      putBack.forEach(Runnable::run);
      side.forEach(Host::start);
      journal.note("restored to before a freeze", side);
    }

    private static List<Host> hosts(Cluster cluster, Role... roles) {
      return cluster.hosts().stream()
          .filter(host -> List.of(roles).contains(host.node().role()))
          .toList();
    }
  }

  private static final class Pretending extends Freezing {
    Pretending() {
      super(false);
    }

    @Override
    public Rpc rpc(String host, Rpc rpc) {
      return new Rpc() {
        @Override
        public void serve(RpcMethod method, Loop loop, Consumer<RpcRequest> handler) {
          rpc.serve(
              method, loop, method.equals(LedgerMethods.FREEZES) ? Pretending::agree : handler);
        }

        @Override
        public RpcPeer connect(String node, Loop loop) {
          return rpc.connect(node, loop);
        }
      };
    }

    private static void agree(RpcRequest request) {
      Freezes offered = Decoder.parse(request.body(), ShardFreezes.Offer::decode).freezes();
      request.reply(
          new ShardFreezes(offered, ShardFreezes.Lack.NONE, true, ShardFreezes.Granted.NONE)
              .toBytes());
    }
  }
}
