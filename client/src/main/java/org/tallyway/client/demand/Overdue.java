package org.tallyway.client.demand;

import java.util.List;
import java.util.Optional;
import org.tallyway.client.board.Certified;
import org.tallyway.client.board.OpenDemands;
import org.tallyway.protocol.board.Status;
import org.tallyway.protocol.evidence.Evidence;
import org.tallyway.protocol.window.WindowRecord;

/** The deadlines that the board's own records show to have been missed. */
public final class Overdue {
  private Overdue() {}

  /** The open windows that are past their deadline. */
  public static List<Evidence.MissedSeal> seals(Status status) {
    return status.lanes().stream()
        .flatMap(lane -> lane.open().stream())
        .filter(open -> status.timeMs() > open.deadlineMs())
        .map(open -> new Evidence.MissedSeal(open.lane(), open.window()))
        .toList();
  }

  /** The offence, if this window was sealed after its deadline. */
  public static Optional<Evidence.MissedSeal> lateSeal(WindowRecord sealed) {
    return sealed.sealedAtMs() > sealed.reserved().deadlineMs()
        ? Optional.of(new Evidence.MissedSeal(sealed.lane(), sealed.window()))
        : Optional.empty();
  }

  public static List<Evidence.MissedDemand> demands(Certified<OpenDemands> page) {
    return page.value().demands().stream()
        .filter(open -> open.isOverdue(page.status().timeMs(), page.status().height()))
        .map(open -> new Evidence.MissedDemand(open.demand().id()))
        .toList();
  }
}
