package org.tallyway.protocol.merkle;

import static org.tallyway.protocol.wire.InvalidException.require;

import java.util.List;
import java.util.function.Function;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** An item of one of the board's lists, with its path. The leaf is the item's versioned bytes. */
public record Proven<T extends Wire>(T item, long index, List<Hash> path) implements Wire {
  public static <T extends Wire> Proven<T> decode(Decoder in, Function<Decoder, T> read) {
    return new Proven<>(read.apply(in), in.number(), in.list(Merkle.MAX_PATH, Hash::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.put(item).number(index).list(path);
  }

  /** The item, once shown to be in the list with that certified head. */
  public T under(TreeHead head) {
    Hash root = Merkle.rootFromPath(Merkle.leaf(item.toBytes()), index, head.size(), path);
    require(root.equals(head.root()), "the record is not under the board's certificate");
    return item;
  }
}
