package org.tallyway.log.journal;

import org.tallyway.log.ids.StoredIds;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Where the journal and the ids stand at one of the lane's durable points.
 *
 * @param ids see {@link StoredIds#writeOut}
 */
public record IndexMark(Journal.Mark journal, long ids) implements Wire {
  public static final IndexMark EMPTY = new IndexMark(Journal.Mark.EMPTY, StoredIds.NOT_BEGUN);

  public static IndexMark decode(Decoder in) {
    return new IndexMark(Journal.Mark.decode(in), in.i64());
  }

  @Override
  public void encode(Encoder out) {
    out.put(journal).i64(ids);
  }
}
