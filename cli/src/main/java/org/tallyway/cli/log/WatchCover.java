package org.tallyway.cli.log;

import java.util.Optional;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.log.LogState.LaneState;
import org.tallyway.client.watch.HttpWatch;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/** Whether a watch can answer every demand that a paused lane could be given. */
record WatchCover(BoardApi board, Status status) {
  /** It may wait for the board. A report that cannot be read covers nothing. */
  boolean isWhole(LaneState lane, JsonValue report) {
    try {
      long sealed = status.lane(lane.lane()).sealedWindows();
      long countsFrom = Math.min(HttpWatch.countsFromIn(report), sealed);
      if (report.count("lane") != lane.lane()
          || !report.bool("hears_board")
          || HttpWatch.countsDifferIn(report)
          || !holdsAllOf(sealed, report)) {
        return false;
      }
      Optional<ReachReport> reach = board.reach(lane.lane()).join();
      return followsPledge(report, reach)
          && (countsFrom <= lane.countsFrom().orElse(sealed)
              || reach.filter(its -> countsFrom <= its.firstKept()).isPresent());
    } catch (JsonException unreadable) {
      return false;
    }
  }

  static boolean holdsAllOf(long windows, JsonValue report) {
    return report.number("mirrored_windows") >= windows && !HttpWatch.lacksEntriesIn(report);
  }

  /** A process that does not deliver drops counts that a pledged lane's demands can need. */
  static boolean followsPledge(JsonValue report, Optional<ReachReport> reach) {
    return report.bool("delivers") || reach.filter(ReachReport::pledged).isEmpty();
  }
}
