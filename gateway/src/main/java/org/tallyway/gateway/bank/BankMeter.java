package org.tallyway.gateway.bank;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.tallyway.runtime.metrics.Counter;
import org.tallyway.runtime.metrics.Histogram;
import org.tallyway.runtime.metrics.Metrics;

/** One bank's volume and wait. Any thread may use it. */
public final class BankMeter {
  private final List<Counter> byAnswer;
  private final Histogram waits;

  public BankMeter(Metrics metrics, String bank) {
    byAnswer =
        Arrays.stream(BankAnswer.values())
            .map(
                answer ->
                    metrics.counter(
                        "tallyway_gateway_bank_transfers_total",
                        "Transfers that were sent, by the bank's first answer.",
                        "bank",
                        bank,
                        "answer",
                        answer.name().toLowerCase(Locale.ROOT)))
            .toList();
    waits =
        metrics.histogram(
            "tallyway_gateway_bank_wait_seconds",
            "From sending a transfer to the bank's first answer.",
            "bank",
            bank);
  }

  void answered(BankAnswer answer, long waitNanos) {
    byAnswer.get(answer.ordinal()).increment();
    waits.recordNanos(waitNanos);
  }
}
