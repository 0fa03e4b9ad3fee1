package org.tallyway.cli.pay;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.gateway.PaymentJson;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.payout.Priority;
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

  private static final class Paying implements Pipeline.Job<String, PaymentResult> {
    private final TallywayClient client;

    /**
     * Until their lines are printed, the receipts that this run may have paid without hearing so.
     */
    private final Set<String> perhapsOwn = ConcurrentHashMap.newKeySet();

    Paying(TallywayClient client) {
      this.client = client;
    }

    @Override
    public CompletableFuture<List<Outcome<PaymentResult>>> send(
        List<String> receipts, Duration patience, Runnable underWay) {
      return client.payNoting(
          receipts, Priority.BULK, patience, underWay, i -> perhapsOwn.add(receipts.get(i)));
    }

    @Override
    public ResultLine line(Row.Send<String> row, PaymentResult result) {
      if (!(result instanceof PaymentResult.AlreadySpent spent
          && perhapsOwn.remove(row.item())
          && !spent.recorded())) {
        return ResultLine.of(row.line(), row.id(), result);
      }
      return ResultLine.of(
          row.line(),
          row.id(),
          Ending.PAID_NOW_OR_EARLIER,
          out -> {
            PaymentJson.writeFields(out, result);
            out.writeStringField(
                "detail", "An answer was lost, so this run or an earlier one paid it.");
          });
    }
  }
}
