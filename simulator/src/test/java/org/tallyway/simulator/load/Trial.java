package org.tallyway.simulator.load;

import java.time.Duration;
import org.tallyway.simulator.cluster.Deployment;

/**
 * What one run under load does. Rates are those of a real lane: see {@link Work#SCALE}.
 *
 * @param sender the cash-outs' engine
 * @param mostWaiting the library's bound on its queue of cash-outs. One that is refused is dropped.
 * @param loadAfter for how long the load stays on from the start of the fault
 * @param sitesApart whether the three {@link Sites} are 30 ms apart
 * @param measuredPrices whether a successor's code is as slow at first as on real machines. If not,
 *     it is nearly warm, which tests the rules alone.
 */
public record Trial(
    double cashOutsPerSecond,
    double filePerSecond,
    Sender sender,
    int mostWaiting,
    Upset upset,
    Duration loadAfter,
    boolean sitesApart,
    int watches,
    BankKind bank,
    boolean measuredPrices) {

  /** Leaves the bound to the library. */
  static final int USUAL_BOUND = 0;

  public enum Sender {
    LIBRARY,
    /** A {@link PlainPayer} whose time limit is fixed, as the guide of 0.4.0 allowed. */
    PLAIN,
    /** One that doubles its limit after no answer, as the guide asks now. */
    DOUBLING
  }

  /** Cash-outs alone, through the library. */
  public static Trial of(double perSecond, Upset upset, Duration loadAfter) {
    return new Trial(
        perSecond,
        0,
        Sender.LIBRARY,
        USUAL_BOUND,
        upset,
        loadAfter,
        false,
        Deployment.USUAL_WATCHES,
        BankKind.STEADY,
        false);
  }

  public Trial besideFile(double perSecond) {
    return new Trial(
        cashOutsPerSecond,
        perSecond,
        sender,
        mostWaiting,
        upset,
        loadAfter,
        sitesApart,
        watches,
        bank,
        measuredPrices);
  }

  public Trial acrossSites() {
    return new Trial(
        cashOutsPerSecond,
        filePerSecond,
        sender,
        mostWaiting,
        upset,
        loadAfter,
        true,
        watches,
        bank,
        measuredPrices);
  }

  public Trial withAWatchInEachSite() {
    return new Trial(
        cashOutsPerSecond,
        filePerSecond,
        sender,
        mostWaiting,
        upset,
        loadAfter,
        sitesApart,
        Sites.COUNT,
        bank,
        measuredPrices);
  }

  public Trial at(BankKind other) {
    return new Trial(
        cashOutsPerSecond,
        filePerSecond,
        sender,
        mostWaiting,
        upset,
        loadAfter,
        sitesApart,
        watches,
        other,
        measuredPrices);
  }

  public Trial atMeasuredPrices() {
    return new Trial(
        cashOutsPerSecond,
        filePerSecond,
        sender,
        mostWaiting,
        upset,
        loadAfter,
        sitesApart,
        watches,
        bank,
        true);
  }

  public Trial withPlainEngine() {
    return sentBy(Sender.PLAIN);
  }

  public Trial sentBy(Sender other) {
    return new Trial(
        cashOutsPerSecond,
        filePerSecond,
        other,
        mostWaiting,
        upset,
        loadAfter,
        sitesApart,
        watches,
        bank,
        measuredPrices);
  }
}
