package org.tallyway.log.dispatch;

import java.util.Optional;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.state.LeafBatch;
import org.tallyway.log.state.Operator;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.receipt.Receipt;

/** A payout that has its slot, with all that a gateway needs of it. */
public record Payable(LeafBatch batch, int position, KeyedBody body, Decision decision) {
  /** Empty if its entry is lost or damaged, or this node lacks a key for it. */
  static Optional<Payable> read(StoredReceipts stored, Operator operator, long slot) {
    // An old batch brings the body with it, so asking for that first saves a wait for the store.
    return stored.unlessDamaged(
        () ->
            stored
                .batchOf(slot)
                .filter(batch -> batch.isBroken() || batch.signed(operator).isPresent())
                .flatMap(batch -> stored.body(slot).map(body -> at(slot, batch, body)))
                .filter(payout -> payout.batch.has(payout.position)));
  }

  private static Payable at(long slot, LeafBatch batch, KeyedBody body) {
    return new Payable(batch, (int) (slot - batch.leaf(0).slot()), body, body.decrypt());
  }

  public long slot() {
    return batch.slotAt(position);
  }

  Optional<Receipt> receipt(Operator operator) {
    return batch.publicPart(position, operator).map(part -> new Receipt(part, body));
  }
}
