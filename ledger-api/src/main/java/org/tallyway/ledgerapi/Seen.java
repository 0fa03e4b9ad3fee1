package org.tallyway.ledgerapi;

import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.json.JsonException;
import org.tallyway.runtime.json.JsonValue;

/**
 * How far a shard had got when the sender of an order looked. The order undoes nothing that came
 * later, however long it is on its way and however often it is repeated
 * (journal/orders-say-what-they-saw.md).
 *
 * @param generation as in a {@link Mark}, like the index
 */
public record Seen(int shard, long generation, long index) implements Wire {
  /** Where a gateway gives one for each slot. */
  public static final String PATH = "/v1/payments/seen";

  public static final String FIELD = "seen";

  public static final LedgerWire.Format<Seen> FORMAT =
      new LedgerWire.Format<>(Seen::encode, Seen::decode);

  public static Seen decode(Decoder in) {
    return new Seen(in.number(Genesis.MAX_SHARDS), in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(shard).number(generation).number(index);
  }

  public String text() {
    return Bytes.wrap(toBytes()).base64Url();
  }

  /** Throws a {@link JsonException} unless it is a {@link #text}. */
  public static Seen read(JsonValue json) {
    try {
      return FORMAT.decode(Bytes.fromBase64Url(json.text()).array());
    } catch (InvalidException invented) {
      throw new JsonException("'" + FIELD + "' is not one that a gateway gave.");
    }
  }
}
