package org.tallyway.log;

import java.util.Arrays;
import java.util.List;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.log.intake.Decisions;
import org.tallyway.log.state.Lane;
import org.tallyway.log.windows.NewestCertificate;
import org.tallyway.log.windows.WindowKeeper;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.metrics.Histogram;
import org.tallyway.runtime.metrics.Metrics;

/** The log's metrics. Its gauges say how near it is to breaking a promise. */
final class LogMetrics {
  private static final double MILLIS_PER_SECOND = 1000;

  private final Loop loop;
  private final Histogram latency;
  private final Counter issued;
  private final Counter unknown;
  private final List<Counter> refused;
  private final List<Counter> delayed;

  LogMetrics(Metrics metrics, Lane lane, WindowKeeper keeper, Loop loop, long accountLimit) {
    this.loop = loop;
    latency = metrics.histogram("tallyway_log_request_seconds", "From decisions to their results.");
    issued = results(metrics, DecisionResultJson.ISSUED);
    unknown = results(metrics, Results.UNKNOWN);
    refused = results(metrics, DecisionResult.Refusal.values());
    delayed = results(metrics, DecisionResult.Delay.values());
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

  /** The same service, with its results counted and timed. */
  Decisions counting(Decisions service) {
    return (decisions, origin, front, done) -> {
      long start = loop.nanoTime();
      service.decide(
          decisions,
          origin,
          front,
          results -> {
            done.accept(results);
            latency.recordNanos(loop.nanoTime() - start);
            results.forEach(result -> counterOf(result).increment());
          });
    };
  }

  void countIssued(int count, long nanos) {
    issued.add(count);
    latency.recordNanos(nanos);
  }

  long issued() {
    return issued.value();
  }

  private Counter counterOf(DecisionResult result) {
    return switch (result) {
      case DecisionResult.Issued _, DecisionResult.Pending _ -> issued;
      case DecisionResult.Unknown _ -> unknown;
      case DecisionResult.Refused refusal -> refused.get(refusal.reason().ordinal());
      case DecisionResult.Retry retry -> delayed.get(retry.reason().ordinal());
    };
  }

  private static double secondsLeft(NewestCertificate newestCertificate, int lane) {
    List<ReservedWindow> open = newestCertificate.status().lane(lane).open();
    return open.isEmpty()
        ? Double.NaN
        : (open.getFirst().deadlineMs() - newestCertificate.boardNowMs()) / MILLIS_PER_SECOND;
  }

  private static List<Counter> results(Metrics metrics, Enum<?>[] reasons) {
    return Arrays.stream(reasons).map(reason -> results(metrics, Codes.of(reason))).toList();
  }

  private static Counter results(Metrics metrics, String result) {
    return metrics.counter(
        "tallyway_log_decisions_total", "Well-formed decisions, by result.", "result", result);
  }
}
