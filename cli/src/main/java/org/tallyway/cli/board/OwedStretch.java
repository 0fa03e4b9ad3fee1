package org.tallyway.cli.board;

import java.util.List;
import java.util.Optional;
import org.tallyway.protocol.evidence.Stretches;
import org.tallyway.protocol.window.WindowRecord;

/**
 * A bond that was lost for another offence can still pay for one stretch of written-off entries,
 * until the next is posted. So the next waits for that. It is then never posted beside the demand
 * of {@code write-off --forfeit}, which would take it.
 */
record OwedStretch(BoardSession board, List<LaneWriteOff> lanes, long lastBond)
    implements BondWait.Condition {
  @Override
  public Optional<String> obstacle() throws InterruptedException {
    var stretches = new LostStretches(board);
    for (LaneWriteOff lane : lanes) {
      stretches.add(lane.lane, lane.writtenOff());
    }
    if (stretches.isEmpty()) {
      return Optional.empty();
    }
    Stretches paid = stretches.paid();
    return obstacle(paid, stretches.toMiss(paid), lastBond);
  }

  static Optional<String> obstacle(Stretches paid, List<WindowRecord> unpaid, long lastBond) {
    return unpaid.stream()
        .findFirst()
        .filter(_ -> paid.isOwedOne(lastBond))
        .map(
            window ->
                "The bond that is lost can still pay for the entries that were written off in window %d of lane %d. Run `tallyway write-off --forfeit`, or each could take a new one."
                    .formatted(window.window(), window.lane()));
  }
}
