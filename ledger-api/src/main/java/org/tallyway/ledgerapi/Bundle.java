package org.tallyway.ledgerapi;

import java.util.List;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.rpc.Rpc;
import org.tallyway.spend.Presentation;

/**
 * Receipts from one signed batch and one {@link Run}, presented together.
 *
 * @param receipts their public parts, as {@link PackedReceipts}. The ledger keeps these as evidence
 *     until a watch has checked the claims.
 */
public record Bundle(List<Presentation> presentations, byte[] receipts) implements Wire {
  public Bundle {
    InvalidException.require(!presentations.isEmpty(), "a bundle is empty");
    Run run = presentations.getFirst().slot().run();
    for (Presentation presentation : presentations) {
      InvalidException.require(presentation.slot().run().equals(run), "a bundle spans two runs");
    }
  }

  public Run run() {
    return presentations.getFirst().slot().run();
  }

  @Override
  public void encode(Encoder out) {
    out.list(presentations).bytes(receipts);
  }

  static Bundle decode(Decoder in) {
    return new Bundle(
        in.list(LedgerWire.MAX_ITEMS, Presentation::decode),
        in.bytes(Rpc.MAX_MESSAGE_BYTES).array());
  }
}
