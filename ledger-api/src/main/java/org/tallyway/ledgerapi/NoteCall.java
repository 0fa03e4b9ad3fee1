package org.tallyway.ledgerapi;

import org.tallyway.protocol.genesis.Genesis;
import org.tallyway.protocol.wire.Bytes;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;

/**
 * Asks one board node to replace its note of a shard's mark, if it holds the one that the caller
 * has seen. The reply is the note that it then holds, once that or a successor is on its disk. It
 * cannot read notes.
 */
public record NoteCall(int shard, Bytes seen, Bytes offered) implements Wire {
  public static final RpcMethod METHOD = RpcMethod.of("board.note", Role.LEDGER);

  /** What a node holds that has no note. */
  public static final Bytes NONE = Bytes.wrap(new byte[0]);

  public static final int MAX_NOTE_BYTES = 128;

  /** One that changes nothing. */
  public static NoteCall toRead(int shard) {
    return new NoteCall(shard, NONE, NONE);
  }

  public static NoteCall decode(Decoder in) {
    return new NoteCall(
        in.number(Genesis.MAX_SHARDS - 1), in.bytes(MAX_NOTE_BYTES), in.bytes(MAX_NOTE_BYTES));
  }

  @Override
  public void encode(Encoder out) {
    out.number(shard).bytes(seen).bytes(offered);
  }
}
