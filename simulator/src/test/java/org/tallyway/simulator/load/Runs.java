package org.tallyway.simulator.load;

import static org.assertj.core.api.Assertions.assertThat;

/** Runs trials for tests. However slow a run is, each payout must be paid once. */
final class Runs {
  static final long SEED = 1;

  private Runs() {}

  static Report of(Trial trial) {
    return of(SEED, trial);
  }

  /** A fault's backlog is no overload, and a refusal would hide its stall. */
  static Report of(long seed, Trial trial) {
    Report report = refusing(seed, trial);
    assertThat(report.refused()).as("refused in %s", trial).isZero();
    return report;
  }

  static Report refusing(long seed, Trial trial) {
    LoadRun.Ended ended = LoadRun.run(seed, trial, _ -> {});
    assertThat(ended.result().breaches()).as("%s", trial).isEmpty();
    Report report = ended.report().orElseThrow();
    System.out.println(trial + "\n  " + report);
    return report;
  }
}
