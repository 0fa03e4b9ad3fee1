package org.tallyway.log.payout;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.tallyway.archive.Archive;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.window.Windows;

/**
 * The payouts that the log can never send as things stand: those whose entries were written off,
 * and those beside a lost hash, which have no proof for a gateway. They go to a person at once.
 */
record Unsendable(PayoutWorld world, Lane lane, Notes notes) {
  /** Stops those that are so, and gives the others. Call it inside {@link LaneStore#read}. */
  List<Tracked> without(LaneStore store, List<Tracked> payouts) {
    List<Long> slots =
        among(
            store.archive(),
            payouts.stream()
                .filter(each -> each.outcome() == PaymentOutcome.NOT_SENT)
                .map(Tracked::slot)
                .toList());
    if (slots.isEmpty()) {
      return payouts;
    }
    notes.send(lane.number(), slots.stream().map(slot -> new Note(slot, Note.Next.STOP)).toList());
    return payouts.stream().filter(each -> !slots.contains(each.slot())).toList();
  }

  /** The same notes, where each that lists such a payout as unsent says why. It never fails. */
  CompletableFuture<List<Note>> withReason(List<Note> news) {
    List<Long> slots =
        lane.archive().stream()
            .flatMap(
                archive ->
                    news.stream()
                        .filter(Parking::listsAsUnsent)
                        .map(Note::slot)
                        .filter(slot -> archive.writtenOff().hasAnyIn(Windows.windowOf(slot))))
            .toList();
    if (slots.isEmpty()) {
      return completedFuture(news);
    }
    return lane.consult(_ -> slots, (store, _) -> among(store.archive(), slots), world.readers())
        .thenApplyAsync(
            found ->
                news.stream()
                    .map(
                        note ->
                            found.orElse(List.of()).contains(note.slot())
                                ? LostRefs.asLost(note)
                                : note)
                    .toList(),
            world.loop());
  }

  /** While the search goes on, a receipt may yet supply the hash. */
  private static List<Long> among(Archive archive, List<Long> slots) {
    WrittenOff lost = archive.writtenOff();
    return slots.stream()
        .filter(slot -> lost.hasAnyIn(Windows.windowOf(slot)))
        .filter(
            slot ->
                lost.has(slot)
                    || (!lost.isSearching()
                        && NotFetched.unlessGivenUp(() -> archive.leafHash(slot)).isEmpty()))
        .toList();
  }
}
