package org.tallyway.log.payout;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Note;
import org.tallyway.log.ref.RefRule;
import org.tallyway.log.ref.RefVerdict;
import org.tallyway.protocol.decision.Decision;

/**
 * Finds decisions that were executed after the outcome of one that they name had changed. Nobody
 * can call back a receipt that a gateway or the engine already holds, so the rule is asked once
 * more before the book takes one as paid.
 */
record LateTakings(RefLookUp refs) {
  /**
   * The notes that may be entered now. It leaves out one whose payment's fate cannot be heard,
   * which stays unfinished and so comes round again. It never fails.
   *
   * @param takings by slot, the decisions that name another and that these notes call paid
   * @param overdue the slots that have waited so long that they go to a person instead
   */
  CompletableFuture<List<Note>> checked(
      List<Note> notes, Map<Long, Decision> takings, LongPredicate overdue) {
    if (takings.isEmpty()) {
      return CompletableFuture.completedFuture(notes);
    }
    return refs.judge(List.copyOf(takings.values()), List.of())
        .thenApply(
            verdicts -> {
              Iterator<RefVerdict> each = verdicts.each().iterator();
              Map<Long, RefVerdict> bySlot = new HashMap<>();
              takings.keySet().forEach(slot -> bySlot.put(slot, each.next()));
              List<Note> checked = new ArrayList<>();
              for (Note note : notes) {
                RefVerdict verdict = bySlot.getOrDefault(note.slot(), new RefVerdict.Go());
                Optional<WaitReason> reason =
                    Optional.ofNullable(takings.get(note.slot()))
                        .flatMap(decision -> RefRule.onceExecuted(decision, verdict));
                if (reason.isPresent() || (verdict.isUndecided() && overdue.test(note.slot()))) {
                  checked.add(forPerson(note, reason.orElse(WaitReason.REF_RETURNED)));
                } else if (!verdict.isUndecided()) {
                  checked.add(note);
                }
              }
              return checked;
            });
  }

  private static Note forPerson(Note note, WaitReason reason) {
    return new Note(
        note.slot(), note.outcome(), note.next(), note.remarks().with(Optional.of(reason)));
  }
}
