package org.tallyway.watch.board;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.client.demand.Overdue;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.evidence.Evidence;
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
    for (Evidence.MissedSeal missed : Overdue.seals(status)) {
      if (missed.window() >= unreported.getOrDefault(missed.lane(), 0L)) {
        unreported.put(missed.lane(), missed.window() + 1);
        var _ = prosecutor.report(missed);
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
                    Overdue.demands(oldest).isEmpty()
                        ? completedFuture(oldest)
                        : board.openDemands(0, BoardApi.MAX_ITEMS))
            .thenCompose(
                page ->
                    CompletableFuture.allOf(
                        Overdue.demands(page).stream()
                            .map(prosecutor::report)
                            .toArray(CompletableFuture[]::new)))
            .whenComplete((_, _) -> checkDemandsLater());
  }
}
