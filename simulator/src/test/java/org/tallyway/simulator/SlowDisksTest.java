package org.tallyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tallyway.ledgerapi.LedgerMethods;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcPeer;
import org.tallyway.runtime.rpc.RpcRequest;
import org.tallyway.sandbox.crooked.party.ForwardingRequest;
import org.tallyway.simulator.cluster.Cluster;
import org.tallyway.simulator.cluster.Host;
import org.tallyway.spend.Deadlines;

/** No fault here takes a lane's quorum away, so a missed seal is a breach. */
class SlowDisksTest {
  private static final int SEEDS = 3;

  private static final Duration LONGEST_SYNC = Duration.ofSeconds(2);

  private static final Duration SLOW_FOR = Duration.ofSeconds(50);

  /** One, some or all of a group's disks are slow, and then its leader dies or hands over. */
  private record SlowDisks(Role role, boolean worst) implements Simulation.Defect {
    /** Each new file costs a sync, so with tiny ones the log could not keep up at all. */
    @Override
    public int raftSegmentBytes() {
      return 1 << 20;
    }

    @Override
    public void begin(Cluster cluster, Dice dice, Journal journal) {
      List<Host> group = cluster.group(role, 0);
      List<Host> slow = worst || dice.oneIn(2) ? group : dice.someOf(group);
      journal.note("slow disks", slow);
      Loop loop = cluster.newLoop();
      slow.forEach(
          host ->
              loop.schedule(
                  SLOW_FOR,
                  host.slowLogSyncs(
                      worst || dice.oneIn(2) ? LONGEST_SYNC : dice.millis(100, 2000))));
      loop.schedule(
          dice.millis(worst ? 15_000 : 3_000, 20_000),
          () ->
              group.stream()
                  .filter(Host::leads)
                  .findFirst()
                  .ifPresent(leader -> unseat(leader, dice, loop)));
      loop.schedule(
          SLOW_FOR.minusSeconds(1),
          () -> {
            if (group.stream().noneMatch(Host::leads)) {
              journal.breach(Promise.PROGRESS, "nobody leads " + group);
            }
          });
    }

    private void unseat(Host leader, Dice dice, Loop loop) {
      if (!worst && dice.oneIn(3)) {
        leader.handOver();
      } else {
        leader.crash(dice.oneIn(2));
        loop.schedule(SLOW_FOR.minusSeconds(3), leader::start);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOG", "LEDGER", "BOARD"})
  void aGroupWithSlowDisksReplacesItsLeaderAndEveryPromiseHolds(Role role) {
    assertThat(
            LongStream.rangeClosed(1, Long.getLong("tallyway.chaos.runs", SEEDS))
                .parallel()
                .mapToObj(
                    seed ->
                        Simulation.runPlanted(
                            seed, new SlowDisks(role, seed == 1), SLOW_FOR, _ -> {})))
        .allSatisfy(result -> assertThat(result.breaches()).as("seed %d", result.seed()).isEmpty());
  }

  /** A claim waits for the sync that is running, and then for its own. */
  @Test
  void aShardWhoseSyncsAllTakeTheLongestGrantsEachClaimWhileItMayStillBeUsed() {
    List<Duration> took = new ArrayList<>();
    var slowShard =
        new Simulation.Defect() {

          @Override
          public int raftSegmentBytes() {
            return 1 << 20;
          }

          @Override
          public void begin(Cluster cluster, Dice dice, Journal journal) {
            Loop own = cluster.newLoop();
            cluster
                .group(Role.LEDGER, 0)
                .forEach(host -> own.schedule(SLOW_FOR, host.slowLogSyncs(LONGEST_SYNC)));
          }

          @Override
          public Rpc rpc(String host, Rpc rpc) {
            return new Rpc() {
              @Override
              public void serve(RpcMethod method, Loop on, Consumer<RpcRequest> handler) {
                rpc.serve(
                    method,
                    on,
                    method.equals(LedgerMethods.PRESENT)
                        ? request -> handler.accept(timed(request, on, took))
                        : handler);
              }

              @Override
              public RpcPeer connect(String node, Loop on) {
                return rpc.connect(node, on);
              }
            };
          }
        };
    assertThat(Simulation.runPlanted(1, slowShard, SLOW_FOR, _ -> {}).breaches()).isEmpty();
    assertThat(Collections.max(took))
        .isGreaterThan(LONGEST_SYNC)
        .isLessThan(Deadlines.STANDARD.grantLife());
  }

  private static RpcRequest timed(RpcRequest request, Loop loop, List<Duration> took) {
    long cameAt = loop.nanoTime();
    return new ForwardingRequest(request) {
      @Override
      public void reply(byte[] body) {
        took.add(Duration.ofNanos(loop.nanoTime() - cameAt));
        request.reply(body);
      }
    };
  }
}
