package org.tallyway.cli.log;

import java.util.Optional;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.log.LogState.LaneState;
import org.tallyway.client.watch.HttpWatch;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/** Whether a watch can answer every demand that a paused lane could be given. */
record WatchCover(BoardApi board, Status status, Timing timing) {
  /** It may wait for the board. A report that cannot be read covers nothing. */
  boolean isWhole(LaneState lane, JsonValue report) {
    try {
      long sealed = status.lane(lane.lane()).sealedWindows();
      long countsFrom = Math.min(HttpWatch.countsFromIn(report), sealed);
      if (report.count("lane") != lane.lane()
          || !hearsBoard(report)
          || HttpWatch.countsDifferIn(report)
          || !holdsAllOf(sealed, report)) {
        return false;
      }
      Optional<ReachReport> reach = board.reach(lane.lane()).join();
      return followsPledge(report, reach)
          && (countsFrom <= lane.countsFrom().orElse(sealed)
              || reach
                  .map(its -> countsFrom <= its.firstKept())
                  .orElseGet(() -> isTooOldToName(lane.lane(), countsFrom - 1)));
    } catch (JsonException unreadable) {
      return false;
    }
  }

  /** A watch of an older release does not say. */
  static boolean hearsBoard(JsonValue report) {
    return !report.has("hears_board") || report.bool("hears_board");
  }

  static boolean holdsAllOf(long windows, JsonValue report) {
    return report.number("mirrored_windows") >= windows && !HttpWatch.lacksEntriesIn(report);
  }

  /**
   * An older watch drops counts that a demand can still need, once the lane has pledged to deliver.
   */
  static boolean followsPledge(JsonValue report, Optional<ReachReport> reach) {
    return (report.has("delivers") && report.bool("delivers"))
        || reach.filter(ReachReport::pledged).isEmpty();
  }

  /** For a board of an older release, which does not tell. */
  private boolean isTooOldToName(int lane, long window) {
    return board
        .windows(lane, window, 1)
        .thenApply(
            page ->
                status.timeMs() - page.value().getFirst().item().sealedAtMs()
                    > timing.countsReachMs())
        .exceptionally(_ -> false)
        .join();
  }
}
