package org.tallyway.cli.pay;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.client.engine.Endpoints;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.config.Trust;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code tallyway decide}. */
@Command(
    name = "decide",
    description = {
      "Turn a file of decisions into verified receipts.",
      "Prints one JSON line for each decision, in order. Running a file again is always safe."
    },
    footer = "  tallyway decide week1.jsonl > receipts.jsonl")
public final class DecideCommand extends StreamingCommand {
  @Option(
      names = "--check",
      order = 0,
      description = "Issue nothing: list the errors, and the totals by currency.")
  boolean check;

  @Override
  protected Exit run() throws IOException, InterruptedException {
    try (InputStream in = open()) {
      return check
          ? new DryRun(target.trustIfKnown().map(Trust::bankNames), json, out()).run(rows(in))
          : decide(in);
    }
  }

  /** The file's decisions, in whichever format its name says. */
  private Rows<Decision> rows(InputStream in) {
    return new DecisionLines(in);
  }

  private Exit decide(InputStream in) throws InterruptedException {
    var log = new Endpoints.Service(target.urls(Role.LOG), target.token(Token.LOG));
    var endpoints = new Endpoints(target.trustIfKnown(), log, Endpoints.Service.UNUSED);
    if (endpoints.trust().isEmpty()) {
      err().println("Receipts' signatures are not checked. Give --trust to check them.");
    }
    try (var client = new TallywayClient(endpoints)) {
      return new Pipeline<>(new Deciding(client), patience()).run(in, this::rows, out(), err());
    }
  }

  private record Deciding(TallywayClient client) implements Pipeline.Job<Decision, DecisionResult> {
    @Override
    public CompletableFuture<List<Outcome<DecisionResult>>> send(
        List<Decision> decisions, Duration patience, Runnable underWay) {
      return client.decide(decisions, patience, underWay);
    }

    @Override
    public boolean keepsOrder() {
      return true;
    }

    @Override
    public @Nullable String follows(Decision decision) {
      return decision.ref();
    }

    @Override
    public ResultLine line(Row.Send<Decision> row, DecisionResult result) {
      return ResultLine.of(row.line(), result);
    }
  }
}
