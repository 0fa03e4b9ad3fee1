package org.tallyway.cli.brakes;

import com.fasterxml.jackson.core.JsonGenerator;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.tallyway.cli.records.BatchHistoryCommand;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Group;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.client.brakes.BatchReport;
import org.tallyway.client.brakes.BatchSums;
import org.tallyway.client.brakes.Brakes;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.json.Codes;
import org.tallyway.runtime.json.Json;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "batch",
    description =
        "List, show, approve or cancel a batch that `payout FILE --batch NAME` has logged.",
    subcommands = {
      BatchCommand.ListOpen.class,
      BatchHistoryCommand.class,
      BatchCommand.Show.class,
      BatchCommand.Approve.class,
      BatchCommand.Cancel.class
    },
    footer = "  tallyway batch show week-01")
public final class BatchCommand extends Group {
  /** Gives back a name that a batch may have. */
  public static String checkName(String name) {
    try {
      return BatchReport.checkName(name);
    } catch (InvalidException wrong) {
      throw new Failure(Exit.USAGE, String.valueOf(wrong.getMessage()), "Nothing was sent.");
    }
  }

  abstract static class OfBatch extends BrakesCommand {
    @Parameters(paramLabel = "NAME", description = "The batch.")
    private String name = "";

    abstract BatchReport call(Brakes log, String batch);

    Exit exitFor(BatchReport report) {
      return Exit.DONE;
    }

    @Override
    final Exit run(Brakes log) {
      BatchReport report = call(log, checkName(name));
      print(report::writeFields, text(report));
      return exitFor(report);
    }
  }

  @Command(
      name = "list",
      description = "Name the batches that are neither approved nor cancelled.",
      footer = "  tallyway batch list")
  static final class ListOpen extends BrakesCommand {
    @Override
    Exit run(Brakes log) {
      List<String> names = log.openBatches();
      print(
          out -> Json.writeList(out, "open", names, JsonGenerator::writeString),
          names.isEmpty() ? "No batch is open." : String.join("\n", names));
      return Exit.DONE;
    }
  }

  @Command(
      name = "show",
      description = "Show a batch's count, totals and progress.",
      footer = "  tallyway batch show week-01")
  static final class Show extends OfBatch {
    @Override
    BatchReport call(Brakes log, String batch) {
      return log.batch(batch);
    }
  }

  @Command(
      name = "approve",
      description = {
        "Have the log pay a batch, if it holds just this count and these totals.",
        "Take them from the payroll, or from `payout FILE --check`. Whoever sent any of the batch cannot approve it."
      },
      footer =
          "  tallyway batch approve week-01 --count 1200 --total EUR=150600.50 --token-file ana.token")
  static final class Approve extends OfBatch {
    @Option(
        names = "--count",
        required = true,
        paramLabel = "N",
        description = "How many decisions it should hold.")
    private long count;

    @Option(
        names = "--total",
        required = true,
        paramLabel = CurrencyAmounts.LABEL,
        description = "Their sum in major units, of all kinds together. Once for each currency.")
    private List<String> totals = new ArrayList<>();

    @Mixin private ReasonOption reason = new ReasonOption();

    @Override
    BatchReport call(Brakes log, String batch) {
      return log.approve(
          batch, new BatchSums(count, CurrencyAmounts.read("--total", totals)), reason.text());
    }
  }

  @Command(
      name = "cancel",
      description = "Cancel all of a batch that has not left for a bank, and say how many had.",
      footer = "  tallyway batch cancel week-01")
  static final class Cancel extends OfBatch {
    @Mixin private ReasonOption reason = new ReasonOption();

    @Override
    BatchReport call(Brakes log, String batch) {
      return log.cancel(batch, reason.text());
    }

    @Override
    Exit exitFor(BatchReport report) {
      return report.state() == BatchReport.State.CANCELLED && report.unconfirmed() == 0
          ? Exit.DONE
          : Exit.UNKNOWN;
    }
  }

  private static String text(BatchReport report) {
    List<String> lines = new ArrayList<>();
    lines.add(
        report.name() + " is " + Codes.of(report.state()) + ", with " + report.sums().words());
    Stream.of(PaymentOutcome.values())
        .filter(outcome -> report.count(outcome) > 0)
        .forEach(outcome -> lines.add("  " + report.count(outcome) + " " + outcome.code()));
    if (report.state() == BatchReport.State.CANCELLED) {
      lines.add(
          report.alreadyLeft()
              + " had already left."
              + (report.unconfirmed() > 0
                  ? " Up to " + report.unconfirmed() + " more may have: run this again."
                  : ""));
    } else if (report.overLimit() > 0) {
      lines.add(report.overLimit() + " are over a limit: see `tallyway payout --needs-person`.");
    }
    return String.join("\n", lines);
  }
}
