package org.tallyway.client.ledger;

import java.util.List;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/** A replica's reply, with the boot id that it knows for each replica of its shard. */
public record Stamped(List<Long> boots, byte[] body) {
  private static final int MAX_REPLICAS = 15;

  public static final LedgerWire.Format<Stamped> FORMAT =
      new LedgerWire.Format<>(
          (reply, out) -> out.list(reply.boots(), Encoder::i64).bytes(reply.body()),
          in -> new Stamped(in.list(MAX_REPLICAS, Decoder::i64), in.bytes(in.remaining()).array()));
}
