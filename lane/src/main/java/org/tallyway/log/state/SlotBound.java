package org.tallyway.log.state;

import java.util.List;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;

/**
 * How far some commands can move a lane's next slot, without applying them. It is exact unless a
 * row of the last window is passed over.
 */
final class SlotBound {
  private SlotBound() {}

  static long after(long nextSlot, List<byte[]> commands) {
    long bound = nextSlot;
    for (byte[] command : commands) {
      bound = after(bound, Decoder.parse(command, Command::decode));
    }
    return bound;
  }

  private static long after(long next, Command command) {
    return switch (command) {
      case Command.WithMarks marked -> after(next, marked.command());
      case Command.IssueTracked tracked -> after(next, tracked.issue());
      case Command.Issue issue ->
          Math.max(next, Windows.firstSlot(issue.usableFrom())) + issue.drafts().size();
      case Command.Steer steer -> Math.max(next, Windows.firstSlot(steer.closeBelow()));
      case Command.Restore restore ->
          next + restore.runs().stream().mapToLong(run -> run.drafts().size()).sum();
      default -> next;
    };
  }
}
