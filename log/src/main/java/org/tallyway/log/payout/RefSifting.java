package org.tallyway.log.payout;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.tallyway.log.book.Note;
import org.tallyway.log.book.Stage;
import org.tallyway.log.ref.RefVerdict;

/**
 * Applies the rule for a {@code ref} to what a leader is about to send. It goes by the decision
 * itself, so it holds whoever logged or resumed the payout. Used on the world's loop.
 */
record RefSifting(PayoutWorld world, int lane, RefLookUp refs, Courier courier, Notes notes) {
  /** Those that may go now, in order. It moves or cancels the others, and never fails. */
  CompletableFuture<List<Sending.Due>> mayGo(Stage stage, List<Sending.Due> due) {
    List<Sending.Due> followers = due.stream().filter(RefSifting::follows).toList();
    if (followers.isEmpty()) {
      return CompletableFuture.completedFuture(due);
    }
    // What is in doubt is judged too, since presenting it again may send it again.
    if (stage == Stage.TO_CARRY) {
      // In a group of their own, their look-ups hold up no other payout.
      return notes
          .enter(
              followers.stream()
                  .map(each -> new Note(each.payout().slot(), Note.Next.AWAIT_REF))
                  .toList())
          .thenApply(_ -> due.stream().filter(each -> !follows(each)).toList());
    }
    return refs.judge(followers.stream().map(Sending.Due::decision).toList(), List.of())
        .thenComposeAsync(verdicts -> actOn(due, verdicts.each().iterator()), world.loop());
  }

  private CompletableFuture<List<Sending.Due>> actOn(
      List<Sending.Due> due, Iterator<RefVerdict> ofFollowers) {
    List<Sending.Due> ready = new ArrayList<>();
    List<Courier.Load> never = new ArrayList<>();
    for (Sending.Due each : due) {
      switch (follows(each) ? ofFollowers.next() : new RefVerdict.Go()) {
        case RefVerdict.Go _ -> ready.add(each);
        case RefVerdict.Wait _ -> {}
        case RefVerdict.Never _ -> never.add(each.load(lane));
      }
    }
    if (never.isEmpty() || !world.gateways().areKnown()) {
      return CompletableFuture.completedFuture(ready);
    }
    // The book has the outcome from the ledger, and what is not cancelled comes round again.
    return courier.cancel(world.loop(), never).handle((_, _) -> ready);
  }

  private static boolean follows(Sending.Due due) {
    return due.decision().ref() != null;
  }
}
