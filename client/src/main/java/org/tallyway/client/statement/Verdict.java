package org.tallyway.client.statement;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.tallyway.protocol.board.Status;

/**
 * Whether a statement is whole, and if not, exactly why.
 *
 * @param asOf when the oldest of the lanes' counts was sealed; later decisions are not covered
 * @param board the board's status when the statement was asked for
 * @param staleLanes lanes with no count as new as their newest seal in that status
 * @param unreadable entries that the passbook does not open
 * @param uncounted sealed entries that the operator left out of the count
 */
public record Verdict(
    Instant asOf,
    Status board,
    long entries,
    List<Missing> missing,
    List<Integer> staleLanes,
    long unreadable,
    long uncounted) {
  /** Entries that the sealed count promises, from ordinal {@code first} to {@code last}. */
  public record Missing(int lane, long first, long last) {}

  public boolean complete() {
    return faults().isEmpty();
  }

  /** A sentence for each way in which the statement is not whole. */
  public List<String> faults() {
    List<String> faults = new ArrayList<>();
    for (Missing gap : missing) {
      faults.add(
          gap.first() == gap.last()
              ? "Entry %s of lane %s is missing.".formatted(gap.first(), gap.lane())
              : "Entries %s to %s of lane %s are missing."
                  .formatted(gap.first(), gap.last(), gap.lane()));
    }
    for (int lane : staleLanes) {
      faults.add("Lane %s has no count under its newest seal.".formatted(lane));
    }
    if (unreadable > 0) {
      faults.add("Sealed entries that cannot be read: %s.".formatted(unreadable));
    }
    if (uncounted > 0) {
      faults.add(
          "Sealed entries that the operator left out of its count: %s.".formatted(uncounted));
    }
    return faults;
  }
}
