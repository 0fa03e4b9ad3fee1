package org.tallyway.log.dispatch;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.client.payout.Remarks;
import org.tallyway.client.payout.WaitReason;
import org.tallyway.log.book.Note;
import org.tallyway.log.clearing.Stops;
import org.tallyway.protocol.decision.PaymentOutcome;

/**
 * Holds the stops against what a leader is about to send from a backlog. A batch is cleared within
 * seconds of its approval, and may then wait there for hours. Used on the world's loop.
 */
record StopSifting(Leading leading) {
  private static final Remarks HELD_BACK = Remarks.waiting(WaitReason.OVER_LIMIT);

  /**
   * Those that may go, in order. It lists the others for a person, but they only wait while this
   * node cannot read a stop.
   */
  List<BacklogReader.Due> mayGo(List<BacklogReader.Due> due) {
    Optional<Stops> stops = leading.lane().machine().map(machine -> machine.clearing().stops());
    if (stops.isEmpty()) {
      return List.of();
    } else if (stops.get().mark() == 0) {
      return due;
    }
    long nowMs = leading.world().rules().clock().millis();
    List<BacklogReader.Due> free = new ArrayList<>();
    List<Note> listings = new ArrayList<>();
    for (BacklogReader.Due each : due) {
      if (each.payout().hasGoneOut() || !stops.get().cover(each.decision(), nowMs)) {
        free.add(each);
      } else if (stops.get().isWhole()) {
        listings.add(
            new Note(each.payout().slot(), PaymentOutcome.UNKNOWN, Note.Next.STOP, HELD_BACK));
      }
    }
    if (!listings.isEmpty()) {
      leading.parking().report(leading.notes(), listings);
    }
    return free;
  }
}
