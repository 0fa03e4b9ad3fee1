package org.tallyway.simulator.load;

import java.time.Duration;
import org.tallyway.simulator.cluster.Deployment;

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
    boolean sitesApart,
    int watches) {

  /** Cash-outs alone, through the library. */
  public static Trial of(double perSecond, Upset upset, Duration loadAfter) {
    return new Trial(
        perSecond, 0, false, Integer.MAX_VALUE, upset, loadAfter, false, Deployment.USUAL_WATCHES);
  }

  public Trial besideFile(double perSecond) {
    return new Trial(
        cashOutsPerSecond, perSecond, plain, mostWaiting, upset, loadAfter, sitesApart, watches);
  }

  public Trial acrossSites() {
    return new Trial(
        cashOutsPerSecond, filePerSecond, plain, mostWaiting, upset, loadAfter, true, watches);
  }

  public Trial withAWatchInEachSite() {
    return new Trial(
        cashOutsPerSecond,
        filePerSecond,
        plain,
        mostWaiting,
        upset,
        loadAfter,
        sitesApart,
        Sites.COUNT);
  }

  public Trial withPlainEngine() {
    return new Trial(
        cashOutsPerSecond, filePerSecond, true, mostWaiting, upset, loadAfter, sitesApart, watches);
  }
}
