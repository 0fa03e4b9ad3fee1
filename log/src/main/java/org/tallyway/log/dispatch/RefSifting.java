package org.tallyway.log.dispatch;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.Stage;
import org.tallyway.log.link.CancelRequest;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.ref.RefRule;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.log.refs.Cancelling;
import org.tallyway.log.refs.LostRefs;
import org.tallyway.log.refs.RefLookUp;
import org.tallyway.log.refs.Reserving;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.payment.SlotId;

/**
 * Applies the rule for a {@code ref} to what a leader is about to send. It goes by the decision
 * itself, so it holds whoever logged or resumed the payout. Used on the world's loop.
 */
public record RefSifting(PayoutWorld world, Lane lane, RefLookUp refs, Notes notes) {
  /** Those that may go now, in order. It moves, stops or cancels the others, and never fails. */
  CompletableFuture<List<BacklogReader.Due>> mayGo(Stage stage, List<BacklogReader.Due> due) {
    List<BacklogReader.Due> followers = due.stream().filter(RefSifting::follows).toList();
    if (followers.isEmpty()) {
      return CompletableFuture.completedFuture(due);
    }
    // What is in doubt is judged too, since presenting it again may send it again.
    if (stage == Stage.TO_CARRY || stage == Stage.TO_HURRY) {
      // In a group of their own, their look-ups hold up no other payout.
      return notes
          .enter(
              followers.stream()
                  .map(each -> new Note(each.payout().slot(), Note.Next.AWAIT_REF))
                  .toList())
          .thenApply(_ -> due.stream().filter(each -> !follows(each)).toList());
    }
    List<Decision> decisions = followers.stream().map(BacklogReader.Due::decision).toList();
    List<Long> slots = followers.stream().map(each -> each.payout().slot()).toList();
    return refs.judge(decisions, List.of())
        .thenCompose(verdicts -> lost().withPersonsWords(slots, decisions, verdicts))
        .thenComposeAsync(verdicts -> actOn(due, verdicts.iterator()), world.loop());
  }

  private CompletableFuture<List<BacklogReader.Due>> actOn(
      List<BacklogReader.Due> due, Iterator<RefVerdict> ofFollowers) {
    List<BacklogReader.Due> ready = new ArrayList<>();
    SequencedMap<SlotId, String> never = new LinkedHashMap<>();
    List<Note> stops = new ArrayList<>();
    for (BacklogReader.Due each : due) {
      switch (follows(each) ? ofFollowers.next() : new RefVerdict.Go()) {
        case RefVerdict.Go _ -> ready.add(each);
        case RefVerdict.Wait wait -> {
          if (wait.cause() == RefVerdict.Cause.LOST) {
            stops.addAll(RefLookUp.stopping(each.payout().slot()));
          }
        }
        case RefVerdict.Never why when RefRule.isTiedToRef(each.decision()) -> {
          if (!why.equals(RefRule.REPLACES_A_DOUBT)) {
            each.payable()
                .receipt(world.operator())
                .ifPresent(
                    receipt ->
                        never.put(
                            new SlotId(lane.number(), each.payout().slot()), receipt.format()));
          }
        }
        // A hold that never took effect may have left the money with the worker, or with the
        // platform. Only a person knows whether the payment that names it is still due.
        case RefVerdict.Never _ -> stops.addAll(RefLookUp.stopping(each.payout().slot()));
      }
    }
    notes.send(lane.number(), stops);
    // The book has the outcome from the ledger, and what is not cancelled comes round again.
    return new Cancelling(refs.questions(), world.gateways())
        .noteAndCancel(world.loop(), never, CancelRequest.Effort.INSISTING)
        .thenApply(_ -> ready);
  }

  private LostRefs lost() {
    return new LostRefs(world, lane, refs.questions());
  }

  /**
   * The book has only that a payout has a {@code ref} to be judged. So one that is to be listed as
   * awaiting it is judged now. If nothing stands in its way, it goes on if it is {@code young}, and
   * is otherwise merely too old. It never fails.
   */
  CompletableFuture<List<Note>> withTrueReasons(List<Note> news, LongPredicate young) {
    List<Long> slots =
        news.stream()
            .filter(note -> note.remarks().equals(Remarks.waiting(WaitReason.AWAITING_REF)))
            .map(Note::slot)
            .toList();
    if (slots.isEmpty()) {
      return CompletableFuture.completedFuture(news);
    }
    return decisionsIn(slots, Decision::follows)
        .thenCompose(this::verdictsOf)
        .thenApplyAsync(
            verdicts -> news.stream().map(note -> reasoned(note, verdicts, young)).toList(),
            world.loop());
  }

  private static Note reasoned(Note note, Map<Long, RefVerdict> verdicts, LongPredicate young) {
    RefVerdict verdict = verdicts.get(note.slot());
    if (RefVerdict.Wait.BESIDE_LOSS.equals(verdict)) {
      return LostRefs.asLost(note);
    }
    return verdict != null && isUnopposed(verdict) ? freed(note, young.test(note.slot())) : note;
  }

  private CompletableFuture<Map<Long, Decision>> decisionsIn(
      List<Long> slots, Predicate<Decision> wanted) {
    return lane.consult(
            _ -> slots, (store, _) -> decisionsIn(store, slots, wanted), world.readers())
        .thenApply(found -> found.orElse(Map.of()));
  }

  private Map<Long, Decision> decisionsIn(
      LaneStore store, List<Long> slots, Predicate<Decision> wanted) {
    var receipts = new StoredReceipts(store, world.operator());
    Map<Long, Decision> followers = new TreeMap<>();
    for (long slot : slots) {
      receipts
          .body(slot)
          .map(body -> body.decrypt())
          .filter(wanted)
          .ifPresent(decision -> followers.put(slot, decision));
    }
    return followers;
  }

  private CompletableFuture<Map<Long, RefVerdict>> verdictsOf(Map<Long, Decision> followers) {
    return refs.judge(List.copyOf(followers.values()), List.of())
        .thenApply(
            verdicts -> {
              Iterator<RefVerdict> each = verdicts.each().iterator();

              return followers.keySet().stream()
                  .collect(Collectors.toMap(slot -> slot, _ -> each.next()));
            });
  }

  /** The attempt that frees a rival's part does not take it yet. */
  private static boolean isUnopposed(RefVerdict verdict) {
    return verdict instanceof RefVerdict.Go || verdict.equals(Reserving.CONTESTED);
  }

  private static Note freed(Note listing, boolean young) {
    return young
        ? new Note(listing.slot(), Note.Next.GO_ON)
        : new Note(
            listing.slot(), listing.outcome(), listing.next(), Remarks.waiting(WaitReason.TOO_OLD));
  }

  private static boolean follows(BacklogReader.Due due) {
    return due.decision().follows();
  }
}
