package org.tallyway.cli.pay;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.cli.shell.Exit;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutJson;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallyway import}. */
@Command(
    name = "import",
    description = {
      "Log an old system's payouts and open holds at a mirror bank, which moves no money.",
      "FILE is as for `payout`, and a row for any other bank is refused. Running it again is always safe."
    },
    footer = "  tallyway import old.csv --bank mirror-old > imported.jsonl")
public final class ImportCommand extends DecisionsCommand<PayoutResult> {
  /** The old system's own table has them, and the mirror is asked for them. */
  private static final List<String> OUTCOME_COLUMNS = List.of("outcome", "code", "returned_minor");

  @Parameters(paramLabel = "FILE", description = FILE_HELP)
  void setFile(String name) {
    file = name;
  }

  @Option(names = "--bank", required = true, paramLabel = "B", description = "The mirror bank.")
  String bank = "";

  @Override
  protected Exit run() throws IOException, InterruptedException {
    target.requireMirror(bank);
    tableOptions.ignore(OUTCOME_COLUMNS);
    Exit exit = sendFile();
    if (!check) {
      err().println("No money moved. Each outcome is the old system's word.");
    }
    return exit;
  }

  @Override
  Optional<String> objectionTo(Decision decision) {
    return Optional.of("an import takes only rows whose bank is " + bank)
        .filter(_ -> !decision.bank().equals(bank));
  }

  @Override
  CompletableFuture<List<Outcome<PayoutResult>>> send(
      TallywayClient client, List<Decision> decisions, Duration patience, Runnable underWay) {
    return client.payOut(decisions, Priority.BULK, patience, underWay);
  }

  @Override
  ResultLine line(long number, PayoutResult result) {
    return switch (result) {
      case PayoutResult.NotLogged(DecisionResult why) -> ResultLine.of(number, why);
      case PayoutResult.Logged logged ->
          ResultLine.of(number, null, endingOf(logged), out -> PayoutJson.writeFields(out, logged));
    };
  }

  private static Ending endingOf(PayoutResult.Logged logged) {
    return logged.isPending() || logged.outcome() == PaymentOutcome.CANCELLED
        ? PayoutCommand.endingOf(logged)
        : Ending.IMPORTED;
  }

  @Override
  boolean keepsOrder() {
    return false;
  }
}
