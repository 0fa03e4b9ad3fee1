package org.tallyway.cli.log;

import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.log.LogAdmin;
import org.tallyway.client.log.LogState;
import org.tallyway.client.log.LogState.LaneState;
import org.tallyway.client.log.SlotRun;
import org.tallyway.client.watch.WatchCover;
import org.tallyway.runtime.config.Node;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.http.HttpClient;
import picocli.CommandLine.Command;

@Command(
    name = "pause",
    description = {
      "Seal every window and stop reserving, so that the log can be stopped.",
      "It stops no payment: what is logged still goes to the banks. To stop the money, use `tallyway freeze`.",
      "The pause outlasts a restart. Demands still run, so it succeeds only once a watch can answer them."
    },
    footer = "  tallyway pause --dir operator")
public final class PauseCommand extends OrderCommand {
  private static final Duration RETRY = Duration.ofMillis(100);

  /** A watch is a moment behind the last seal, so it is asked until this time. */
  private long watchesDueAtNanos;

  /** By lane, the last window with entries that a watch lacks and that are written off. */
  private final Map<Integer, Long> lastLosses = new TreeMap<>();

  @Override
  Optional<LogState> give(LogAdmin log, Duration patience) throws InterruptedException {
    Optional<LogState> paused = log.pause(patience);
    watchesDueAtNanos = System.nanoTime() + patience.toNanos();
    return paused.filter(LogState::sealed).isPresent() && target.trustIfKnown().isPresent()
        ? log.awaitCopies(patience).or(() -> paused)
        : paused;
  }

  @Override
  String conclude(LogState state) throws InterruptedException {
    if (!state.sealed()) {
      throw new Failure(
          Exit.UNKNOWN,
          "the log is paused, but the board has not confirmed its last seals",
          "Leave the log running, check the board with `tallyway status`, and pause again.");
    }
    var unwatched = new TreeMap<Integer, LaneState>();
    state.lanes().forEach(lane -> unwatched.put(lane.lane(), lane));
    if (target.trustIfKnown().isPresent()) {
      dropWatched(unwatched, target.currentTrust());
    }
    if (!unwatched.isEmpty()) {
      throw new Failure(
          Exit.UNKNOWN,
          "the log is paused and sealed, but no watch in the trust file was seen to reach the board and to hold all the entries and past counts of lanes "
              + unwatched.keySet(),
          "Leave the log running, or a demand could cost the bond. Start a watch of this release, and pause again. One that was upgraded after the log lacks past counts for 24 demand deadlines. One that lacks entries which are not written off must copy its lane afresh, as must one that went without a leaf, once `tallyway write-off` has its receipt. If the newest seal has false counts, the lane must first seal true ones.");
    }
    if (!state.copied()) {
      throw new Failure(
          Exit.UNKNOWN,
          "the log is paused and sealed, but no watch was seen to have each lane's whole journal",
          "Leave the log running, or its backups cannot catch up. Check that the log and a watch reach each other, and pause again.");
    }
    return "The log is paused, every window is sealed, and a watch can answer demands. `tallyway resume` starts it again. A pause stops no payment that is logged: `tallyway freeze` does."
        + lastLosses.entrySet().stream()
            .map(
                lane ->
                    " Lane %d has written off entries of window %d, so only a backup from after that window can catch up."
                        .formatted(lane.getKey(), lane.getValue()))
            .collect(Collectors.joining());
  }

  private void dropWatched(Map<Integer, LaneState> lanes, Trust trust) throws InterruptedException {

    try (var network = new Network(() -> trust)) {
      BoardApi board = BoardClient.overHttp(trust, network.loop(), network.http());
      var cover = new WatchCover(board, board.status(0, false).join().status());
      List<WatchCover.Need> left =
          lanes.values().stream().map(lane -> needOf(lane, trust, network.http())).toList();
      while (true) {
        left = cover.uncovered(left, trust, network.http());
        lanes.keySet().retainAll(left.stream().map(WatchCover.Need::lane).toList());
        if (lanes.isEmpty() || System.nanoTime() - watchesDueAtNanos >= 0) {
          return;
        }
        Thread.sleep(RETRY);
      }
    }
  }

  private WatchCover.Need needOf(LaneState lane, Trust trust, HttpClient http) {
    List<URI> replicas = trust.group(Role.LOG, lane.lane()).stream().map(Node::url).toList();
    return new WatchCover.Need(
        lane.lane(),
        lane.countsFrom(),
        () -> {
          List<SlotRun> runs = LogAdmin.writtenOff(http, replicas);
          runs.forEach(run -> lastLosses.merge(lane.lane(), run.window(), Math::max));
          return runs;
        });
  }
}
