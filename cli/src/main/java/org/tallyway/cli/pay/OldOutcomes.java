package org.tallyway.cli.pay;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.tallyway.cli.table.OldOutcome;
import org.tallyway.client.payout.PayoutResult;
import org.tallyway.csv.Amounts;
import org.tallyway.csv.CsvTable;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.PaymentOutcome;

/** What the table of an import says became of its rows, which the mirror's word must bear out. */
final class OldOutcomes implements DecisionTable.Beside {
  private static final OldOutcome IN_FULL = new OldOutcome(OldOutcome.PAID, OptionalLong.empty());
  private static final OldOutcome UNSAID = new OldOutcome(OldOutcome.PENDING, OptionalLong.empty());

  private final Amounts amounts;

  /** By id. Nearly all of a table with outcomes was paid in full, and is left out. */
  private final Map<String, OldOutcome> unusual = new ConcurrentHashMap<>();

  private volatile OldOutcome usual = UNSAID;

  OldOutcomes(Amounts amounts) {
    this.amounts = amounts;
  }

  @Override
  public List<String> columns() {
    return List.of(OldOutcome.OUTCOME, OldOutcome.RETURNED_MINOR);
  }

  @Override
  public boolean isComplete(String column, String cell) {
    return column.equals(OldOutcome.OUTCOME) && OldOutcome.isWord(cell);
  }

  @Override
  public void read(Decision decision, CsvTable row) {
    usual = row.has(OldOutcome.OUTCOME) ? IN_FULL : UNSAID;
    String cell = row.cell(OldOutcome.OUTCOME);
    OldOutcome said =
        OldOutcome.read(
            cell.isBlank() ? OldOutcome.PAID : cell, row, amounts, decision.amountMinor());
    // A mirror records these without asking, so they would stand as executed.
    require(
        decision.kind().paysWorker() || said.isPaidInFull(),
        "a "
            + decision.kind().code()
            + " is imported only as paid in full; give what still stands of it, or delete the row");
    if (!said.isPaidInFull()) {
      unusual.put(decision.id(), said);
    } else if (cell.isBlank() && usual.equals(IN_FULL)) {
      unusual.put(decision.id(), UNSAID);
    }
  }

  boolean hasFailed(String id) {
    return of(id).hasFailed();
  }

  /** Whether less has come back than the table says. The mirror may be about to record it. */
  boolean lacksReturn(PayoutResult.Logged logged) {
    OldOutcome said = of(logged.issued().id());
    return logged.isPaid()
        && (said.word().equals(OldOutcome.RETURNED)
            || said.returnedMinor().orElse(0) > logged.remarks().returnedMinor());
  }

  /** For one that has ended. More may have come back since the table was written. */
  Optional<String> differenceFrom(PayoutResult.Logged logged) {
    OldOutcome said = of(logged.issued().id());
    boolean differs =
        !said.word().equals(OldOutcome.PENDING)
            && (lacksReturn(logged)
                || said.word().equals(OldOutcome.REJECTED)
                    != (logged.outcome() == PaymentOutcome.REJECTED));
    String part =
        said.returnedMinor().orElse(0) == 0
            ? ""
            : " with returned_minor " + said.returnedMinor().getAsLong();
    return Optional.of(
            "the table says " + said.word() + part + ", and the old system's service has not")
        .filter(_ -> differs);
  }

  private OldOutcome of(String id) {
    return unusual.getOrDefault(id, usual);
  }
}
