package org.tallyway.watch.board;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.OpenDemands;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.protocol.board.LaneStatus;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.window.ReservedWindow;
import org.tallyway.runtime.Loop;

/** Reports the deadlines that the board's own state shows to have passed. It runs on one loop. */
public final class Deadlines {
  private static final Duration DEMAND_CHECK_PERIOD = Duration.ofSeconds(1);

  private final BoardApi board;
  private final StatusFeed feed;
  private final Prosecutor prosecutor;
  private final Loop loop;

  /** For each lane, the first window not yet reported. A window stays open after its conviction. */
  private final Map<Integer, Long> unreported = new HashMap<>();

  public Deadlines(BoardApi board, StatusFeed feed, Prosecutor prosecutor, Loop loop) {
    this.board = board;
    this.feed = feed;
    this.prosecutor = prosecutor;
    this.loop = loop;
  }

  public void start() {
    feed.onRise(reading -> checkSeals(reading.status()));
    checkDemandsLater();
  }

  private void checkSeals(Status status) {
    for (LaneStatus lane : status.lanes()) {
      for (ReservedWindow open : lane.open()) {
        if (status.timeMs() > open.deadlineMs()
            && open.window() >= unreported.getOrDefault(open.lane(), 0L)) {
          unreported.put(open.lane(), open.window() + 1);
          var _ = prosecutor.report(new Evidence.MissedSeal(open.lane(), open.window()));
        }
      }
    }
  }

  private void checkDemandsLater() {
    loop.schedule(DEMAND_CHECK_PERIOD, this::checkDemands);
  }

  /** Demands fall due in the order in which they are listed, so the first tells of them all. */
  private void checkDemands() {
    if (feed.latest().filter(reading -> reading.status().openDemands() > 0).isEmpty()) {
      checkDemandsLater();
      return;
    }
    var _ =
        board
            .openDemands(0, 1)
            .thenCompose(
                oldest ->
                    overdue(oldest).isEmpty()
                        ? completedFuture(oldest)
                        : board.openDemands(0, BoardApi.MAX_ITEMS))
            .thenCompose(
                page ->
                    CompletableFuture.allOf(
                        overdue(page).stream()
                            .map(prosecutor::report)
                            .toArray(CompletableFuture[]::new)))
            .whenComplete((_, _) -> checkDemandsLater());
  }

  private static List<Evidence.MissedDemand> overdue(Certified<OpenDemands> page) {
    return page.value().demands().stream()
        .filter(open -> open.isOverdue(page.status().timeMs(), page.status().height()))
        .map(open -> new Evidence.MissedDemand(open.demand().id()))
        .toList();
  }
}
