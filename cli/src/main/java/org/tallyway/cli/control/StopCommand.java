package org.tallyway.cli.control;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.client.brakes.Stop;
import org.tallyway.client.control.LogControls;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "stop",
    description = {
      "Hold back every new payment to one worker or account.",
      "Each is logged, and waits for a person. That includes the rows of approved batches."
    },
    footer = {"  tallyway stop --worker w-48211 --reason INC-2041", "  tallyway stop --list"})
public final class StopCommand extends ControlCommand {
  static final class Whom {
    @Option(
        names = "--worker",
        paramLabel = "WORKER",
        description = "Exactly as decisions name it.")
    @Nullable String worker;

    @Option(names = "--account", paramLabel = "ACCOUNT", description = "At every bank.")
    @Nullable String account;

    @Option(names = "--list", description = "Stop nobody: list the stops that stand.")
    boolean list;
  }

  @ArgGroup(multiplicity = "1")
  Whom whom = new Whom();

  @Mixin Expiry expiry = new Expiry();

  @Mixin ReasonOption reason = new ReasonOption();

  @Override
  Exit run(LogControls log) {
    if (whom.list) {
      log.stops().forEach(stop -> print(stop, Stop::write, describe(stop)));
      return Exit.DONE;
    }
    Stop.Subject subject =
        whom.account != null
            ? Stop.Subject.account(whom.account)
            : Stop.Subject.worker(String.valueOf(whom.worker));
    // Someone in a hurry must not be sent back for a reason.
    Stop stop =
        log.stop(subject, expiry.time(), reason.text().isBlank() ? "none given" : reason.text());
    print(stop, Stop::write, "Stopped: " + describe(stop));
    err()
        .printf(
            "What is already on its way to a bank may still leave. To list all that is unsent: tallyway search %s --outcome not_sent%n",
            subject.isAccount() ? "--bank BANK --account ACCOUNT" : "--worker WORKER");
    return Exit.DONE;
  }

  private static String describe(Stop stop) {
    return "%s  %s %s, by %s at %s%s: %s"
        .formatted(
            stop.id(),
            stop.subject().kind(),
            stop.subject().name(),
            stop.caller(),
            Instant.ofEpochMilli(stop.atMs()),
            stop.expiresAtMs().isPresent() ? " until " + Instant.ofEpochMilli(stop.endsAtMs()) : "",
            stop.reason());
  }
}
