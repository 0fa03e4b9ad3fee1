package org.tallyway.simulator.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.tallyway.simulator.load.Trial.Sender;

/** What one fault may cost a lane that carries about 8,000 cash-outs a second when it is calm. */
class StallsTest {
  private static final double CAPACITY = 8000;
  private static final double MOST_WORK = 1.5;
  private static final Duration MARGIN = Duration.ofSeconds(1);

  static final double HIGH_SHARE = 0.8;

  /** One seed of any of them may do well by chance. */
  private static final List<Upset> UPSETS =
      List.of(Upset.OUTAGE, Upset.FROZEN_LEADER, Upset.SITE_CUT);

  private static final Map<Upset, Report> AT_HIGH_LOAD = new ConcurrentHashMap<>();

  @Test
  void anOpenPayoutCostsUnderOneAndAHalfFirstTries() {
    // The load stops with the fault, so that new payouts do not thin the figure out.
    Report report =
        Runs.of(
            Trial.of(HIGH_SHARE * CAPACITY, Upset.FROZEN_LEADER, Duration.ZERO).withPlainEngine());

    assertThat(report.openPayouts()).isGreaterThan(200);
    assertThat(report.workForOpenPayout()).isLessThan(MOST_WORK);
  }

  @Test
  void onePowerCutMakesOneChangeOfLeader() {
    Trial trial = Trial.of(0.6 * CAPACITY, Upset.POWER_CUT, Duration.ofSeconds(20));

    // Whether a heartbeat comes too late is a matter of chance.
    OptionalLong otherCount =
        LongStream.rangeClosed(1, 5)
            .map(seed -> Runs.of(seed, trial).changesOfLeader())
            .filter(changes -> changes != 1)
            .findFirst();

    assertThat(otherCount).isEmpty();
  }

  @Test
  void noCashOutIsOvertakenByOneThatIsASecondYounger() {
    Optional<Upset> overtaking =
        UPSETS.stream()
            .filter(upset -> atHighLoad(upset).worstOvertaking().toMillis() >= 1000)
            .findFirst();

    assertThat(overtaking).isEmpty();
  }

  @Test
  void aCashOutWaitsLittleLongerThanTheFaultLasts() {
    Optional<Upset> stalling =
        UPSETS.stream()
            .filter(
                upset -> atHighLoad(upset).longestStall().compareTo(limit(upset, HIGH_SHARE)) > 0)
            .findFirst();

    assertThat(stalling).isEmpty();
  }

  @Test
  void aStarvedLeaderHandsOverOnceAndTheLaneKeepsUp() {
    Report report =
        Runs.of(Trial.of(HIGH_SHARE * CAPACITY, Upset.STARVED_LEADER, Duration.ofSeconds(15)));

    assertThat(report.changesOfLeader()).isOne();
    assertThat(report.longestStall()).isLessThan(Duration.ofSeconds(2));
  }

  /** Expected to fail: nothing compares the speeds of the replicas' machines. */
  @Test
  void aLeaderOnASlowerMachineHandsOverToo() {
    Report report =
        Runs.of(Trial.of(HIGH_SHARE * CAPACITY, Upset.SLOW_LEADER, Duration.ofSeconds(10)));

    assertThat(report.recovered()).isFalse();
    stillFails(() -> assertThat(report.changesOfLeader()).isOne());
  }

  @Test
  void aLaneThatIsStarvedAllOverKeepsItsOverloadedLeader() {
    Report report =
        Runs.of(Trial.of(HIGH_SHARE * CAPACITY, Upset.STARVED_LANE, Duration.ofSeconds(10)));

    assertThat(report.recovered()).isFalse();
    assertThat(report.changesOfLeader()).isZero();
  }

  @Test
  void anEngineWithoutTheLibraryWaitsLittleLongerThanItsOwnTimeLimit() {
    assertPlainEngineIsPrompt(Sender.PLAIN, Upset.FROZEN_LEADER);
  }

  /** Expected to fail: its requests run out of time in its own queue, and each is sent again. */
  @Test
  void anEngineWithoutTheLibraryWaitsLittleLongerThanAnOutageLasts() {
    stillFails(() -> assertPlainEngineIsPrompt(Sender.PLAIN, Upset.OUTAGE));
  }

  @Test
  void anEngineThatDoublesItsTimeLimitWaitsLittleLongerThanAnOutageLasts() {
    assertPlainEngineIsPrompt(Sender.DOUBLING, Upset.OUTAGE);
  }

  /** It cannot know of a fault before its own time limit, and then pauses. */
  private static void assertPlainEngineIsPrompt(Sender sender, Upset upset) {
    double share = 0.6;
    Report report =
        Runs.of(Trial.of(share * CAPACITY, upset, Duration.ofSeconds(8)).sentBy(sender));

    Duration blind = PlainPayer.TIMEOUT.plus(PlainPayer.LONGEST_PAUSE).minus(upset.floor);
    assertThat(report.longestStall())
        .isLessThan(limit(upset, share).plus(blind.isNegative() ? Duration.ZERO : blind));
  }

  private static Report atHighLoad(Upset upset) {
    return AT_HIGH_LOAD.computeIfAbsent(upset, _ -> Runs.of(highLoad(upset)));
  }

  static Trial highLoad(Upset upset) {
    return Trial.of(HIGH_SHARE * CAPACITY, upset, Duration.ofSeconds(12));
  }

  /** With the queue in order, a cash-out waits out the fault and the repeats ahead of it. */
  static Duration limit(Upset upset, double shareOfCapacity) {
    long repeatsNanos = (long) (LoadRun.BANK_TIME.toNanos() * shareOfCapacity * MOST_WORK);
    return upset.floor.plusNanos(repeatsNanos).plus(MARGIN);
  }

  static void stillFails(ThrowingCallable rightResult) {
    assertThatThrownBy(rightResult).isInstanceOf(AssertionError.class);
  }
}
