package org.tallyway.watch.board;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.BoardUnreachableException;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.Progress;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.client.demand.BoardSubmitter;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.demand.Demand;
import org.tallyway.protocol.demand.Filing;
import org.tallyway.runtime.Loop;

/**
 * Files workers' demands in the turns of the watch's board account. Callers take turns here too,
 * and only a few demands wait at the board at once, so a crowd can neither starve one worker nor
 * hold up the audit's own demands. It runs on one loop.
 */
public final class DemandDesk {
  private static final int MAX_AT_BOARD = 16;

  /** With {@link #MAX_AT_BOARD}, this caps the desk at 32 filings a second. */
  private static final Duration SHORTEST_TURN = Duration.ofMillis(500);

  private static final int MAX_REMEMBERED = 1 << 16;
  private static final int MAX_FOLLOWED_PER_REQUEST = 100;

  private final BoardApi board;
  private final StatusFeed feed;
  private final Prosecutor prosecutor;
  private final Loop loop;
  private final BoardSubmitter<Filing> errands;
  private final Callers waiting = new Callers();

  /** Demands that have had their turn, oldest first. Asking after one takes no new turn. */
  private final SequencedSet<Hash> sent = new LinkedHashSet<>();

  private int atBoard;

  public DemandDesk(BoardApi board, StatusFeed feed, Prosecutor prosecutor, Loop loop) {
    this.board = board;
    this.feed = feed;
    this.prosecutor = prosecutor;
    this.loop = loop;
    errands = BoardSubmitter.demands(board, loop);
  }

  /**
   * Queues what is new, and tells how each demand stands. The caller bounds the calls in hand.
   * Fails if the board is out of reach.
   */
  public CompletableFuture<Certified<List<Progress>>> submit(String caller, List<Demand> demands) {
    if (feed.latest().isEmpty()) {
      return failedFuture(new BoardUnreachableException("none has been heard from"));
    }
    List<Progress> results = new ArrayList<>();
    List<Integer> followed = new ArrayList<>();
    for (Demand demand : demands) {
      Progress here = admit(caller, demand);
      if (sent.contains(demand.id()) && followed.size() < MAX_FOLLOWED_PER_REQUEST) {
        followed.add(results.size());
      }
      results.add(here);
    }
    if (followed.isEmpty()) {
      return completedFuture(new Certified<>(feed.latest().orElseThrow().certificate(), results));
    }
    return board
        .demand(followed.stream().map(demands::get).map(prosecutor::sign).toList())
        .thenApply(
            reply -> {
              for (int i = 0; i < followed.size(); i++) {
                results.set(followed.get(i), reply.value().get(i));
              }
              return new Certified<>(reply.certificate(), results);
            });
  }

  /** What the desk can say by itself. */
  private Progress admit(String caller, Demand demand) {
    if (demand instanceof Demand.Range) {
      return new Progress.Refused("a watch files only inclusion and entry demands for others");
    }
    if (demand.namedSeal().isPresent()) {
      return new Progress.Refused("a watch names a seal only in its own demands");
    }
    if (waiting.holds(caller, demand)) {
      return new Progress.Queued();
    }
    if (sent.contains(demand.id()) || !waiting.add(caller, demand)) {
      return new Progress.Overloaded();
    }
    giveTurns();
    return new Progress.Queued();
  }

  private void giveTurns() {
    while (atBoard < MAX_AT_BOARD) {
      Optional<Demand> next = waiting.next();
      if (next.isEmpty()) {
        return;
      }
      file(next.get());
    }
  }

  /** Keeps at it until the demand is filed. From there on, the audit reports it if it falls due. */
  private void file(Demand demand) {
    atBoard++;
    sent.add(demand.id());
    if (sent.size() > MAX_REMEMBERED) {
      sent.removeFirst();
    }
    var filed = new CompletableFuture<Void>();
    var errand =
        errands.settle(
            () -> prosecutor.sign(demand),
            news -> {
              if (!news.value().isPending() || news.value() instanceof Progress.Open) {
                filed.complete(null);
              }
            });
    var _ = filed.thenRunAsync(() -> errand.cancel(false), loop);
    loop.schedule(SHORTEST_TURN, () -> filed.thenRun(this::endTurn));
  }

  private void endTurn() {
    atBoard--;
    loop.execute(this::giveTurns);
  }
}
