package org.tallyway.archive.counts;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Where a page is stored, and what lies below it.
 *
 * @param at the position of its newest record, or {@link #NONE}
 * @param oldestRows the lowest position of a bucket's record that it needs
 * @param oldestTile the lowest position of a tile's record that it needs
 * @param rows how many rows it has below it. A missing page counts as one.
 * @param incomplete whether it, or a page below it, is missing
 */
public record Place(long at, long oldestRows, long oldestTile, long rows, boolean incomplete)
    implements Wire {
  static final long NONE = Long.MAX_VALUE;
  static final Place EMPTY = new Place(NONE, NONE, NONE, 0, false);

  /** Only the page's hash is known, so its content must be borrowed. */
  static final Place MISSING = new Place(NONE, NONE, NONE, 1, true);

  static Place decode(Decoder in) {
    return new Place(position(in), position(in), position(in), in.number(), in.bool());
  }

  @Override
  public void encode(Encoder out) {
    out.number(code(at)).number(code(oldestRows)).number(code(oldestTile));
    out.number(rows).bool(incomplete);
  }

  boolean isEmpty() {
    return rows == 0;
  }

  private static long code(long position) {
    return position == NONE ? 0 : position + 1;
  }

  private static long position(Decoder in) {
    long code = in.number();
    return code == 0 ? NONE : code - 1;
  }
}
