package org.tallyway.cli.control;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.client.brakes.Stop;
import org.tallyway.client.control.LogControls;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.runtime.json.Codes;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "stop",
    description = {
      "Hold back every payment to one worker or account.",
      "Each waits for a person. Any that has left already is named."
    },
    footer = {"  tallyway stop --worker w-48211 --reason INC-2041", "  tallyway stop --list"})
public final class StopCommand extends ControlCommand {
  static final class Whom {
    @Option(names = "--worker", paramLabel = "WORKER", description = "As decisions name it.")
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
    Stop.InForce answer =
        log.stopAndName(
            subject, expiry.time(), reason.text().isBlank() ? "none given" : reason.text());
    print(answer, Stop.InForce::write, "Stopped: " + describe(answer.stop()));
    answer
        .notHeldBack()
        .ifPresentOrElse(
            this::name,
            () ->
                err()
                    .println(
                        "Until the upgrade is finished, what is on its way to a bank may still leave. Find it with `tallyway search`."));
    return Exit.DONE;
  }

  private void name(Stop.NotHeldBack left) {
    if (left.count() > 0) {
      err().printf("Not held back, and so to be cancelled or recalled: %s%n", left.count());
      left.first()
          .forEach(
              each ->
                  err()
                      .printf(
                          "  %s  %s  %s%n",
                          each.reference(),
                          each.outcome() == PaymentOutcome.NOT_SENT
                              ? "not_sent, but its whole receipt may be out"
                              : Codes.of(each.outcome()),
                          each.id()));
    }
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
