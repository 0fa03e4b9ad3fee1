package org.tallyway.log.intake;

import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.dispatch.Payable;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.ReservedWindow;

/** What a caller is shown of a decision that has its slot. */
final class Receipts {
  private Receipts() {}

  /** Its receipt, unless this node lacks the window's key. The first call for a batch signs it. */
  static DecisionResult of(Payable row, Operator operator) {
    return row.batch()
        .publicPart(row.position(), operator)
        .<DecisionResult>map(part -> at(row, new Receipt(part, row.body()).format()))
        .orElseGet(() -> NoReceiptResults.keyMissing(row.decision().id()));
  }

  /** Only its place. */
  static DecisionResult.Issued without(Payable row) {
    return at(row, "");
  }

  private static DecisionResult.Issued at(Payable row, String receipt) {
    ReservedWindow window = row.batch().window();
    return new DecisionResult.Issued(
        row.decision().id(), window.lane(), row.slot(), window.window(), receipt);
  }
}
