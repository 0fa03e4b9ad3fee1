package org.tallyway.cli.board;

import java.util.List;
import java.util.Optional;
import org.tallyway.cli.shell.Target;
import org.tallyway.protocol.evidence.Evidence;

/**
 * Until a write-off's search has ended, a lane cannot answer for the entries that the lost ones cut
 * off, and a demand for one would take the new bond.
 *
 * @param mayHaveLost whether the last bond has a missed demand against it. Otherwise a lane that
 *     does not answer holds nothing up.
 */
record EndedSearches(List<LaneWriteOff> lanes, boolean mayHaveLost) implements BondWait.Condition {
  static EndedSearches of(BoardSession board, Target target, long lastBond)
      throws InterruptedException {
    return new EndedSearches(
        LaneWriteOff.ofEachLane(board, target),
        board.convictions().stream()
            .anyMatch(
                each ->
                    each.evidence() instanceof Evidence.MissedDemand
                        && each.charge().bond() == lastBond));
  }

  @Override
  public Optional<String> obstacle() {
    for (LaneWriteOff each : lanes) {
      Optional<Boolean> searching = each.isSearching();
      if (searching.orElse(mayHaveLost)) {
        return Optional.of(
            (searching.isPresent()
                    ? "Lane %d is still searching for the entries beside those that were written off."
                    : "Lane %d has no leader that can say whether a write-off is under way.")
                .formatted(each.lane));
      }
    }
    return Optional.empty();
  }
}
