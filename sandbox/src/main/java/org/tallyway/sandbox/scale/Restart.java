package org.tallyway.sandbox.scale;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.tallyway.client.archive.HttpArchive;
import org.tallyway.protocol.archive.LeavesRequest;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.window.Windows;
import org.tallyway.runtime.config.ConfigException;
import org.tallyway.runtime.store.FileTrees;
import org.tallyway.sandbox.cluster.LocalNode;
import org.tallyway.sandbox.cluster.Readiness;

/** Kills a log replica or a watch, and times its way back to proving the newest sealed window. */
public final class Restart {
  private static final Duration POLL = Duration.ofMillis(50);

  /**
   * What was measured.
   *
   * @param decisions sealed when the node was started
   */
  public record Report(long decisions, long windows, long readyMs, Map<String, Long> faults)
      implements Findings {}

  private Restart() {}

  /**
   * @param empty whether the node loses its disk, and so must copy everything
   */
  public static Report run(Site site, String name, boolean empty, Duration patience)
      throws IOException, InterruptedException {
    LocalNode local = site.node(name);
    if (!site.archives().contains(local.node().url())) {
      throw new ConfigException(name, "it keeps no archive", "Name a log node or a watch.");
    }
    local.process().ifPresent(ProcessHandle::destroyForcibly);
    while (local.running()) {
      Thread.sleep(POLL);
    }
    if (empty) {
      FileTrees.delete(site.cluster().config(local.node()).dataDir());
    }
    int lane = local.node().group();
    LaneStatus sealed = site.board().status(0, false).join().status().lane(lane);
    var lastSlot = LeavesRequest.of(lane, Windows.firstSlot(sealed.sealedWindows()) - 1);
    var archive = new HttpArchive(site.http(), site.genesis(), _ -> List.of(local.node().url()));
    var clock = new Stopwatch();
    local.start();
    site.cluster().describe();
    boolean back = false;
    while (!back && !clock.isPast(patience)) {
      Thread.sleep(POLL);
      back =
          Readiness.ask(site.http(), List.of(local.node())).getFirst().ready()
              && archive.leaves(lastSlot).join().isPresent();
    }
    var faults = new Counts();
    faults.unless(back, "the node did not come back in time");
    return new Report(sealed.decisions(), sealed.sealedWindows(), clock.millis(), faults.byName());
  }
}
