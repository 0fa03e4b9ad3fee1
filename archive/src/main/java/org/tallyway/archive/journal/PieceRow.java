package org.tallyway.archive.journal;

import java.util.function.LongFunction;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.wire.Bisection;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/**
 * Where one piece of a journal ends in the stream that holds it. It begins where the last ended.
 *
 * @param last whether it ends its window
 */
public record PieceRow(JournalPiece.Name name, boolean last, long end) {
  public static final int BYTES = 2 * Long.BYTES + Integer.BYTES + 1;

  public static PieceRow parse(byte[] row) {
    var in = new Decoder(row);
    return new PieceRow(new JournalPiece.Name(in.i64(), in.i32()), in.bool(), in.i64());
  }

  /** The number of the first row with this name or a later one, or else {@code count}. */
  public static long firstFrom(JournalPiece.Name name, long count, LongFunction<PieceRow> rows) {
    return Bisection.first(count, number -> rows.apply(number).name().compareTo(name) >= 0);
  }

  public byte[] toRow() {
    return new Encoder(BYTES).i64(name.window()).i32(name.part()).bool(last).i64(end).toArray();
  }
}
