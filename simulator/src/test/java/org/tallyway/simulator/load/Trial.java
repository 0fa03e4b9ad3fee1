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
    BankKind bank) {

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
        Integer.MAX_VALUE,
        upset,
        loadAfter,
        false,
        Deployment.USUAL_WATCHES,
        BankKind.STEADY);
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
        bank);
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
        bank);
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
        bank);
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
        other);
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
        bank);
  }
}
