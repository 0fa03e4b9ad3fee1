package org.tallyway.client.watch;

import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.tallyway.client.archive.HttpArchive;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.log.SlotRun;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.genesis.Signed;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * Whether a watch can answer every demand that a lane at rest could answer itself. Its calls wait
 * for the board and the watches.
 */
public record WatchCover(BoardApi board, Status status) {
  /**
   * @param countsFrom the first seal under which the lane has counts, if it says
   * @param writtenOff the entries that the lane has given up; asked only if a watch lacks some
   */
  public record Need(int lane, OptionalLong countsFrom, Supplier<List<SlotRun>> writtenOff) {}

  /** Asks each watch in the trust file once, and gives the lanes that none covers. */
  public List<Need> uncovered(List<Need> lanes, Trust trust, HttpClient http) {
    Map<URI, CompletableFuture<List<JsonValue>>> reports = new LinkedHashMap<>();
    for (Node watch : trust.nodes(Role.WATCH)) {
      reports.put(
          watch.url(),
          HttpWatch.ofOwnLanes(http, watch.url())
              .audit(0)
              .thenApply(its -> its.get("lanes").list())
              .exceptionally(_ -> List.of()));
    }
    List<Need> left = new ArrayList<>(lanes);
    reports.forEach(
        (url, held) -> {
          var entries = new HeldEntries(new HttpArchive(http, trust.charter(), _ -> List.of(url)));
          left.removeIf(
              lane ->
                  held.join().stream()
                      .anyMatch(its -> isWhole(lane, its, () -> servesAll(lane, its, entries))));
        });
    return left;
  }

  /** A report that cannot be read covers nothing. */
  boolean isWhole(Need lane, JsonValue report, BooleanSupplier servesAll) {
    try {
      long sealed = status.lane(lane.lane()).sealedWindows();
      long countsFrom = Math.min(HttpWatch.countsFromIn(report), sealed);
      if (report.count("lane") != lane.lane()
          || !report.bool("hears_board")
          || HttpWatch.countsDifferIn(report)
          || !holdsAllOf(sealed, report, servesAll)) {
        return false;
      }
      Optional<ReachReport> reach = board.reach(lane.lane()).join();
      return followsPledge(report, reach)
          && (countsFrom <= lane.countsFrom().orElse(sealed)
              || reach.filter(its -> countsFrom <= its.firstKept()).isPresent());
    } catch (JsonException | InvalidException unreadable) {
      return false;
    }
  }

  static boolean holdsAllOf(long windows, JsonValue report, BooleanSupplier servesAll) {
    return report.number("mirrored_windows") >= windows
        && (!HttpWatch.lacksEntriesIn(report)
            || (HttpWatch.hasItsObjectsIn(report) && servesAll.getAsBoolean()));
  }

  /** A process that does not deliver drops counts that a pledged lane's demands can need. */
  static boolean followsPledge(JsonValue report, Optional<ReachReport> reach) {
    return report.bool("delivers") || reach.filter(ReachReport::pledged).isEmpty();
  }

  /** A watch excludes each window in which it has gone without an entry. */
  private boolean servesAll(Need lane, JsonValue report, HeldEntries entries) {
    long sealed = status.lane(lane.lane()).sealedWindows();
    return HttpWatch.vouchIn(report)
        .map(Signed::message)
        .filter(vouch -> vouch.window() >= sealed - 1)
        .filter(vouch -> entries.areAllBut(lane.writtenOff().get(), lane.lane(), vouch.excluded()))
        .isPresent();
  }
}
