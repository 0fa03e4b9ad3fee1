package org.tallyway.simulator.load;

import java.time.Duration;
import java.util.function.Consumer;
import org.tallyway.simulator.Simulation;
import org.tallyway.simulator.cluster.Deployment;
import picocli.CommandLine.Option;

/** The options of {@code scripts/simulate} for a run under load. */
public final class LoadOptions {
  @Option(
      names = "--load",
      required = true,
      paramLabel = "RATE",
      description = "Charge for work, and offer this many cash-outs a second, as on a real lane.")
  double cashOuts;

  @Option(names = "--file", paramLabel = "RATE", description = "Add a payday file of this rate.")
  double file;

  @Option(names = "--sender", description = "Of the cash-outs: one of ${COMPLETION-CANDIDATES}.")
  Trial.Sender sender = Trial.Sender.LIBRARY;

  @Option(names = "--bound", description = "Have the library refuse cash-outs while so many wait.")
  int mostWaiting = Trial.USUAL_BOUND;

  @Option(names = "--apart", description = "Put 30 ms between the three sites.")
  boolean apart;

  @Option(names = "--watches", description = "1 to 3, in one site each. By default, 2.")
  int watches = Deployment.USUAL_WATCHES;

  @Option(names = "--bank", description = "One of ${COMPLETION-CANDIDATES}.")
  BankKind bank = BankKind.STEADY;

  @Option(names = "--warm-successor", description = "Be kinder to a new leader than real machines.")
  boolean warmSuccessor;

  @Option(names = "--fault", description = "One of ${COMPLETION-CANDIDATES}.")
  Upset upset = Upset.NONE;

  @Option(names = "--seconds", description = "Of load from the fault on. By default, 20.")
  int seconds = 20;

  /** Prints the run's report. */
  public Simulation.Result run(long seed, Consumer<String> trace) {
    var trial =
        new Trial(
            cashOuts,
            file,
            sender,
            mostWaiting,
            upset,
            Duration.ofSeconds(seconds),
            apart,
            watches,
            bank,
            !warmSuccessor);
    LoadRun.Ended ended = LoadRun.run(seed, trial, trace);
    ended
        .report()
        .ifPresent(
            report ->
                System.out.println("Seed " + seed + ": " + report + "\n" + report.itemised()));
    return ended.result();
  }
}
