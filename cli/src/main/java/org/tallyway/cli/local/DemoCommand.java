package org.tallyway.cli.local;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Installation;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.sandbox.cluster.Shell;
import org.tallyway.sandbox.cluster.Shutdown;
import org.tallyway.sandbox.cluster.Throwaway;
import org.tallyway.sandbox.crooked.Cheat;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "demo",
    description = {
      "See the whole job once, on a throwaway cluster.",
      "Each step runs the command that it shows. Nothing is left behind."
    },
    footer = "  tallyway demo")
public final class DemoCommand extends Subcommand {
  private static final String PAYOUTS = "payouts.jsonl";
  private static final String RECEIPTS = "receipts.jsonl";
  private static final String STATEMENT = "statement.json";
  private static final String BANK = "bank-3";
  private static final String ACCOUNT = "DE89370400440532013000";
  private static final int RECEIPT_SHOWN = 28;

  /** The claw-back waits for its audit, which a busy machine may not finish within one call. */
  private static final Duration AUDIT_PATIENCE = Duration.ofMinutes(2);

  @Mixin private TrialOptions options = new TrialOptions();

  private final List<String> steps = new ArrayList<>();

  private record Report(List<String> steps) {}

  @Override
  protected Exit run() throws IOException, InterruptedException {
    try (var trial = new Throwaway(Installation.launcher())) {
      step("Start a cluster. Every node is its own process, with its own keys and disk.", "up");
      options.start(trial, List.of());
      show(
          trial.cluster().nodes().size()
              + " nodes are up: a board of 7, the log, the ledger, gateways, watches and a bank.");
      pay(trial);
      readStatement(trial.shell());
      catchCheat(trial);
      step("Seal what is open, and stop.", "down");
      show(trial.shell().run("down").expect(0).out());
    }
    report(new Report(steps), "\nFor a cluster that stays, run `tallyway up`.");
    return Exit.DONE;
  }

  private void pay(Throwaway trial) throws IOException, InterruptedException {
    try (InputStream sample = DemoCommand.class.getResourceAsStream(PAYOUTS)) {
      Files.copy(Objects.requireNonNull(sample), trial.scratch().resolve(PAYOUTS));
    }
    step(
        "The operator sends three payments and a claw-back. The log signs a receipt for each, and takes it to the bank.",
        "payout " + PAYOUTS + " > " + RECEIPTS);
    Shell.Output paid = trial.shell().runUntilKnown(AUDIT_PATIENCE, "payout", PAYOUTS).expect(0);
    Files.writeString(trial.scratch().resolve(RECEIPTS), paid.out());
    showEach(
        paid,
        "executed",
        line ->
            line.text("reference")
                + "  "
                + line.text("receipt").substring(0, RECEIPT_SHOWN)
                + "...");

    step(
        "Someone takes the same receipts straight to a gateway. No bank hears of them again.",
        "pay " + RECEIPTS);
    showEach(
        trial.shell().run("pay", RECEIPTS).expect(0),
        "already_spent",
        line -> line.text("reference"));
  }

  private void readStatement(Shell shell) throws IOException, InterruptedException {
    step(
        "A worker, who was given no receipt, reads their whole history with the passbook from their bank.",
        "passbook --bank %s --account %s | tallyway statement --out %s"
            .formatted(BANK, ACCOUNT, STATEMENT));
    String passbook =
        shell.run("passbook", "--bank", BANK, "--account", ACCOUNT).expect(0).out().strip();
    show(shell.run("statement", "--passbook", passbook, "--out", STATEMENT).expect(0).out());

    step(
        "Anyone can check that statement offline, with only the public trust file.",
        "verify " + STATEMENT);
    show(shell.run("verify", STATEMENT).expect(0).out());
  }

  private void catchCheat(Throwaway trial) throws IOException, InterruptedException {
    step(
        "Now the operator swaps its log for one that cheats. To see this step alone:",
        "drill double_receipt");
    trial.shell().run("pause").expect(0);
    Shutdown.stop(trial.cluster(), Set.of(Role.LOG));
    trial.up("--crooked", "--no-index");
    show(DrillCommand.play(Cheat.DOUBLE_RECEIPT, trial).story());
  }

  private void step(String story, String command) {
    steps.add(story);
    if (!json) {
      out()
          .printf(
              "%s%d. %s%n   $ tallyway %s%n",
              steps.size() == 1 ? "" : "\n", steps.size(), story, command)
          .flush();
    }
  }

  /** Shows each result line, and stops the demo if one is not what the story says. */
  private void showEach(Shell.Output output, String status, Function<JsonValue, String> detail) {
    for (JsonValue line : output.jsonLines()) {
      if (!line.text("status").equals(status)) {
        throw new Failure(
            Exit.REFUSED,
            "every result should be " + status + ", but they are:\n" + output.out(),
            "Report this as a bug.");
      }
      show(line.text("id") + "  " + status + "  " + detail.apply(line));
    }
  }

  private void show(String text) {
    if (!json) {
      out().print(text.strip().indent(3));
      out().flush();
    }
  }
}
