package org.tallyway.ledgerapi;

import java.util.List;
import org.tallyway.protocol.payment.SlotId;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** An order of the log's that stops its payouts or lets them go, with what its sender had seen. */
public record SlotOrder(Kind kind, Seen seen, List<SlotId> slots) implements Wire {
  /** Each is as its call in {@link LedgerApi}. The order is part of the format. */
  public enum Kind {
    PARK,
    UNPARK,
    TAKE_BACK
  }

  public static SlotOrder decode(Decoder in) {
    return new SlotOrder(
        in.choice(Kind.values()), Seen.decode(in), in.list(LedgerWire.MAX_ITEMS, SlotId::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.choice(kind).put(seen).list(slots);
  }
}
