package org.tallyway.cli.pay;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.gateway.PaymentResult;
import picocli.CommandLine.Command;

/** {@code tallyway pay}. */
@Command(
    name = "pay",
    description = {
      "Take receipts to their banks, each at most once.",
      "Reads the lines that decide wrote, and prints one JSON line for each, in order. Running a"
          + " file again is always safe."
    },
    footer = "  tallyway pay receipts.jsonl > paid.jsonl")
public final class PayCommand extends ReceiptsCommand {
  @Override
  Pipeline.Job<String, PaymentResult> job(TallywayClient client) {
    return new Paying(client);
  }

  private record Paying(TallywayClient client) implements Pipeline.Job<String, PaymentResult> {
    @Override
    public CompletableFuture<List<Outcome<PaymentResult>>> send(
        List<String> receipts, Duration patience, Runnable underWay) {
      return client.pay(receipts, patience, underWay);
    }

    @Override
    public ResultLine line(Row.Send<String> row, PaymentResult result) {
      return ResultLine.of(row.line(), row.id(), result);
    }
  }
}
