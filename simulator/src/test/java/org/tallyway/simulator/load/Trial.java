package org.tallyway.simulator.load;

import java.time.Duration;

/**
 * What one run under load does. Rates are those of a real lane: see {@link Work#SCALE}.
 *
 * @param plain whether the cash-outs' engine does without the client library
 * @param mostWaiting the library's bound on its queue of cash-outs. One that is refused is dropped.
 * @param loadAfter for how long the load stays on from the start of the fault
 * @param sitesApart whether the three {@link Sites} are 30 ms apart
 */
public record Trial(
    double cashOutsPerSecond,
    double filePerSecond,
    boolean plain,
    int mostWaiting,
    Upset upset,
    Duration loadAfter,
    boolean sitesApart) {

  /** Cash-outs alone, through the library. */
  public static Trial of(double perSecond, Upset upset, Duration loadAfter) {
    return new Trial(perSecond, 0, false, Integer.MAX_VALUE, upset, loadAfter, false);
  }

  public Trial besideFile(double perSecond) {
    return new Trial(
        cashOutsPerSecond, perSecond, plain, mostWaiting, upset, loadAfter, sitesApart);
  }

  public Trial acrossSites() {
    return new Trial(cashOutsPerSecond, filePerSecond, plain, mostWaiting, upset, loadAfter, true);
  }

  public Trial withPlainEngine() {
    return new Trial(
        cashOutsPerSecond, filePerSecond, true, mostWaiting, upset, loadAfter, sitesApart);
  }
}
