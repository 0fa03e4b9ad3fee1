package org.tallyway.replication.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.replication.placement.ThreeSites.siteOf;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.CallerRoundTrips;
import org.tallyway.runtime.rpc.LeaderCalls;
import org.tallyway.runtime.rpc.RpcMethod;
import org.tallyway.runtime.rpc.RpcResult;

class PlacementTest {
  /** Ways in which one node is slow. Each is called every 10 ms while it lasts. */
  enum Slowness {
    LINK,
    LOST_PACKETS,
    DISK,
    PROCESSOR;

    void afflict(ThreeSites sites, String node) {
      Life life = sites.rig.life(node);
      switch (this) {
        case LINK -> sites.handicaps.put(node, () -> Duration.ofMillis(60));
        case LOST_PACKETS ->
            sites.handicaps.put(
                node, () -> Duration.ofMillis(sites.rig.random.nextInt(100) < 3 ? 200 : 0));
        case DISK -> life.syncTime = Duration.ofMillis(150);
        case PROCESSOR -> {
          if (sites.rig.random.nextInt(8) == 0) {
            life.loop.resume();
          } else {
            life.loop.pause();
          }
        }
      }
    }

    static void cure(ThreeSites sites, String node) {
      sites.handicaps.remove(node);
      sites.rig.life(node).syncTime = Duration.ofMillis(1);
      sites.rig.life(node).loop.resume();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theLeadMovesToTheCallersOnceAndStays(int site) {
    var sites = new ThreeSites(site).settledIn((site + 1) % 3);
    sites.callersSite = site;
    sites.run(3);
    assertThat(siteOf(sites.leader())).isEqualTo(site);
    sites.run(20);
    assertThat(sites.moves()).isOne();
    assertThat(sites.unknown).isZero();
    assertThat(sites.longestGap).isLessThanOrEqualTo(Duration.ofMillis(90));
    sites.rig.assertAllHoldEverything();
  }

  @Test
  void aCallerBetweenNodesDrawsTheLeadByItself() {
    var sites = new ThreeSites(11).settledIn(1);
    sites.callersSite = ThreeSites.NOWHERE;
    RpcMethod leads = RpcMethod.of("leads", Role.LOG);
    for (Life life : sites.rig.lives.values()) {
      life.rpc.serve(
          leads,
          life.loop,
          call -> {
            if (life.replica.leading()) {
              call.reply(new byte[1]);
            } else {
              call.decline("it follows");
            }
          });
    }
    Life caller = sites.rig.life("n4");
    var calls =
        new LeaderCalls(
            caller.loop, caller.rpc, () -> sites.rig.listed, leads, LeaderCalls.PATIENCE);
    var results = new ArrayList<RpcResult>();
    sites.run(5, () -> calls.call(leads, new byte[200], (result, _) -> results.add(result)));
    assertThat(sites.leader()).isEqualTo("n4");
    assertThat(results).hasSize(500).hasOnlyElementsOfType(RpcResult.Reply.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void aSiteThatIsCutOffLosesTheLeadToTheCallersNextSite(int seed) {
    var sites = new ThreeSites(seed).settledIn(0);
    sites.rig.isolate("n0", "n1");
    sites.callersSite = 1;
    long cutAt = sites.rig.clock.nanoTime();
    sites.rig.await(
        "a leader outside", () -> sites.rig.leaders().stream().anyMatch(l -> siteOf(l.name) > 0));
    assertThat(Duration.ofNanos(sites.rig.clock.nanoTime() - cutAt))
        .isLessThan(Duration.ofMillis(420));
    sites.run(4);
    assertThat(siteOf(sites.leader())).isOne();
  }

  @Test
  void anIdleGroupStaysWhereItsWorkLastCameFrom() {
    var sites = new ThreeSites(1).settledIn(2);
    sites.callersSite = ThreeSites.NOWHERE;
    sites.run(30);
    assertThat(sites.leaders).containsExactly("n4");
  }

  @Test
  void callersInEverySiteMoveNothing() {
    var sites = new ThreeSites(2).settledIn(2);
    sites.run(30, () -> sites.callersSite = sites.rig.random.nextInt(3));
    assertThat(sites.moves()).isZero();
  }

  @Test
  void callersThatKeepMovingAreSoonNoLongerFollowed() {
    var sites = new ThreeSites(3).settledIn(0);
    Runnable toAndFro =
        () ->
            sites.callersSite =
                (int) (Duration.ofNanos(sites.rig.clock.nanoTime()).toSeconds() / 4 % 2);
    sites.run(60, toAndFro);
    int early = sites.moves();
    sites.run(60, toAndFro);
    assertThat(early).isPositive();
    assertThat(sites.moves()).isEqualTo(early);
  }

  @ParameterizedTest
  @EnumSource
  void aSlowLeaderHandsOverWithinItsSite(Slowness slowness) {
    var sites = new ThreeSites(4).settledIn(0);
    String slow = sites.leader();
    sites.run(2.5, () -> slowness.afflict(sites, slow));
    assertThat(sites.leaders).hasSize(2);
    assertThat(siteOf(sites.leader())).isZero();
    sites.run(40, () -> slowness.afflict(sites, slow));
    assertThat(sites.moves()).isOne();
  }

  @Test
  void aLeaderThatIsSlowedByItsOwnWorkKeepsTheLead() {
    var sites = new ThreeSites(21).settledIn(0);
    String leader = sites.leader();
    sites.rig.life(leader).loop.setBusy(true);
    sites.run(2);
    sites.handicaps.put(leader, () -> Duration.ofMillis(20));
    sites.run(30);
    assertThat(sites.moves()).isZero();

    sites.rig.life(leader).loop.setBusy(false);
    sites.run(5);
    assertThat(sites.moves()).isOne();
  }

  @Test
  void aLeaderWhoseOneLoopIsFullKeepsTheLeadHoweverLongItsQueue() {
    var sites = new ThreeSites(21).settledIn(0);
    String leader = sites.leader();
    sites.rig.life(leader).loop.saturate();
    sites.run(0.5);
    sites.handicaps.put(leader, () -> Duration.ofMillis(100));
    sites.run(10);

    assertThat(sites.moves()).isZero();
  }

  @Test
  void aLeaderWhoseOneLoopIsFullStillYieldsToASlowDisk() {
    var sites = new ThreeSites(21).settledIn(0);
    Life leader = sites.rig.awaitLeader();
    leader.loop.saturate();
    sites.run(0.5);
    leader.syncTime = Duration.ofMillis(400);
    sites.run(3);

    assertThat(sites.moves()).isOne();
  }

  @Test
  void aStarvedLeaderHandsOverWithinItsSiteOnceItNeedsWhatItLoses() {
    var sites = new ThreeSites(25).settledIn(0);
    sites.rig.lives.values().forEach(life -> life.loop.withhold(15));
    Life leader = sites.rig.awaitLeader();
    leader.loop.withhold(40);
    sites.run(10);
    assertThat(sites.moves()).isZero();

    leader.loop.saturate();
    sites.run(3);
    assertThat(sites.leaders).hasSize(2).allMatch(name -> siteOf(name) == 0);
  }

  @Test
  void aStarvedLeaderStaysIfNoHostIsMuchBetter() {
    var sites = new ThreeSites(25).settledIn(0);
    sites.rig.lives.values().forEach(life -> life.loop.withhold(25));
    sites.rig.awaitLeader().loop.withhold(40);
    sites.rig.awaitLeader().loop.saturate();
    sites.run(20);

    assertThat(sites.moves()).isZero();
  }

  @Test
  void theCallersDrawTheLeadBackToAStarvedNodeOnlyOnceItsHostIsSound() {
    var sites = new ThreeSites(26).settledIn(2);
    Life starved = sites.rig.awaitLeader();
    starved.loop.withhold(40);
    starved.loop.saturate();
    sites.run(140);
    assertThat(sites.moves()).isOne();

    starved.loop.withhold(0);
    sites.run(6);
    assertThat(sites.leader()).isEqualTo(starved.name);
  }

  @Test
  void machinesThatAreHeldBackOnlyWhileTheyLeadEachGetOneTry() {
    var sites = new ThreeSites(27).settledIn(0);
    sites.rig.lives.values().forEach(life -> life.loop.saturate());
    sites.run(
        100,
        () ->
            sites
                .rig
                .lives
                .values()
                .forEach(its -> its.loop.withhold(its.replica.leading() ? 40 : 0)));

    // The last move is back to the callers, since all have proved alike.
    assertThat(sites.leaders.subList(0, 5)).doesNotHaveDuplicates();
    assertThat(sites.moves()).isLessThanOrEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void aFrozenLeaderIsFollowedByTheReplicaBesideItsCallersAndByNoOther(int seed) {
    var sites = new ThreeSites(seed).settledIn(1);
    Life frozen = sites.rig.awaitLeader();
    sites.run(seed * 0.01);
    sites.rig.lives.remove(frozen.name);
    frozen.loop.pause();
    sites.run(5);

    assertThat(sites.leaders).hasSize(2).allMatch(name -> siteOf(name) == 1);
    assertThat(sites.longestGap).isLessThan(Duration.ofMillis(450));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void afterARestartTheLeadGoesToTheReplicaThatHasReplayedItsLog(int quick) {
    var sites = new ThreeSites(24).settledIn(0);
    Rig rig = sites.rig;
    sites.run(3);
    rig.listed.forEach(rig::kill);
    for (String name : rig.listed) {
      Life life = rig.start(name);
      if (!name.equals("n" + 2 * quick)) {
        life.whenOpened = tape -> tape.reads = slowReads(life);
      }
    }

    assertThat(rig.clock.runUntil(() -> !rig.leaders().isEmpty(), Duration.ofSeconds(2))).isTrue();
    assertThat(sites.leader()).isEqualTo("n" + 2 * quick);
    rig.assertAllHoldEverything();
  }

  @Test
  void afterARestartTheLeadStaysInItsSiteThroughAReplayOfASecond() {
    var sites = new ThreeSites(24).settledIn(0);
    Rig rig = sites.rig;
    Life former = rig.awaitLeader();
    // Only the former leader's site has the newest log, and that ends with a second's replay.
    rig.await("a persist", () -> former.metric("persisted_index") >= former.metric("last_index"));
    sites.run(1.4);
    rig.isolate("n0", "n1");
    sites.run(0.05);
    rig.listed.forEach(rig::kill);
    rig.heal();
    for (String name : rig.listed) {
      Life life = rig.start(name);
      if (siteOf(name) == 0) {
        life.whenOpened = tape -> tape.reads = slowReads(life);
      }
    }

    assertThat(siteOf(sites.leader())).isZero();
    rig.assertAllHoldEverything();
  }

  @Test
  void aSlowLeaderPassesOverAReplicaThatIsStillApplyingItsLog() {
    var sites = new ThreeSites(4).settledIn(0);
    String slow = sites.leader();
    String neighbour = slow.equals("n0") ? "n1" : "n0";
    sites.rig.kill(neighbour);
    sites.run(1);
    Life behind = sites.rig.start(neighbour);
    behind.whenOpened = tape -> tape.reads = _ -> new CompletableFuture<>();
    sites.run(2);

    sites.run(4, () -> Slowness.DISK.afflict(sites, slow));

    assertThat(behind.replica.serving()).isFalse();
    assertThat(behind.metric("elections_won_total")).isZero();
    assertThat(sites.leader()).isNotEqualTo(slow);
  }

  /** One command's read after another's, each of 10 ms. */
  private static LongFunction<CompletableFuture<?>> slowReads(Life life) {
    Map<Long, CompletableFuture<Void>> reads = new HashMap<>();
    var waiting = new ArrayDeque<CompletableFuture<Void>>();
    life.loop.every(
        Duration.ofMillis(10),
        () -> Optional.ofNullable(waiting.poll()).ifPresent(read -> read.complete(null)));
    return number ->
        reads.computeIfAbsent(
            number,
            _ -> {
              waiting.add(new CompletableFuture<>());
              return waiting.getLast();
            });
  }

  @Test
  void callersInTwoSitesWhoseSharesSwingForSecondsMoveNothing() {
    var sites = new ThreeSites(23).settledIn(0);
    for (int swing = 0; swing < 6; swing++) {
      int most = (swing + 1) % 2;
      int[] step = {0};
      sites.run(8, () -> sites.callersSite = step[0]++ % 4 == 0 ? 1 - most : most);
    }

    assertThat(sites.moves()).isZero();
  }

  @Test
  void aBusyLeaderStillYieldsToASlowDiskAndToDistantCallers() {
    var sites = new ThreeSites(22).settledIn(0);
    sites.rig.listed.forEach(node -> sites.rig.life(node).loop.setBusy(true));
    sites.run(2);
    sites.rig.life(sites.leader()).syncTime = Duration.ofMillis(400);
    sites.run(3);
    assertThat(sites.moves()).isOne();

    sites.callersSite = 1;
    sites.run(6);
    assertThat(siteOf(sites.leader())).isOne();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "LINK")
  void theCallersDoNotDrawTheLeadStraightBackToASlowNode(Slowness slowness) {
    var sites = new ThreeSites(5).settledIn(2);
    sites.run(3, () -> slowness.afflict(sites, "n4"));
    assertThat(sites.moves()).isOne();
    Slowness.cure(sites, "n4");
    sites.run(25);
    assertThat(sites.moves()).isOne();
    sites.run(10);
    assertThat(sites.leader()).isEqualTo("n4");
  }

  @ParameterizedTest
  @EnumSource(names = {"LINK", "DISK"})
  void aGravelySlowLeaderIsReplacedWithinASecond(Slowness slowness) {
    var sites = new ThreeSites(13);
    sites.betweenSites = Duration.ZERO;
    String slow = sites.settledIn(0).leader();
    if (slowness == Slowness.LINK) {
      sites.handicaps.put(slow, () -> Duration.ofMillis(100));
    } else {
      sites.rig.life(slow).syncTime = Duration.ofMillis(400);
    }
    sites.run(1);

    assertThat(sites.leader()).isNotEqualTo(slow);
  }

  @Test
  void theLeadComesBackOnceADelayIsOverAndNotBefore() {
    var sites = new ThreeSites(5).settledIn(2);
    sites.run(40, () -> Slowness.LINK.afflict(sites, "n4"));
    assertThat(sites.moves()).isOne();
    Slowness.cure(sites, "n4");
    sites.run(4);
    assertThat(sites.leader()).isEqualTo("n4");
  }

  @Test
  void oneLeaderAfterAnotherMayTurnSlow() {
    var sites = new ThreeSites(6).settledIn(0);
    for (int round = 1; round <= 4; round++) {
      String slow = sites.leader();
      sites.run(2.5, () -> Slowness.LINK.afflict(sites, slow));
      assertThat(sites.leader()).isNotEqualTo(slow);
      Slowness.cure(sites, slow);
      sites.run(5);
      assertThat(siteOf(sites.leader())).isZero();
      assertThat(sites.moves()).isEqualTo(round);
    }
  }

  @ParameterizedTest
  @EnumSource
  void aSlowFollowerMovesNothing(Slowness slowness) {
    var sites = new ThreeSites(7).settledIn(0);
    String slow = sites.leader().equals("n0") ? "n1" : "n0";
    sites.run(15, () -> slowness.afflict(sites, slow));
    assertThat(sites.moves()).isZero();
  }

  @Test
  void aLoadThatWouldSlowAnyLeaderMovesNothing() {
    var sites = new ThreeSites(8).settledIn(0);
    sites.commandsEachStep = 3;
    sites.run(
        40,
        () -> {
          sites.handicaps.clear();
          sites.handicaps.put(
              sites.leaders.getLast(), () -> Duration.ofMillis(sites.rig.random.nextInt(50)));
        });
    assertThat(sites.moves()).isZero();
  }

  @Test
  void aBusyMachineThatHoldsTheWholeGroupMovesNothing() {
    var sites = new ThreeSites(9);
    sites.betweenSites = Duration.ZERO;
    sites.settledIn(0);
    sites.run(60, () -> starveAll(sites));
    assertThat(sites.moves()).isZero();
  }

  @Test
  void busyMachinesDoNotKeepTheLeadFromItsCallers() {
    var sites = new ThreeSites(12).settledIn(0);
    sites.run(2, () -> starveAll(sites));
    sites.callersSite = 1;
    sites.commandsEachStep = 3;
    sites.run(6, () -> starveAll(sites));
    assertThat(siteOf(sites.leaders.getLast())).isOne();
    sites.run(30, () -> starveAll(sites));
    assertThat(sites.moves()).isOne();
  }

  @Test
  void aGroupThatIsStarvedAllOverBearsWithALeadersLongerPause() {
    var sites = new ThreeSites(14);
    sites.betweenSites = Duration.ZERO;
    Life leader = sites.settledIn(0).rig.awaitLeader();
    for (int pause = 0; pause < 4; pause++) {
      sites.rig.lives.values().forEach(life -> life.loop.pause());
      sites.run(0.1);
      sites.rig.lives.values().forEach(life -> life.loop.resume());
      sites.run(0.3);
    }
    leader.loop.pause();
    sites.run(0.45);
    leader.loop.resume();
    sites.run(2);

    assertThat(sites.moves()).isZero();
  }

  @Test
  void whatCallersSaidOfALeaderThatWasBusyDoesNotMakeItFarAfterwards() {
    var sites = new ThreeSites(15);
    sites.betweenSites = Duration.ZERO;
    Life leader = sites.settledIn(0).rig.awaitLeader();
    sites.callersSite = ThreeSites.NOWHERE;
    sites.run(5);
    sites.rig.listed.forEach(node -> sites.handicaps.put(node, () -> Duration.ofMillis(5)));
    sites.run(6);
    String other = leader.name.equals("n0") ? "n1" : "n0";
    leader.replica.noteCaller(new CallerRoundTrips(Map.of(other, 0L)).text(), 1 << 20);
    sites.run(0.1);
    sites.handicaps.clear();
    sites.run(10);

    assertThat(sites.moves()).isZero();
  }

  private static void starveAll(ThreeSites sites) {
    for (Life life : sites.rig.lives.values()) {
      if (sites.rig.random.nextInt(3) == 0) {
        life.loop.resume();
      } else {
        life.loop.pause();
      }
    }
  }

  @Test
  void shortPausesMoveNothing() {
    var sites = new ThreeSites(10).settledIn(0);
    Life leader = sites.rig.awaitLeader();
    for (int pause = 0; pause < 8; pause++) {
      leader.loop.pause();
      sites.run(0.2);
      leader.loop.resume();
      sites.run(2);
    }
    assertThat(sites.moves()).isZero();
  }
}
