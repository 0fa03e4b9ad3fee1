package org.tallyway.archive.board;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.complaint.ReachReport;
import org.tallyway.protocol.genesis.Timing;
import org.tallyway.runtime.Loop;

/** Follows a lane's reach and complaints, by the word of all the board's nodes. */
public final class ReachFeed {
  private static final int POLLS_PER_DEADLINE = 4;
  private static final long LONGEST_PERIOD_MS = 30_000;

  private final BoardApi board;
  private final Loop loop;
  private final int lane;
  private final Duration period;
  private volatile Optional<ReachReport> latest = Optional.empty();
  private boolean resting;

  public ReachFeed(BoardApi board, Loop loop, int lane, Timing timing) {
    this.board = board;
    this.loop = loop;
    this.lane = lane;
    period = Duration.ofMillis(Math.min(LONGEST_PERIOD_MS, timing.demandMs() / POLLS_PER_DEADLINE));
  }

  /**
   * Asks for as long as the status rises, and tells the listener. The feed must be on the same
   * loop.
   */
  public void follow(StatusFeed feed, BiConsumer<ReachReport, Status> listener) {
    feed.onRise(
        _ -> {
          if (!resting) {
            resting = true;
            var _ =
                board
                    .reach(lane)
                    .thenAccept(report -> loop.execute(() -> take(report, feed, listener)));
          }
        });
  }

  /** Empty until two nodes have answered. Any thread. */
  public Optional<ReachReport> latest() {
    return latest;
  }

  /** The first window whose counts must be kept, if that is known. Any thread. */
  public Optional<Long> firstKept() {
    return latest.map(ReachReport::firstKept);
  }

  private void take(
      Optional<ReachReport> report, StatusFeed feed, BiConsumer<ReachReport, Status> listener) {
    loop.schedule(period, () -> resting = false);
    if (report.isPresent()) {
      latest = report;
      listener.accept(report.get(), feed.latest().orElseThrow().status());
    }
  }
}
