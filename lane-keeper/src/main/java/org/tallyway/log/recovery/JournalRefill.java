package org.tallyway.log.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.tallyway.archive.serve.HistoryApi;
import org.tallyway.archive.store.Flaw;
import org.tallyway.log.journal.Journal;
import org.tallyway.log.state.Command;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.crypto.Hash;

/**
 * Refills the journal from a watch's copy, or gives it up if nobody has what it lacks. Used on the
 * replica's loop.
 */
record JournalRefill(Lane lane, OutgoingPieces keys, Helpers helpers) {
  private static final System.Logger LOG = System.getLogger(JournalRefill.class.getName());

  static boolean isNeeded(LaneStore store) {
    return !Flaw.in(store.journal().files()).isEmpty();
  }

  /** Takes one page of pieces, from the first flaw on. */
  CompletableFuture<Mending.Result> from(HistoryApi watch, LaneStore store) {
    Journal journal = store.journal();
    return helpers
        .read(store, journal::firstFlawed)
        .thenCompose(
            found ->
                found
                    .flatMap(place -> place)
                    .map(place -> ask(watch, store, journal, place))
                    .orElse(completedFuture(Mending.Result.UNANSWERED)));
  }

  /**
   * Has the lane begin a new journal, since one with a hole can rebuild nothing, and no watch could
   * copy the bars that follow the hole. A lane with no sound index keeps it, for a backup to mend.
   */
  void giveUp(LaneStore store) {
    if (lane.replica().leading() && !store.isImpaired() && !store.hasDamageAside()) {
      LOG.log(
          System.Logger.Level.ERROR,
          "No replica or watch has a part of the journal of ids, so the lane begins a new one. Take a new backup: an older one can no longer catch up.");
      var _ = lane.replica().submit(new Command.BeginJournal(Hash.ZERO).toBytes());
    }
  }

  private CompletableFuture<Mending.Result> ask(
      HistoryApi watch, LaneStore store, Journal journal, Journal.Place place) {
    return watch
        .pieces(lane.number(), place.name(), JournalPiece.MAX_IN_PAGE)
        .thenCompose(
            page ->
                helpers.read(store, () -> page.map(copies -> take(store, journal, place, copies))))
        .thenApply(result -> result.flatMap(taken -> taken).orElse(Mending.Result.UNANSWERED));
  }

  private Mending.Result take(
      LaneStore store, Journal journal, Journal.Place first, List<JournalPiece> copies) {
    Journal.Place place = first;
    for (JournalPiece copy : copies) {
      Optional<Journal.Piece> piece = keys.open(store.archive(), copy);
      if (piece.isEmpty() && place.equals(first)) {
        // This node may not have heard yet which key signed the window.
        return Mending.Result.UNANSWERED;
      }
      Optional<Journal.Place> next =
          piece.isEmpty() ? Optional.empty() : journal.mend(place, piece.get());
      if (next.isEmpty()) {
        break;
      }
      place = next.get();
    }
    return place.equals(first) ? Mending.Result.LACKED : Mending.Result.MENDED;
  }
}
