package org.tallyway.log.intake;

import org.tallyway.client.log.DecisionResult;
import org.tallyway.log.dispatch.Payable;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.receipt.Receipt;
import org.tallyway.protocol.window.ReservedWindow;

/** What a caller is shown of a decision that has its slot. */
final class Receipts {
  private Receipts() {}

  /** Its receipt, unless this node lacks the window's key. The first call for a batch signs it. */
  static DecisionResult of(Payable row, Operator operator) {
    return of(row.decision().id(), row.batch(), row.position(), row.body(), operator);
  }

  static DecisionResult of(
      String id, LeafBatch batch, int position, KeyedBody body, Operator operator) {
    return batch
        .publicPart(position, operator)
        .<DecisionResult>map(part -> at(id, batch, position, new Receipt(part, body).format()))
        .orElseGet(() -> NoReceiptResults.keyMissing(id));
  }

  /** Only its place. */
  static DecisionResult.Issued without(Payable row) {
    return at(row.decision().id(), row.batch(), row.position(), "");
  }

  static DecisionResult.Issued at(String id, LeafBatch batch, int position, String receipt) {
    ReservedWindow window = batch.window();
    return new DecisionResult.Issued(
        id, window.lane(), batch.slotAt(position), window.window(), receipt);
  }
}
