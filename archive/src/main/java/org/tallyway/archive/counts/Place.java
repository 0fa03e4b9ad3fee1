package org.tallyway.archive.counts;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Where a page is stored, and what lies below it. Each position may be {@link #NONE}.
 *
 * @param at the position of a tile's newest record
 * @param oldestBase the lowest position of a bucket's base that it needs
 * @param oldestPatch the lowest position of a bucket's patch that it needs
 * @param oldestTile the lowest position of a tile's record that it needs
 * @param rows how many rows it has below it. A missing page counts as one.
 * @param incomplete whether it, or a page below it, is missing
 */
public record Place(
    long at, long oldestBase, long oldestPatch, long oldestTile, long rows, boolean incomplete)
    implements Wire {
  static final long NONE = Long.MAX_VALUE;
  static final Place EMPTY = new Place(NONE, NONE, NONE, NONE, 0, false);

  /** Only the page's hash is known, so its content must be borrowed. */
  static final Place MISSING = new Place(NONE, NONE, NONE, NONE, 1, true);

  static Place decode(Decoder in) {
    return new Place(
        position(in), position(in), position(in), position(in), in.number(), in.bool());
  }

  @Override
  public void encode(Encoder out) {
    out.number(code(at)).number(code(oldestBase)).number(code(oldestPatch));
    out.number(code(oldestTile)).number(rows).bool(incomplete);
  }

  boolean isEmpty() {
    return rows == 0;
  }

  static long code(long position) {
    return position == NONE ? 0 : position + 1;
  }

  static long position(Decoder in) {
    long code = in.number();
    return code == 0 ? NONE : code - 1;
  }
}
