package org.tallyway.gateway.bank.iso;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.tallyway.gateway.bank.Attempt;

/**
 * A run of reports that all settle one transfer by name, or all send it back. The bank's last turn
 * says where the money is. It follows from the reports' own times, and from the order of filing
 * only where those are equal or missing.
 *
 * @param number rises whenever a further report begins a new last turn. It is a time and no count,
 *     so that it still rises after a restore has lost some reports.
 * @param followsAnother whether the bank had said the opposite before
 * @param reports oldest first
 */
record Turn(boolean isReturn, long number, boolean followsAnother, List<StatusReport> reports) {
  static Optional<Turn> last(FileReports file, Attempt attempt) {
    List<StatusReport> line = inOrder(file, attempt);
    Optional<Turn> last = Optional.empty();
    long clock = 0;
    for (int i = 0; i < line.size(); i++) {
      clock = Math.max(clock + 1, line.get(i).utcMillis());
      boolean isReturn = file.in(line.get(i), attempt).isSentBack();
      if (last.isEmpty() || last.get().isReturn != isReturn) {
        last = Optional.of(new Turn(isReturn, clock, i > 0, line.subList(i, line.size())));
      }
    }
    return last;
  }

  /** A word that was said before may be that old one again, unless its time shows otherwise. */
  private static List<StatusReport> inOrder(FileReports file, Attempt attempt) {
    var line = new ArrayList<StatusReport>();
    for (StatusReport report : file.distinct()) {
      TransferReports said = file.in(report, attempt);
      if (!said.isSentBack() && !said.isSettledByName()) {
        continue;
      }
      int place = line.size();
      while (place > 0 && report.isOlderThan(line.get(place - 1))) {
        place--;
      }
      if (place == 0
          || line.get(place - 1).isOlderThan(report)
          || report.isWordedUnlike(line, attempt)) {
        line.add(place, report);
      }
    }
    return line;
  }

  /** Whether the bank's own times show that this turn had its last word after a report. */
  boolean outlasts(StatusReport other) {
    return other.isOlderThan(reports.getLast());
  }

  /** What the ledger is to hear of it. */
  ReturnWord wordOn(Attempt attempt) {
    return ReturnWord.of(attempt.reference(), isReturn, number);
  }

  String codeFor(Attempt attempt) {
    return isReturn ? reports.getFirst().codeOf(attempt) : "";
  }
}
