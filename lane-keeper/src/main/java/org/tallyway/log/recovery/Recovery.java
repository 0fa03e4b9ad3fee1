package org.tallyway.log.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.client.board.BoardApi;
import org.tallyway.client.board.StatusFeed;
import org.tallyway.log.journal.Journal;
import org.tallyway.log.state.Lane;
import org.tallyway.log.state.LaneMachine;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.window.Tenure;

/** Runs all of a replica's recovery, and offers its journal to the watches. */
public final class Recovery {
  private final Lane lane;
  private final BoardSight board;
  private final OutgoingPieces outgoing;
  private final CopyWait bars;
  private final CopyWait allPieces;
  private final CatchUp catchUp;
  private final WriteOffs writeOffs;
  private final Helpers helpers;

  public Recovery(
      Lane lane, Operator operator, BoardApi boardApi, StatusFeed feed, Helpers helpers) {
    this.lane = lane;
    board = new BoardSight(lane, boardApi, feed, helpers.loop());
    this.helpers = helpers;
    outgoing = new OutgoingPieces(lane, operator, board);
    bars = new CopyWait(lane, outgoing, helpers, Journal::urgentPieces);
    allPieces = new CopyWait(lane, outgoing, helpers, Journal::pieces);
    catchUp = new CatchUp(lane, outgoing, board, helpers);
    writeOffs = new WriteOffs(lane, helpers);
  }

  public void start() {
    new Mending(lane, new JournalRefill(lane, outgoing, helpers), helpers).start();
    new JournalScrub(lane, helpers).start();
    new JournalTrim(lane, helpers).start();
    board.start();
    catchUp.start();
    writeOffs.start();
  }

  public WriteOffs writeOffs() {
    return writeOffs;
  }

  /** See {@link HistoryRoutes.Pieces}. */
  public Optional<List<JournalPiece>> pieces(int number, JournalPiece.Name first, int limit) {
    return number == lane.number() ? outgoing.from(first, limit) : Optional.empty();
  }

  /**
   * Completes with whether a watch has a copy of every bar so far. Below the board's fourth level
   * no lane could catch up from one, so none is awaited. On the loop.
   */
  public CompletableFuture<Boolean> whenBarsAreCopied() {
    return whenCopied(bars);
  }

  /** The same for every piece that has ended, which is all that a backup needs to catch up. */
  public CompletableFuture<Boolean> whenAllIsCopied() {
    return whenCopied(allPieces);
  }

  private CompletableFuture<Boolean> whenCopied(CopyWait copyWait) {
    CompletableFuture<?> heard =
        board.tenure().isPresent() ? completedFuture(null) : board.refresh();
    return heard.thenCompose(
        _ -> board.tenure().isPresent() ? copyWait.whenCopied() : completedFuture(true));
  }

  /** Whether the board has said which tenure of the lane is its newest. */
  public boolean hasHeardTenure() {
    return board.tenure().isPresent();
  }

  /** The number of that tenure, or 0. */
  public long recordedTenure() {
    return board.tenure().map(Tenure::number).orElse(0L);
  }

  /**
   * Whether the board shows a seal or a tenure that the lane has yet to catch up with. On the loop.
   */
  public boolean isBehind(LaneMachine machine) {
    return catchUp.isDue(machine);
  }

  /** Whether the board has that tenure already, or the lane has no watch to catch up from. */
  public boolean needsNoCopy(Tenure tenure) {
    return board.tenure().equals(Optional.of(tenure)) || helpers.watches().get().isEmpty();
  }

  /** What a person should know of a lane that is behind the board. On the loop. */
  public Optional<String> standing() {
    return catchUp.standing();
  }
}
