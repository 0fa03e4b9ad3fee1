package org.tallyway.log;

import java.util.List;
import org.tallyway.log.state.Lane;
import org.tallyway.log.windows.NewestCertificate;
import org.tallyway.log.windows.WindowKeeper;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.runtime.metrics.Metrics;

/** Gauges that say how near the log is to breaking a promise. */
final class LogMetrics {
  private static final double MILLIS_PER_SECOND = 1000;

  private LogMetrics() {}

  static void watch(Metrics metrics, Lane lane, WindowKeeper keeper, long accountLimit) {
    metrics.gauge(
        "tallyway_log_windows_in_hand",
        "Confirmed windows that are not closed yet.",
        () -> lane.machine().map(machine -> machine.schedule().inHand().size()).orElse(0));
    metrics.gauge(
        "tallyway_log_paused",
        "1 while the operator has paused the lane.",
        () -> lane.machine().filter(machine -> machine.schedule().paused()).isPresent() ? 1 : 0);
    metrics.gauge(
        "tallyway_log_accounts",
        "Accounts with a sealed entry in this lane.",
        () -> (double) lane.accounts());
    metrics.gauge(
        "tallyway_log_accounts_limit",
        "The accounts that this node's heap is sure to hold.",
        () -> (double) accountLimit);
    metrics.gauge(
        "tallyway_log_seal_deadline_seconds",
        "Board time left to seal the oldest open window, if the board has kept running.",
        () -> keeper.outlook().map(seen -> secondsLeft(seen, lane.number())).orElse(Double.NaN));
  }

  private static double secondsLeft(NewestCertificate newestCertificate, int lane) {
    List<ReservedWindow> open = newestCertificate.status().lane(lane).open();
    return open.isEmpty()
        ? Double.NaN
        : (open.getFirst().deadlineMs() - newestCertificate.boardNowMs()) / MILLIS_PER_SECOND;
  }
}
