package org.tallyway.gateway;

import java.util.Arrays;
import java.util.List;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.runtime.http.Results;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.metrics.Metrics;

/** Counts results by status and reason. Any thread may use it. */
final class ResultCounts {
  private final Counter executed;
  private final Counter alreadySpent;
  private final Counter inDoubt;
  private final Counter cancelled;
  private final List<Counter> refused;
  private final List<Counter> delayed;

  ResultCounts(Metrics metrics, String name, String help) {
    executed = metrics.counter(name, help, "status", "executed");
    alreadySpent = metrics.counter(name, help, "status", "already_spent");
    inDoubt = metrics.counter(name, help, "status", "in_doubt");
    cancelled = metrics.counter(name, help, "status", "cancelled");
    refused =
        Arrays.stream(PaymentResult.Refusal.values())
            .map(
                reason ->
                    metrics.counter(
                        name, help, "status", Results.REFUSED, "reason", Codes.of(reason)))
            .toList();
    delayed =
        Arrays.stream(PaymentResult.Delay.values())
            .map(
                reason ->
                    metrics.counter(
                        name, help, "status", Results.RETRY, "reason", Codes.of(reason)))
            .toList();
  }

  void countExecuted(int payments) {
    executed.add(payments);
  }

  void count(PaymentResult result) {
    Counter counter =
        switch (result) {
          case PaymentResult.Executed _ -> executed;
          case PaymentResult.AlreadySpent _ -> alreadySpent;
          case PaymentResult.InDoubt _ -> inDoubt;
          case PaymentResult.Cancelled _, PaymentResult.Barred _ -> cancelled;
          case PaymentResult.Refused refusal -> refused.get(refusal.reason().ordinal());
          case PaymentResult.Retry delay -> delayed.get(delay.reason().ordinal());
        };
    counter.increment();
  }
}
