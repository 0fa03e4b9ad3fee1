package org.tallyway.log.link;

import java.util.BitSet;
import java.util.function.IntFunction;
import org.tallyway.log.state.SignedBatch;
import org.tallyway.protocol.decision.KeyedBody;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.receipt.BatchHeader;

/**
 * Some rows of one signed batch, of any kind. Both functions are by position, and are asked only
 * while the frame is being {@linkplain GatewayLink#send sent}.
 */
public record Frame(
    SignedBatch batch, BitSet positions, IntFunction<KeyedBody> bodies, IntFunction<String> banks) {
  SlotId slotAt(int position) {
    BatchHeader header = batch.header().message();
    return new SlotId(header.lane(), header.firstSlot() + position);
  }
}
