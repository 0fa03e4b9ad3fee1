package org.tallyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** If a watch excludes a window of the standing bond, that bond goes. An honest log's stays. */
class CheatingTest {
  private static final int FIXED_SEEDS = 24;
  private static final int LARGE_SEEDS = 8;

  /** Each reaches a count that is conceded, or has failed under an earlier watch. */
  private static final long[] RARE_SEEDS = {43, 45, 53, 166, 530, 759, 923, 1071, 770_050};

  @Test
  void noMixOfMisdeedsKeepsABondAndNoHonestLogLosesOne() {
    List<Simulation.Result> results =
        LongStream.concat(LongStream.rangeClosed(1, FIXED_SEEDS), LongStream.of(RARE_SEEDS))
            .parallel()
            .mapToObj(seed -> Cheating.run(seed, _ -> {}))
            .toList();

    assertThat(results)
        .allSatisfy(
            result ->
                assertThat(result.breaches())
                    .as("scripts/simulate %d --cheats --trace", result.seed())
                    .isEmpty());
    assertThat(results.stream().flatMap(result -> result.counts().keySet().stream()))
        .contains(
            "a bond stood that was HONEST",
            "a count was conceded",
            "a first window took back a withheld ordinal",
            "paid COUNT_TOO_LOW",
            "paid ORDINAL_MISUSE",
            "free MISSED_DEMAND",
            "the watch loses its power");
  }

  @Test
  void norDoesOneOfAnySizeWhileTheWatchIsRestarted() {
    List<Simulation.Result> results =
        LongStream.rangeClosed(1, LARGE_SEEDS)
            .parallel()
            .mapToObj(seed -> Cheating.run(seed, true, _ -> {}))
            .toList();
    assertThat(results)
        .allSatisfy(
            result ->
                assertThat(result.breaches())
                    .as("scripts/simulate %d --cheats --large --trace", result.seed())
                    .isEmpty());
    assertThat(results.stream().flatMap(result -> result.counts().keySet().stream()))
        .contains(
            "misdeed CROWD_A_BUCKET",
            "misdeed CROWD_A_BUCKET_UNCOUNTED",
            "misdeed SKIPS_BEFORE_A_WITHHELD_PAGE",
            "misdeed COUNT_FAR_TOO_HIGH",
            "a vouched entry was looked for",
            "the watch is restarted");
  }

  @Test
  void aSeedReplaysExactly() {
    assertThat(Cheating.run(2, _ -> {})).isEqualTo(Cheating.run(2, _ -> {}));
  }
}
