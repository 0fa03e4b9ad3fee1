package org.tallyway.cli.log;

import java.time.Duration;
import java.util.Optional;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.client.log.LogAdmin;
import org.tallyway.client.log.LogState;
import picocli.CommandLine.Command;

@Command(
    name = "resume",
    description = "End a pause, and wait until the log issues receipts again.",
    footer = "  tallyway resume --dir operator")
public final class ResumeCommand extends OrderCommand {
  @Override
  Optional<LogState> give(LogAdmin log, Duration patience) throws InterruptedException {
    return log.resume(patience);
  }

  @Override
  String conclude(LogState state) {
    for (LogState.LaneState lane : state.lanes()) {
      if (!lane.obstacle().isEmpty()) {
        throw new Failure(
            Exit.REFUSED,
            "the pause is over, but lane " + lane.lane() + " issues nothing",
            lane.obstacle() + " It goes on by itself once that is put right.");
      }
    }
    return "The log is issuing receipts.";
  }
}
