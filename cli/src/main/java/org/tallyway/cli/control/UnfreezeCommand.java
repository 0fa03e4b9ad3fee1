package org.tallyway.cli.control;

import java.util.Map;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.ReasonOption;
import org.tallyway.client.control.LogControls;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "unfreeze",
    description = {
      "Lift a freeze, so that the payouts that waited go out.",
      "Cancel first what must not be paid."
    },
    footer = "  tallyway unfreeze 3f9c01d47be35a68 --reason INC-2041")
public final class UnfreezeCommand extends ControlCommand {
  @Parameters(paramLabel = "ID", description = "As `tallyway freeze --list` shows it.")
  String id = "";

  @Mixin ReasonOption reason = new ReasonOption();

  @Override
  Exit run(LogControls log) {
    log.unfreeze(id, reason.text());
    report(Map.of("id", id), "That freeze is lifted. `tallyway freeze --list` shows any others.");
    return Exit.DONE;
  }
}
