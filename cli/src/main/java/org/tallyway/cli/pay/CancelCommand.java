package org.tallyway.cli.pay;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.gateway.PaymentResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code tallyway cancel}. */
@Command(
    name = "cancel",
    description = {
      "Spend receipts without paying them.",
      "Reads the lines that decide wrote, and prints one JSON line for each, in order. Issue a payment anew only if its line says cancelled."
    },
    footer = "  tallyway cancel unpaid.jsonl")
public final class CancelCommand extends ReceiptsCommand {
  @Mixin ReasonOption reason = new ReasonOption();

  @Override
  Pipeline.Job<String, PaymentResult> job(TallywayClient client) {
    return new Cancelling(client, reason.text());
  }

  static ResultLine line(long number, @Nullable String id, PaymentResult result) {
    ResultLine line = ResultLine.of(number, id, result);
    return result instanceof PaymentResult.AlreadySpent
        ? new ResultLine(line.json(), Ending.TOO_LATE)
        : line;
  }

  private record Cancelling(TallywayClient client, String reason)
      implements Pipeline.Job<String, PaymentResult> {
    @Override
    public CompletableFuture<List<Outcome<PaymentResult>>> send(
        List<String> receipts, Duration patience, Runnable underWay) {
      return client.cancel(receipts, reason, patience, underWay);
    }

    @Override
    public ResultLine line(Row.Send<String> row, PaymentResult result) {
      return CancelCommand.line(row.line(), row.id(), result);
    }
  }
}
