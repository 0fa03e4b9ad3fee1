package org.tallyway.log.intake;

import java.util.Arrays;
import java.util.List;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.log.DecisionResultJson;
import org.tallyway.runtime.Loop;
import org.tallyway.runtime.http.ResultSink;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.metrics.Histogram;
import org.tallyway.runtime.metrics.Metrics;

/** Counts and times the answers that this node gives to its own callers. */
final class ResultCounts implements Intake {
  private final Intake next;
  private final Histogram latency;
  private final Counter issued;
  private final Counter unknown;
  private final List<Counter> refused;
  private final List<Counter> delayed;

  ResultCounts(Metrics metrics, Intake next) {
    this.next = next;
    latency =
        metrics.histogram(
            "tallyway_log_request_seconds",
            "From decisions to their results, or until they have left for their banks.");
    issued = results(metrics, DecisionResultJson.ISSUED);
    unknown = results(metrics, Results.UNKNOWN);
    refused = results(metrics, DecisionResult.Refusal.values());
    delayed = results(metrics, DecisionResult.Delay.values());
  }

  @Override
  public void take(Call call) {
    Loop loop = call.loop();
    long start = loop.nanoTime();
    ResultSink<Answer> caller = call.sink();
    next.take(
        call.with(
            call.step(),
            call.rows(),
            new ResultSink<>() {
              @Override
              public void put(int row, Answer answer) {
                counterOf(answer).increment();
                caller.put(row, answer);
              }

              @Override
              public void taken() {
                latency.recordNanos(loop.nanoTime() - start);
                caller.taken();
              }
            }));
  }

  boolean hasIssued() {
    return issued.value() > 0;
  }

  private Counter counterOf(Answer answer) {
    return switch (answer) {
      case Answer.Decided(DecisionResult.Unknown _) -> unknown;
      case Answer.Decided(DecisionResult.Refused why) -> refused.get(why.reason().ordinal());
      case Answer.Decided(DecisionResult.Retry why) -> delayed.get(why.reason().ordinal());
      case Answer.Decided _, Answer.Standing _ -> issued;
    };
  }

  private static List<Counter> results(Metrics metrics, Enum<?>[] reasons) {
    return Arrays.stream(reasons).map(reason -> results(metrics, Codes.of(reason))).toList();
  }

  private static Counter results(Metrics metrics, String result) {
    return metrics.counter(
        "tallyway_log_decisions_total", "Well-formed decisions, by result.", "result", result);
  }
}
