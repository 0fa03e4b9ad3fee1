package org.tallyway.cli.log;

import java.time.Duration;
import java.util.Optional;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.log.LogAdmin;
import org.tallyway.client.log.LogState;
import picocli.CommandLine.Command;

@Command(
    name = "pause",
    description = {
      "Seal every window and stop reserving, so that the log can be stopped.",
      "The pause outlasts a restart. A paused log still has to answer demands."
    },
    footer = "  tallyway pause --dir operator")
public final class PauseCommand extends OrderCommand {
  @Override
  Optional<LogState> give(LogAdmin log, Duration patience) throws InterruptedException {
    return log.pause(patience);
  }

  @Override
  String conclude(LogState state) {
    if (!state.sealed()) {
      throw new Failure(
          Exit.UNKNOWN,
          "the log is paused, but the board has not confirmed its last seals",
          "Leave the log running, check the board with `tallyway status`, and pause again.");
    }
    return "The log is paused and every window is sealed. `tallyway resume` starts it again.";
  }
}
