package org.tallyway.log.dispatch;

import org.tallyway.log.state.LeafBatch;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.protocol.decision.KeyedBody;

/** A payout that has its slot, with all that a gateway needs of it. */
public record Payable(LeafBatch batch, int position, KeyedBody body, Decision decision) {
  public long slot() {
    return batch.leaf(position).slot();
  }
}
