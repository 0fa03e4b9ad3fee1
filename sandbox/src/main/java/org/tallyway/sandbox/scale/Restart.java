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
import org.tallyway.runtime.config.Node;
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
  public static Report run(Site site, List<String> names, boolean empty, Duration patience)
      throws IOException, InterruptedException {
    List<LocalNode> nodes = names.stream().distinct().map(site::node).toList();
    for (LocalNode local : nodes) {
      if (!site.archives().contains(local.node().url())) {
        throw new ConfigException(
            local.node().name(), "it keeps no archive", "Name a log node or a watch.");
      }
    }
    if (empty && nodes.size() > 1) {
      throw new ConfigException("--empty", "it could delete every copy", "Name one node.");
    }
    nodes.forEach(local -> local.process().ifPresent(ProcessHandle::destroyForcibly));
    while (nodes.stream().anyMatch(LocalNode::running)) {
      Thread.sleep(POLL);
    }
    if (empty) {
      FileTrees.delete(site.cluster().config(nodes.getFirst().node()).dataDir());
    }
    int lane = nodes.getFirst().node().group();
    LaneStatus sealed = site.board().status(0, false).join().status().lane(lane);
    // Several nodes may be a whole lane, which is back only once it seals again.
    long windows = sealed.sealedWindows() + (nodes.size() > 1 ? 1 : 0);
    var lastSlot = LeavesRequest.of(lane, Windows.firstSlot(windows) - 1);

    var clock = new Stopwatch();
    for (LocalNode local : nodes) {
      local.start();
    }
    site.cluster().describe();
    boolean back = false;
    while (!back && !clock.isPast(patience)) {
      Thread.sleep(POLL);
      back = nodes.stream().allMatch(local -> proves(site, local.node(), lastSlot));
    }

    var faults = new Counts();
    faults.unless(back, "the node did not come back in time");
    return new Report(sealed.decisions(), sealed.sealedWindows(), clock.millis(), faults.byName());
  }

  private static boolean proves(Site site, Node node, LeavesRequest leaves) {
    return Readiness.ask(site.http(), List.of(node)).getFirst().ready()
        && new HttpArchive(site.http(), site.genesis(), _ -> List.of(node.url()))
            .leaves(leaves)
            .join()
            .isPresent();
  }
}
