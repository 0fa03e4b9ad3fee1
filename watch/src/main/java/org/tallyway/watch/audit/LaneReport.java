package org.tallyway.watch.audit;

import java.util.Collection;
import java.util.Optional;
import java.util.OptionalLong;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.window.Vouch;

/**
 * How far the audit of one lane has got.
 *
 * @param mirroredWindows those that are rebuilt, compared and durable, whether or not they passed
 * @param lacksEntries whether it has gone past any that nobody gave it
 * @param countsDiffer whether its newest counts are not the sealed ones, and so answer no demand
 * @param countsFrom the first window under whose seal it can still prove counts
 * @param stoppedAt the window whose wrong root stopped the vouching
 * @param waitingSinceMs the board time at which the first window beyond the vouch was sealed
 */
public record LaneReport(
    long mirroredWindows,
    boolean lacksEntries,
    boolean countsDiffer,
    long countsFrom,
    Optional<Signed<Vouch>> vouch,
    OptionalLong stoppedAt,
    OptionalLong waitingSinceMs) {
  static final LaneReport NONE =
      new LaneReport(
          0, false, false, 0, Optional.empty(), OptionalLong.empty(), OptionalLong.empty());

  /** Of a lane whose process has never been heard from. */
  public static final LaneReport UNHEARD =
      new LaneReport(
          0, false, false, 0, Optional.empty(), OptionalLong.empty(), OptionalLong.of(0));

  /** How many windows their vouches span together. */
  public static long windowsIn(Collection<LaneReport> reports) {
    return reports.stream().mapToLong(LaneReport::auditedWindows).sum();
  }

  /** How many windows the vouch spans. */
  public long auditedWindows() {
    return vouch.map(signed -> signed.message().window() + 1).orElse(0L);
  }

  /** How long the oldest sealed window has waited for its vouch. */
  public long lagMs(Status board) {
    return Math.max(0, board.timeMs() - waitingSinceMs.orElse(board.timeMs()));
  }
}
