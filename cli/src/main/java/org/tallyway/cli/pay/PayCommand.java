package org.tallyway.cli.pay;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.tallyway.cli.shell.Exit;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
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
public final class PayCommand extends StreamingCommand {
  @Override
  protected Exit run() throws IOException, InterruptedException {
    var gateways = new Endpoints.Service(target.urls(Role.GATEWAY), target.token(Token.GATEWAY));
    var endpoints = new Endpoints(target.trustIfKnown(), Endpoints.Service.UNUSED, gateways);
    try (InputStream in = open();
        var client = new TallywayClient(endpoints)) {
      return new Pipeline<>(new Paying(client), patience())
          .run(in, ReceiptLines::new, out(), err());
    }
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
