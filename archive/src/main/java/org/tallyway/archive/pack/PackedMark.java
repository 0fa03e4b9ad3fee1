package org.tallyway.archive.pack;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * How far history is packed.
 *
 * @param entriesEnd where the packed windows end in the stream of entries
 * @param tilesEnd the same, in the stream of tiles
 */
public record PackedMark(long windows, long entriesEnd, long tilesEnd, long objects, long blocks)
    implements Wire {
  public static final PackedMark NONE = new PackedMark(0, 0, 0, 0, 0);

  public static PackedMark decode(Decoder in) {
    return new PackedMark(in.number(), in.number(), in.number(), in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(windows).number(entriesEnd).number(tilesEnd).number(objects).number(blocks);
  }
}
