package org.tallyway.log.book;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * How far the book has got.
 *
 * @param appliedIndex that of the last command with news
 * @param cursor the place after the last of the ledger's facts that it has
 * @param uncheckedFrom see {@link Book#uncheckedFrom}
 * @param grouped false if format version 2 wrote it, which kept no {@link Groups}
 * @param utcMs see {@link Book#advanceTo}
 */
record Position(
    long appliedIndex, long events, String cursor, long uncheckedFrom, boolean grouped, long utcMs)
    implements Wire {
  static final Position START = new Position(0, 0, "", Book.ALL_CHECKED, true, 0);

  static Position decode(Decoder in) {
    long appliedIndex = in.number();
    long events = in.number();
    boolean grouped = in.remaining() > 0;
    return new Position(
        appliedIndex,
        events,
        grouped ? in.text(Integer.MAX_VALUE) : "",
        grouped ? in.i64() : 0,
        grouped,
        in.remaining() > 0 ? in.number() : 0);
  }

  @Override
  public void encode(Encoder out) {
    out.number(appliedIndex).number(events).text(cursor).i64(uncheckedFrom).number(utcMs);
  }
}
