package org.tallyway.watch.node;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.client.watch.HttpWatch;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.http.HttpClient;
import org.tallyway.runtime.json.JsonValue;
import org.tallyway.watch.Watch;
import org.tallyway.watch.audit.LaneReport;

/**
 * Follows the audits of this watch's other processes, so that any one of them can report on every
 * lane. Used on the client's loop, which must be the watch's.
 */
public final class Teammates {
  private static final Duration PAUSE = Duration.ofMillis(250);

  private final Watch watch;
  private final HttpClient http;
  private final Supplier<List<Node>> others;
  private final Map<String, Map<Integer, LaneReport>> heard = new TreeMap<>();
  private final List<Runnable> listeners = new ArrayList<>();

  /**
   * @param others the other processes, as they are listed now
   */
  public Teammates(Watch watch, HttpClient http, Supplier<List<Node>> others) {
    this.watch = watch;
    this.http = http;
    this.others = others;
  }

  /** Starts following any process that is not followed yet. */
  void review() {
    for (Node other : others.get()) {
      if (heard.putIfAbsent(other.name(), Map.of()) == null) {
        ask(other.name());
      }
    }
  }

  void onReport(Runnable listener) {
    listeners.add(listener);
  }

  int count() {
    return others.get().size();
  }

  /** There are two while a lane changes hands. */
  Stream<LaneReport> reportsOn(int lane) {
    return heard.values().stream().flatMap(lanes -> Stream.ofNullable(lanes.get(lane)));
  }

  private void ask(String name) {
    Optional<Node> other = others.get().stream().filter(its -> its.name().equals(name)).findAny();
    if (other.isEmpty()) {
      heard.remove(name);
      return;
    }
    var _ =
        HttpWatch.ofOwnLanes(http, other.get().url())
            .audit(LaneReport.windowsIn(lastFrom(name).values()))
            .thenApply(this::read)
            .whenCompleteAsync((reports, _) -> take(name, reports), http.loop());
  }

  private void take(String name, @Nullable Map<Integer, LaneReport> reports) {
    Map<Integer, LaneReport> before = lastFrom(name);
    heard.put(name, reports == null ? waitingFromNow(before) : reports);
    if (LaneReport.windowsIn(lastFrom(name).values()) == LaneReport.windowsIn(before.values())) {
      http.loop().schedule(PAUSE, () -> ask(name));
    } else {
      listeners.forEach(Runnable::run);
      ask(name);
    }
  }

  private Map<Integer, LaneReport> lastFrom(String name) {
    return heard.getOrDefault(name, Map.of());
  }

  /** A silent process's vouches stay true, and its lanes fall behind. */
  private Map<Integer, LaneReport> waitingFromNow(Map<Integer, LaneReport> last) {
    var reports = new HashMap<>(last);
    reports.replaceAll(
        (_, its) ->
            its.waitingSinceMs().isPresent()
                ? its
                : new LaneReport(
                    its.mirroredWindows(),
                    its.lacksEntries(),
                    its.countsDiffer(),
                    its.countsFrom(),
                    its.vouch(),
                    its.stoppedAt(),
                    ago(0)));
    return reports;
  }

  private Map<Integer, LaneReport> read(JsonValue audit) {
    var reports = new HashMap<Integer, LaneReport>();
    for (JsonValue lane : audit.get("lanes").list()) {
      long lagMs = lane.has("lag_ms") ? lane.number("lag_ms") : 0;
      reports.put(
          Math.toIntExact(lane.number("lane")),
          new LaneReport(
              lane.number("mirrored_windows"),
              HttpWatch.lacksEntriesIn(lane),
              HttpWatch.countsDifferIn(lane),
              HttpWatch.countsFromIn(lane),
              HttpWatch.vouchIn(lane),
              lane.has("stopped_at_window")
                  ? OptionalLong.of(lane.number("stopped_at_window"))
                  : OptionalLong.empty(),
              lagMs > 0 ? ago(lagMs) : OptionalLong.empty()));
    }
    return reports;
  }

  private OptionalLong ago(long ms) {
    return watch.boardStatus().stream().mapToLong(status -> status.timeMs() - ms).findAny();
  }
}
