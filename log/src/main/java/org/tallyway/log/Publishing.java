package org.tallyway.log;

import java.lang.System.Logger.Level;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.tallyway.archive.Answerer;
import org.tallyway.archive.Archive;
import org.tallyway.archive.board.AnswerTurns;
import org.tallyway.archive.board.Courier;
import org.tallyway.archive.board.DemandResponder;
import org.tallyway.archive.board.ReachFeed;
import org.tallyway.archive.board.RecordFollower;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.board.Certificate;
import org.tallyway.protocol.demand.Answer;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.window.WindowRecord;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.runtime.store.DamagedException;

/** Keeps this replica able to prove what the board has sealed, and meets demands and complaints. */
final class Publishing {
  private static final System.Logger LOG = System.getLogger(Publishing.class.getName());

  private final LogCore.World world;
  private final Lane lane;
  private final StatusFeed feed;

  private Publishing(LogCore.World world, Lane lane, StatusFeed feed) {
    this.world = world;
    this.lane = lane;
    this.feed = feed;
  }

  /** It goes on until the feed is closed. */
  static void start(LogCore.World world, Lane lane, StatusFeed feed, ReachFeed reach) {
    var publishing = new Publishing(world, lane, feed);
    LogCore.Threads threads = world.threads();
    new RecordFollower(
        world.board(),
        feed,
        threads.board(),
        threads.publisher(),
        lane.number(),
        () -> publishing.mirrored().map(Archive::mirroredWindows),
        publishing::mirror);
    new DemandResponder(
        world.board(), feed, threads.board(), threads.publisher(), publishing::answer);
    var courier =
        new Courier(
            world.operator().genesis(),
            world.board(),
            threads.board(),
            threads.readers(),
            use -> publishing.withArchive(lane.archive(), use));
    reach.follow(
        feed, (report, status) -> courier.review(report, status, publishing.replicasAhead()));
  }

  /** Lost entries are checked against these records as they are refilled. */
  private Optional<Archive> mirrored() {
    return lane.storeToMend().map(LaneStore::archive);
  }

  private void mirror(Certificate certificate, String checkpoint, List<WindowRecord> records) {
    try {
      withArchive(
          mirrored(),
          archive -> {
            archive.mirror(certificate, checkpoint, records);
            return Optional.empty();
          });
    } catch (InvalidException contradiction) {
      LOG.log(Level.ERROR, "The board's records do not fit those held", contradiction);
    }
  }

  private Optional<Answer> answer(OpenDemand open) {
    return open.demand().lane() == lane.number() && hasComeToThisNode(open)
        ? withArchive(lane.archive(), archive -> new Answerer(archive).answer(open))
        : Optional.empty();
  }

  /** Followers go first, by name, and the leader last, so that a flood does not slow receipts. */
  private long replicasAhead() {
    String leader = lane.replica().leader().orElse("");
    List<String> nodes = world.nodesOfLane().apply(lane.number());
    return leader.equals(world.name())
        ? nodes.size() - 1
        : nodes.stream()
            .filter(node -> node.compareTo(world.name()) < 0 && !node.equals(leader))
            .count();
  }

  private boolean hasComeToThisNode(OpenDemand open) {
    long ahead = replicasAhead();
    long demandMs = world.operator().genesis().timing().demandMs();
    return ahead == 0
        || feed.latest()
            .map(StatusFeed.Reading::status)
            .filter(status -> new AnswerTurns(demandMs, status).hasComeToReplica(open, ahead))
            .isPresent();
  }

  private <T> Optional<T> withArchive(
      Optional<Archive> archive, Function<Archive, Optional<T>> use) {
    try {
      return archive.flatMap(use);
    } catch (DamagedException damage) {
      lane.reportFlaw(String.valueOf(damage.getMessage()));
      return Optional.empty();
    }
  }
}
