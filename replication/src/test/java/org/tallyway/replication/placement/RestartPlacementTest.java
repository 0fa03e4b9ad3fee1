package org.tallyway.replication.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tallyway.replication.placement.ThreeSites.siteOf;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tallyway.replication.rig.Life;
import org.tallyway.replication.rig.Rig;

/** Who leads after the whole group has lost power. Every leader is cold then, so one is enough. */
class RestartPlacementTest {
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void theSiteThatLastLedLeadsFirstThoughItOpensLast(int seed) {
    int home = seed % 3;
    ThreeSites sites = withoutPower(new ThreeSites(seed).settledIn(home));

    start(sites, sites.rig.listed, name -> Duration.ofMillis(siteOf(name) == home ? 900 : 200));

    assertThat(siteOf(sites.leader())).isEqualTo(home);
    sites.rig.awaitAllServing();
    assertThat(
            sites.rig.lives.values().stream()
                .mapToLong(life -> life.metric("elections_won_total"))
                .sum())
        .isOne();
    sites.rig.assertAllHoldEverything();
  }

  @Test
  void aHomeSiteThatIsSlowToOpenIsWaitedForOnlyForASecond() {
    ThreeSites sites = withoutPower(new ThreeSites(6).settledIn(0));

    start(sites, sites.rig.listed, name -> Duration.ofSeconds(siteOf(name) == 0 ? 10 : 0));

    assertThat(timeToALeader(sites.rig)).isLessThan(Duration.ofMillis(1500));
  }

  @Test
  void aHomeSiteThatStaysDownIsNotWaitedFor() {
    assertThat(timeWithoutTheLastReplica(2))
        .isLessThan(timeWithoutTheLastReplica(0).plusMillis(150));
  }

  @Test
  void aFarLeaderKeepsTheLeadUntilTheOthersAreWarm() {
    ThreeSites sites = withoutPower(new ThreeSites(7).settledIn(0));
    start(sites, sites.rig.listed, name -> Duration.ofSeconds(siteOf(name) == 0 ? 3 : 0));
    String far = sites.leader();
    sites.callersSite = 0;

    sites.run(18);
    assertThat(sites.leader()).isEqualTo(far);

    sites.run(5);
    assertThat(siteOf(far)).isPositive();
    assertThat(siteOf(sites.leader())).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {9, 10, 11})
  void aWinnerThatIsStillReplayingHandsOverToItsNeighbourThoughThatLooksSlow(int seed) {
    var sites = new ThreeSites(seed).settledIn(0);
    Rig rig = sites.rig;
    String former = sites.leader();
    String neighbour = former.equals("n0") ? "n1" : "n0";
    // Only the former leader has the newest log.
    rig.isolate(former);
    sites.run(0.05);
    rig.listed.forEach(rig::kill);
    rig.heal();
    rig.listed.forEach(rig::start);
    rig.life(former).whenOpened = tape -> tape.reads = _ -> new CompletableFuture<>();
    sites.handicaps.put(neighbour, () -> Duration.ofMillis(25));

    assertThat(sites.leader()).isEqualTo(neighbour);
  }

  @Test
  void aFarLeaderThatIsOnlyKeptWhileColdDoesNotMakeItsSiteTheHome() {
    ThreeSites sites = withoutPower(new ThreeSites(12).settledIn(0));
    start(sites, sites.rig.listed, name -> Duration.ofSeconds(siteOf(name) == 0 ? 3 : 0));
    sites.callersSite = 0;
    sites.run(10);

    start(withoutPower(sites), sites.rig.listed, _ -> Duration.ZERO);

    assertThat(siteOf(sites.leader())).isZero();
  }

  private static Duration timeWithoutTheLastReplica(int home) {
    ThreeSites sites = withoutPower(new ThreeSites(8).settledIn(home));
    start(sites, List.of("n0", "n1", "n2", "n3"), _ -> Duration.ZERO);
    for (Life life : sites.rig.lives.values()) {
      life.loop.execute(() -> life.replica.allowOneAbsent(true, false));
    }
    return timeToALeader(sites.rig);
  }

  /** Every log is as new as the leader's, so that any replica could win. */
  private static ThreeSites withoutPower(ThreeSites sites) {
    sites.callersSite = ThreeSites.NOWHERE;
    sites.run(0.5);
    sites.rig.listed.forEach(sites.rig::kill);
    return sites;
  }

  private static void start(
      ThreeSites sites, List<String> names, Function<String, Duration> opens) {
    for (String name : names) {
      sites.rig.openTimes = () -> opens.apply(name);
      sites.rig.start(name);
    }
  }

  private static Duration timeToALeader(Rig rig) {
    long began = rig.clock.nanoTime();
    rig.awaitLeader();
    return Duration.ofNanos(rig.clock.nanoTime() - began);
  }
}
