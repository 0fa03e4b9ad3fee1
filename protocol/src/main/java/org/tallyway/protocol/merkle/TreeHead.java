package org.tallyway.protocol.merkle;

import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** The size and root of an append-only list. */
public record TreeHead(long size, Hash root) implements Wire {
  public static final TreeHead EMPTY = new TreeHead(0, Merkle.EMPTY_ROOT);

  public static TreeHead decode(Decoder in) {
    return new TreeHead(in.number(), Hash.decode(in));
  }

  @Override
  public void encode(Encoder out) {
    out.number(size).put(root);
  }
}
