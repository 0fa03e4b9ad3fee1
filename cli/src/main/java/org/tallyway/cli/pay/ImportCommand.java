package org.tallyway.cli.pay;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.client.engine.Outcome;
import org.tallyway.client.engine.TallywayClient;
import org.tallyway.client.gateway.PaymentResult;
import org.tallyway.client.log.DecisionResult;
import org.tallyway.client.payout.PayoutJson;
import org.tallyway.client.payout.PayoutQueries;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.client.payout.Priority;
import org.tallyway.csv.Amounts;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.Kind;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tallyway import}. */
@Command(
    name = "import",
    description = {
      "Log an old system's payouts and open holds at a mirror bank, which moves no money.",
      "FILE is as for `payout`, and nothing is logged unless every row is sound and for that bank. Running it again is always safe."
    },
    footer = "  tallyway import old.csv --bank mirror-old > imported.jsonl")
@SuppressWarnings("NullAway.Init") // The table is made once picocli has filled the options.
public final class ImportCommand extends DecisionsCommand<PayoutResult> {
  /** Until an upgrade is finished, a gateway may take 10 s to record a return that it was told. */
  private static final Duration TIME_FOR_RETURNS = Duration.ofSeconds(25);

  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final int IDS_AT_ONCE = 1000;

  @Parameters(paramLabel = "FILE", description = FILE_HELP)
  void setFile(String name) {
    file = name;
  }

  @Option(names = "--bank", required = true, paramLabel = "B", description = "The mirror bank.")
  String bank = "";

  private OldOutcomes table;
  private volatile boolean anyLogged;

  /** The ids that the log has refused, and that must not be paid again. */
  private final Queue<String> unguarded = new ConcurrentLinkedQueue<>();

  @Override
  protected Exit run() throws IOException, InterruptedException {
    target.requireMirror(bank);
    tableOptions.ignore(List.of("code"));
    table = new OldOutcomes(new Amounts(decimalMark.given()));
    Exit exit = sendWholeFile(bank, table);
    if (anyLogged && !unguarded.isEmpty()) {
      barUnguarded();
    }
    if (!check) {
      err().println("No money moved. Each outcome is the old system's word.");
    }
    return exit;
  }

  private void barUnguarded() {
    List<String> ids = unguarded.stream().distinct().toList();
    err()
        .println(
            "Barring the ids of %,d refused rows, so that no live bank can pay them again."
                .formatted(ids.size()));
    try (var network = new Network(target::trust)) {
      var log = new PayoutQueries(network.http(), target.urls(Role.LOG), target.token(Token.LOG));
      for (List<String> some : ids.stream().gather(Gatherers.windowFixed(IDS_AT_ONCE)).toList()) {
        if (!log.cancel(some, true).stream().allMatch(ImportCommand::cannotBePaid)) {
          throw new Failure(
              Exit.UNKNOWN,
              "not every refused row's id is barred",
              "Run the same file again, and then `tallyway differences`.");
        }
      }
    }
  }

  private static boolean cannotBePaid(PaymentResult result) {
    return result instanceof PaymentResult.Barred || result instanceof PaymentResult.Cancelled;
  }

  @Override
  Optional<String> objectionTo(Decision decision) {
    if (!decision.bank().equals(bank)) {
      return Optional.of("an import takes only rows whose bank is " + bank);
    }
    // A mirror that only records holds would refuse it, once its id is used up.
    return Optional.of("a hold is imported with no ref; give what the old system kept back")
        .filter(_ -> decision.kind() == Kind.HOLD && decision.ref() != null);
  }

  @Override
  CompletableFuture<List<Outcome<PayoutResult>>> send(
      TallywayClient client, List<Decision> decisions, Duration patience, Runnable underWay) {
    long tries = Collections.min(List.of(patience, TIME_FOR_RETURNS)).dividedBy(PAUSE);
    return client
        .payOut(decisions, Priority.BULK, patience, underWay)
        .thenCompose(first -> withReturns(client, decisions, new ArrayList<>(first), tries))
        .thenApply(
            outcomes -> {
              IntStream.range(0, outcomes.size())
                  .forEach(at -> note(decisions.get(at), outcomes.get(at)));
              return outcomes;
            });
  }

  /** The first answer for a payment that came back is that it was paid. */
  private CompletableFuture<List<Outcome<PayoutResult>>> withReturns(
      TallywayClient client,
      List<Decision> decisions,
      List<Outcome<PayoutResult>> outcomes,
      long tries) {
    List<Integer> behind =
        IntStream.range(0, outcomes.size())
            .filter(at -> loggedIn(outcomes.get(at)).filter(table::lacksReturn).isPresent())
            .boxed()
            .toList();
    if (behind.isEmpty() || tries == 0) {
      return CompletableFuture.completedFuture(outcomes);
    }
    return CompletableFuture.completedFuture(behind.stream().map(decisions::get).toList())
        .thenComposeAsync(
            again -> client.payOut(again, Priority.BULK, PAUSE, () -> {}),
            CompletableFuture.delayedExecutor(PAUSE.toMillis(), TimeUnit.MILLISECONDS))
        .thenCompose(
            later -> {
              for (int i = 0; i < behind.size(); i++) {
                if (loggedIn(later.get(i)).filter(its -> !its.isPending()).isPresent()) {
                  outcomes.set(behind.get(i), later.get(i));
                }
              }
              return withReturns(client, decisions, outcomes, tries - 1);
            });
  }

  private static Optional<PayoutResult.Logged> loggedIn(Outcome<PayoutResult> outcome) {
    return outcome instanceof Outcome.Answered<PayoutResult>(PayoutResult.Logged logged)
        ? Optional.of(logged)
        : Optional.empty();
  }

  /** To send a hold or a failed wage again harms nobody, so those stay free to be corrected. */
  private void note(Decision decision, Outcome<PayoutResult> outcome) {
    if (loggedIn(outcome).isPresent()) {
      anyLogged = true;
    } else if (outcome
            instanceof
            Outcome.Answered<PayoutResult>(PayoutResult.NotLogged(DecisionResult.Refused refused))
        && refused.reason() != DecisionResult.Refusal.ID_CONFLICT
        && decision.kind() != Kind.HOLD
        && !table.hasFailed(decision.id())) {
      unguarded.add(decision.id());
    }
  }

  @Override
  ResultLine line(long number, PayoutResult result) {
    return switch (result) {
      case PayoutResult.NotLogged(DecisionResult why) -> ResultLine.of(number, why);
      case PayoutResult.Logged logged -> line(number, logged);
    };
  }

  private ResultLine line(long number, PayoutResult.Logged logged) {
    boolean hasOldOutcome =
        logged.isExecuted() || logged.isReturned() || logged.outcome() == PaymentOutcome.REJECTED;
    Optional<String> difference = table.differenceFrom(logged).filter(_ -> hasOldOutcome);
    Ending imported = difference.isPresent() ? Ending.DIFFERS : Ending.IMPORTED;
    return ResultLine.of(
        number,
        null,
        hasOldOutcome ? imported : PayoutCommand.endingOf(logged),
        out -> {
          PayoutJson.writeFields(out, logged);
          if (difference.isPresent()) {
            out.writeStringField("differs", difference.get());
          }
        });
  }

  @Override
  boolean keepsOrder() {
    return false;
  }
}
