package org.tallyway.replication.copy;

import java.util.List;
import java.util.zip.CRC32C;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.replication.model.Anchor;
import org.tallyway.runtime.config.Role;
import org.tallyway.runtime.rpc.RpcMethod;

/**
 * The calls of a copy: ask for an offer, read the files that it lists, and release it.
 *
 * @param offerAny as {@code offer}, but a donor that knows of a flaw in its files answers too
 */
record CopyProtocol(RpcMethod offer, RpcMethod offerAny, RpcMethod read, RpcMethod release) {
  static final int CHUNK_BYTES = 1 << 20;

  static CopyProtocol of(Role role) {
    return new CopyProtocol(
        RpcMethod.of("raft.copy.offer", role),
        RpcMethod.of("raft.copy.offer-any", role),
        RpcMethod.of("raft.copy.read", role),
        RpcMethod.of("raft.copy.release", role));
  }

  /** The same calls, for a copier that has found no sound donor. */
  CopyProtocol takingAny() {
    return new CopyProtocol(offerAny, offerAny, read, release);
  }

  /**
   * Asks for files that hold every command of a committed prefix. It is repeated, with the same id,
   * until the answer holds an offer: an export can take longer than a call should.
   */
  record Need(long id, Anchor prefix) implements Wire {
    @Override
    public void encode(Encoder out) {
      prefix.encodeTail(out.i64(id).put(prefix));
    }

    static Need decode(Decoder in) {
      return new Need(in.i64(), Anchor.decode(in).withTail(in));
    }
  }

  /** A file or a directory, named from the export's root. */
  record Item(String name, boolean directory, long size) implements Wire {
    private static final int MAX_NAME_BYTES = 1024;

    @Override
    public void encode(Encoder out) {
      out.text(name).bool(directory).number(size);
    }

    static Item decode(Decoder in) {
      return new Item(in.text(MAX_NAME_BYTES), in.bool(), in.number());
    }
  }

  /** The items of an export, from its root down; none while it is still being made. */
  record Offer(List<Item> items) implements Wire {
    @Override
    public void encode(Encoder out) {
      out.list(items);
    }

    static Offer decode(Decoder in) {
      return new Offer(in.list(Integer.MAX_VALUE, Item::decode));
    }
  }

  /** A part of one item of an offer. The answer is its bytes, then their checksum. */
  record Chunk(long offer, int item, long offset, int length) implements Wire {
    @Override
    public void encode(Encoder out) {
      out.i64(offer).number(item).number(offset).number(length);
    }

    static Chunk decode(Decoder in) {
      return new Chunk(in.i64(), in.number(Integer.MAX_VALUE), in.number(), in.number(CHUNK_BYTES));
    }

    int checksum(byte[] answer) {
      var crc = new CRC32C();
      crc.update(answer, 0, length);
      return (int) crc.getValue();
    }
  }
}
