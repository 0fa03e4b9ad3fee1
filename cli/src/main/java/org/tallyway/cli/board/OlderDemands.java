package org.tallyway.cli.board;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.OpenDemands;
import org.tallyway.client.board.Report;
import org.tallyway.client.board.wire.BoardCalls;
import org.tallyway.client.demand.Overdue;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.demand.OpenDemand;
import org.tallyway.protocol.genesis.Timing;

/**
 * A demand that is open when a bond is posted moves to that bond as soon as it is sent again. So a
 * new bond waits for the demands that are open when this is first asked. It waits for no later one,
 * or anybody could keep the operator suspended by filing more.
 */
final class OlderDemands implements BondWait.Condition {
  /** A page of open demands has no proof, and of any two nodes one is honest. */
  private static final int NODES_TO_BELIEVE = 2;

  /**
   * A sender repeats a demand every 2 s until it hears the end, and a repeat would file it anew.
   */
  private static final long LINGER_MS = 3_000;

  private static final BoardCalls.Page OLDEST = new BoardCalls.Page(0, 0, BoardApi.MAX_ITEMS);

  private final BoardApi board;
  private final Timing timing;
  private final Reader statuses;
  private OptionalLong lastDeadlineMs = OptionalLong.empty();
  private long clearAtMs;

  /** Gives the board's present status, or ends the command if the board is away. */
  interface Reader {
    Status status() throws InterruptedException;
  }

  OlderDemands(BoardApi board, Timing timing, Reader statuses) {
    this.board = board;
    this.timing = timing;
    this.statuses = statuses;
  }

  @Override
  public Optional<String> obstacle() throws InterruptedException {
    Status status = statuses.status();
    if (lastDeadlineMs.isEmpty()) {
      lastDeadlineMs = OptionalLong.of(status.timeMs() + timing.demandMs());
    }
    if (status.bond() > 0) {
      return Optional.empty();
    }
    if (status.openDemands() > 0 && !twoNodesShowNone()) {
      clearAtMs = status.timeMs() + LINGER_MS;
      board
          .openDemands(0, BoardApi.MAX_ITEMS)
          .thenAccept(this::closeOverdue)
          .exceptionally(_ -> null)
          .join();
    }
    return Optional.of(
            "A demand is open that could take it. That ends once the demand is answered or missed, which takes up to %d s of board time."
                .formatted(timing.demandMs() / 1000))
        .filter(_ -> status.timeMs() < clearAtMs);
  }

  private boolean twoNodesShowNone() {
    List<OpenDemands> pages = board.askAll(BoardCalls.OPEN_DEMANDS, OLDEST).join();
    return pages.stream().filter(this::showsNone).count() >= NODES_TO_BELIEVE;
  }

  /** A demand that names a seal costs only the bond of that seal. */
  private boolean showsNone(OpenDemands page) {
    long last = lastDeadlineMs.orElseThrow();
    List<OpenDemand> older =
        page.demands().stream().filter(open -> open.deadlineMs() <= last).toList();
    return older.size() < OLDEST.max()
        && older.stream().allMatch(open -> open.demand().namedSeal().isPresent());
  }

  /** With no watch running, nobody else would. It costs nothing while no bond stands. */
  private void closeOverdue(Certified<OpenDemands> page) {
    List<Report> missed =
        Overdue.demands(page).stream().map(each -> new Report(each, null)).toList();
    if (!missed.isEmpty() && page.status().bond() == 0) {
      var _ = board.report(missed);
    }
  }
}
