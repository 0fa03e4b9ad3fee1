package org.tallyway.simulator.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Whether an outage can tip a lane into an overload that feeds itself. */
class CatchingUpTest {
  /** Near today's capacity, so that the search is short. */
  private static final double FIRST_GUESS = 8000;

  private static final double STEP = 500;
  private static final Duration CATCHING_UP = Duration.ofSeconds(10);

  @Test
  void afterFiveSecondsOfOutageALaneCatchesUpAtNineTenthsOfItsCalmLoad() {
    Duration end = Upset.OUTAGE.length.plus(CATCHING_UP);
    Report report = Runs.of(Trial.of(0.9 * highestCalmLoad(), Upset.OUTAGE, end));

    assertThat(isCatchingUp(report, end)).isTrue();
  }

  @Test
  void aFileGivesWayToTheBacklogThoughThatWaitsAtTheEngine() {
    double cashOuts = 5000;
    Trial trial = Trial.of(cashOuts, Upset.OUTAGE, Duration.ofSeconds(16));

    Report report = Runs.of(trial.besideFile(4000).acrossSites());

    assertThat(report.paidPerSecond(true)).isGreaterThan(0.9 * cashOuts);
  }

  /** At nine tenths a backlog takes most of a minute to go, so it is enough that it shrinks. */
  static boolean isCatchingUp(Report report, Duration end) {
    Duration firstPaid = Upset.OUTAGE.length.plus(LoadRun.BANK_TIME);
    return report.backlogAfter(end) < report.backlogAfter(firstPaid);
  }

  private static double highestCalmLoad() {
    boolean rising = carries(FIRST_GUESS);
    double step = rising ? STEP : -STEP;
    double next = FIRST_GUESS + step;
    while (carries(next) == rising) {
      next += step;
    }
    return rising ? next - STEP : next;
  }

  private static boolean carries(double perSecond) {
    Report report = Runs.of(Trial.of(perSecond, Upset.NONE, Duration.ofSeconds(4)));
    return report.longestStall().compareTo(Report.PROMPT) <= 0;
  }
}
