package org.tallyway.cli.log;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.Network;
import org.tallyway.client.board.BoardClient;
import org.tallyway.client.log.LogAdmin;
import org.tallyway.client.log.LogState;
import org.tallyway.client.watch.HttpWatch;
import org.tallyway.protocol.board.Status;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.config.Trust;
import org.tallyway.runtime.json.JsonValue;
import picocli.CommandLine.Command;

@Command(
    name = "pause",
    description = {
      "Seal every window and stop reserving, so that the log can be stopped.",
      "The pause outlasts a restart. Demands still run, so it succeeds only once a watch has every window."
    },
    footer = "  tallyway pause --dir operator")
public final class PauseCommand extends OrderCommand {
  private static final Duration RETRY = Duration.ofMillis(100);

  @Override
  Optional<LogState> give(LogAdmin log, Duration patience) throws InterruptedException {
    return log.pause(patience);
  }

  @Override
  String conclude(LogState state) throws InterruptedException {
    if (!state.sealed()) {
      throw new Failure(
          Exit.UNKNOWN,
          "the log is paused, but the board has not confirmed its last seals",
          "Leave the log running, check the board with `tallyway status`, and pause again.");
    }
    Set<Integer> unwatched = new TreeSet<>();
    state.lanes().forEach(lane -> unwatched.add(lane.lane()));
    if (target.trustIfKnown().isPresent()) {
      dropWatched(unwatched, target.currentTrust());
    }
    if (!unwatched.isEmpty()) {
      throw new Failure(
          Exit.UNKNOWN,
          "the log is paused and sealed, but no watch in the trust file was seen to hold all of lanes "
              + unwatched,
          "Leave the log running, or a demand could cost the bond. Start a watch, and pause again.");
    }
    return "The log is paused, every window is sealed, and a watch can answer demands. `tallyway resume` starts it again.";
  }

  /** A watch is a moment behind the last seal, so it is asked until the time is up. */
  private void dropWatched(Set<Integer> lanes, Trust trust) throws InterruptedException {
    long endsAtNanos = System.nanoTime() + Duration.ofSeconds(timeoutSeconds).toNanos();
    try (var network = new Network(() -> trust)) {
      Status status =
          BoardClient.overHttp(trust, network.loop(), network.http())
              .status(0, false)
              .join()
              .status();
      while (true) {
        List<CompletableFuture<List<Integer>>> asked =
            trust.nodes(Role.WATCH).stream()
                .map(watch -> new HttpWatch(network.http(), watch.url()).audit(0))
                .map(
                    report ->
                        report
                            .thenApply(its -> lanesHeld(its, status))
                            .exceptionally(_ -> List.of()))
                .toList();
        for (CompletableFuture<List<Integer>> held : asked) {
          if (!lanes.isEmpty()) {
            held.join().forEach(lanes::remove);
          }
        }
        if (lanes.isEmpty() || System.nanoTime() - endsAtNanos >= 0) {
          return;
        }
        Thread.sleep(RETRY);
      }
    }
  }

  private static List<Integer> lanesHeld(JsonValue report, Status status) {
    return report.get("lanes").list().stream()
        .filter(
            lane ->
                lane.number("mirrored_windows") >= status.lane(lane.count("lane")).sealedWindows())
        .map(lane -> lane.count("lane"))
        .toList();
  }
}
