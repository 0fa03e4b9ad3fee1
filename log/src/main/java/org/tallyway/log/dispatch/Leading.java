package org.tallyway.log.dispatch;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.tallyway.log.link.Notes;
import org.tallyway.log.link.Parking;
import org.tallyway.log.link.PayoutWorld;
import org.tallyway.log.link.StoredBatches;
import org.tallyway.log.link.StoredReceipts;
import org.tallyway.log.refs.RefLookUp;
import org.tallyway.log.state.Lane;
import org.tallyway.log.store.LaneStore;
import org.tallyway.protocol.decision.PaymentReport;
import org.tallyway.protocol.payment.SlotId;

/**
 * What a lane's leader needs for its work on the book.
 *
 * @param batches are shared, since each holds payouts of many banks
 */
record Leading(
    PayoutWorld world,
    Lane lane,
    Notes notes,
    RefLookUp refs,
    OpenPayouts open,
    StoredBatches batches) {
  /** For one reading. */
  StoredReceipts stored(LaneStore store) {
    return new StoredReceipts(store, world.operator(), batches);
  }

  Parking parking() {
    return new Parking(world.gateways(), world.loop(), lane.number());
  }

  RefSifting sifting() {
    return new RefSifting(world, lane, refs, notes);
  }

  Unsendable unsendable() {
    return new Unsendable(world, lane, notes);
  }

  /** The ledger's word on each slot, or {@code UNKNOWN}. Call it on the world's loop. */
  CompletableFuture<List<PaymentReport>> reports(List<Long> slots) {
    var heard = new CompletableFuture<List<PaymentReport>>();
    world
        .gateways()
        .reports(
            world.loop(),
            slots.stream().map(slot -> new SlotId(lane.number(), slot)).toList(),
            heard::complete);
    return heard;
  }
}
