package org.tallyway.log.dispatch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.tallyway.archive.Archive;
import org.tallyway.archive.loss.WrittenOff;
import org.tallyway.archive.pack.NotFetched;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.Tracked;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.Parking;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.refs.LostRefs;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.window.Windows;

/**
 * The payouts that the log can never send as things stand: those whose entries were written off,
 * those beside a lost hash, which have no proof for a gateway, and those that wait for the audit of
 * a window with a loss, which no watch can pass. They go to a person at once.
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
    stop(slots);
    return payouts.stream().filter(each -> !slots.contains(each.slot())).toList();
  }

  /** Takes a gateway's word that a payout waits for the audit. */
  void awaitsAudit(long slot) {
    if (lane.archive()
        .map(Archive::writtenOff)
        .filter(lost -> lost.hasAnyIn(Windows.windowOf(slot)) && !lost.isSearching())
        .isPresent()) {
      stop(List.of(slot));
    }
  }

  /** One that still counted as awaiting its {@code ref} would go on as soon as that let it. */
  private void stop(List<Long> slots) {
    notes.send(
        lane.number(),
        slots.stream()
            .flatMap(
                slot -> Stream.of(new Note(slot, Note.Next.CARRY), new Note(slot, Note.Next.STOP)))
            .toList());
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
                                    || (slots.contains(note.slot()) && isUnexplained(note))
                                ? LostRefs.asLost(note)
                                : note)
                    .toList(),
            world.loop());
  }

  /** The book keeps no cause for a stop, and calls one that nothing explains a refusal. */
  private static boolean isUnexplained(Note listing) {
    return listing.remarks().equals(Remarks.waiting(WaitReason.REFUSED));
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
