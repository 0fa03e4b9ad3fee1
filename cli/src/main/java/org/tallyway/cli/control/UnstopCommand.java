package org.tallyway.cli.control;

import java.util.Map;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.client.control.LogControls;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "unstop",
    description = {
      "Lift a stop, so that new payments to its worker or account go out.",
      "What it held back still waits for `payout --resume` or `--cancel`."
    },
    footer = "  tallyway unstop 3f9c01d47be35a68 --reason INC-2041")
public final class UnstopCommand extends ControlCommand {
  @Parameters(paramLabel = "ID", description = "As `tallyway stop --list` shows it.")
  String id = "";

  @Mixin ReasonOption reason = new ReasonOption();

  @Override
  Exit run(LogControls log) {
    log.unstop(id, reason.text());
    report(Map.of("id", id), "That stop is lifted. `tallyway stop --list` shows any others.");
    return Exit.DONE;
  }
}
