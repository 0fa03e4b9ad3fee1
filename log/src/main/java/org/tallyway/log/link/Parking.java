package org.tallyway.log.link;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.Tracked;
import org.tallyway.protocol.decision.PaymentOutcome;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.runtime.Loop;

/**
 * Has the ledger grant the log nothing more for a payout that it has stopped, and lists one as
 * unsent only once that is so. A frozen process may still hold a request for it, and no wait
 * outlasts that. Used on the loop, and its futures never fail.
 */
public record Parking(Gateways gateways, Loop loop, int lane) {
  public static boolean listsAsUnsent(Note note) {
    return note.remarks().reason().filter(WaitReason::isResumable).isPresent();
  }

  /** Sends the lane news of its payouts, and parks first what that lists. */
  public void report(Notes notes, List<Note> news) {
    if (news.stream().noneMatch(Parking::listsAsUnsent)) {
      notes.send(lane, news);
    } else {
      var _ = parkFirst(news).thenAccept(sound -> notes.send(lane, sound));
    }
  }

  /** The same notes, less each listing whose slot is not known to be both parked and unclaimed. */
  public CompletableFuture<List<Note>> parkFirst(List<Note> notes) {
    return set(notes.stream().filter(Parking::listsAsUnsent).map(Note::slot).toList(), true)
        .thenApply(reports -> confirmed(notes, reports.iterator()));
  }

  /**
   * Parks what these notes have just stopped, and again all that is stopped and not yet listed,
   * since the book does not say whether an earlier try got through.
   */
  public CompletableFuture<?> parkStopped(List<Tracked> had, List<Note> entered) {
    Set<Long> slots = new TreeSet<>();
    had.stream()
        .filter(payout -> payout.stopped() && !payout.needsPerson())
        .filter(payout -> payout.outcome() == PaymentOutcome.NOT_SENT)
        .forEach(payout -> slots.add(payout.slot()));
    for (Note note : entered) {
      if (note.next() == Note.Next.STOP) {
        slots.add(note.slot());
      } else {
        // It has gone out after all, or is listed, and a person may be resuming it by now.
        slots.remove(note.slot());
      }
    }
    return set(List.copyOf(slots), true);
  }

  /** Gives the ledger's word on each once it is parked, or {@code UNKNOWN}. */
  public CompletableFuture<List<PaymentReport>> park(List<Long> slots) {
    return set(slots, true);
  }

  /** Says whether the log's claims for all of these slots are granted again. */
  public CompletableFuture<Boolean> unpark(List<Long> slots) {
    return set(slots, false).thenApply(Parking::allAnswered);
  }

  /**
   * Parks cancelled payouts, and keeps them from leaving in a bank's file. Gives their outcomes
   * afterwards, if that is so for all.
   */
  public CompletableFuture<Optional<List<PaymentReport>>> recall(List<Long> slots) {
    var reports = new CompletableFuture<List<PaymentReport>>();
    gateways.recall(loop, inLane(slots), reports::complete);
    return reports.thenApply(all -> Optional.of(all).filter(Parking::allAnswered));
  }

  private List<SlotId> inLane(List<Long> slots) {
    return slots.stream().map(slot -> new SlotId(lane, slot)).toList();
  }

  /** The same notes, less those that let a payout go on if its slot may still be parked. */
  public CompletableFuture<List<Note>> unparkFirst(List<Note> notes) {
    Predicate<Note> goesOn = note -> note.next() == Note.Next.GO_ON;
    return unpark(notes.stream().filter(goesOn).map(Note::slot).toList())
        .thenApply(free -> free ? notes : notes.stream().filter(goesOn.negate()).toList());
  }

  private static boolean allAnswered(List<PaymentReport> reports) {
    return reports.stream().noneMatch(its -> its.outcome() == PaymentOutcome.UNKNOWN);
  }

  private static List<Note> confirmed(List<Note> notes, Iterator<PaymentReport> ofListings) {
    List<Note> kept = new ArrayList<>();
    for (Note note : notes) {
      if (!listsAsUnsent(note) || ofListings.next().outcome() == PaymentOutcome.NOT_SENT) {
        kept.add(note);
      } else if (note.next() != Note.Next.NO_CHANGE) {
        kept.add(new Note(note.slot(), note.outcome(), note.next()));
      }
    }
    return kept;
  }

  private CompletableFuture<List<PaymentReport>> set(List<Long> slots, boolean parked) {
    var reports = new CompletableFuture<List<PaymentReport>>();
    gateways.park(loop, inLane(slots), parked, reports::complete);
    return reports;
  }
}
