package org.tallyway.cli.records;

import java.io.IOException;
import java.time.Instant;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.cli.shell.Subcommand;
import org.tallyway.cli.shell.Target;
import org.tallyway.client.payout.PayoutEvent;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.records.Coverage;
import org.tallyway.client.records.Gaps;
import org.tallyway.client.records.RecordQueries;
import org.tallyway.client.records.Times;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Token;
import org.tallyway.runtime.http.Problem;
import picocli.CommandLine.Mixin;

/** A command that asks the index, through the log. */
abstract class RecordsCommand extends Subcommand {
  static final String FROM_HELP = "The period's start: an RFC 3339 time, or a date in UTC.";
  static final String TO_HELP = "The first moment after the period.";

  @Mixin Target target = new Target();

  abstract void ask(RecordQueries records) throws IOException, InterruptedException;

  @Override
  protected final Exit run() throws IOException, InterruptedException {
    try (var network = new Network(target::trust)) {
      ask(new RecordQueries(network.http(), target.urls(Role.LOG), target.token(Token.LOG)));
      return Exit.DONE;
    } catch (Problem problem) {
      throw Failure.of(problem);
    }
  }

  static Instant time(String option, String text) {
    try {
      return Times.parse(option, text);
    } catch (InvalidException malformed) {
      throw new Failure(Exit.USAGE, String.valueOf(malformed.getMessage()), "Correct it.");
    }
  }

  static void requireComplete(Gaps gaps) {
    if (gaps.entryLost()) {
      throw new Failure(
          Exit.UNKNOWN,
          "this may be incomplete, since a decision is lost for good or is of release 0.1.0",
          "Check it against the engine's records.");
    } else if (gaps.keptFrom().isPresent()) {
      throw new Failure(
          Exit.UNKNOWN,
          "this lacks what was logged before " + gaps.keptFrom().get(),
          "Raise keep_months and rebuild the index. It never has what release 0.1.0 logged.");
    }
  }

  static String outcomeInWords(PayoutEvent payout) {
    Remarks remarks = payout.remarks();
    return payout.outcome().code()
        + (remarks.returnedMinor() > 0 ? ", part returned" : "")
        + (remarks.bankCode().isEmpty() ? "" : " (" + remarks.bankCode() + ")")
        + remarks.reason().map(why -> ", needs a person: " + why.code()).orElse("");
  }

  static String inWords(Coverage coverage) {
    return coverage.closed()
        ? "The period is closed, so this will not change."
        : "The period has not ended. This covers it until " + coverage.until() + ".";
  }
}
