package org.tallyway.protocol.archive;

import java.util.List;
import org.tallyway.protocol.window.Windows;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * A log node's word on which entries of a page are damaged or given up there. It has no proof.
 *
 * @param indexes within the window
 */
public record LackedEntries(List<Integer> indexes) implements Wire {
  public static LackedEntries decode(Decoder in) {
    return new LackedEntries(in.list(EntryPage.MAX_ENTRIES, each -> each.number(Windows.SIZE - 1)));
  }

  @Override
  public void encode(Encoder out) {
    out.list(indexes, (each, index) -> each.number(index));
  }
}
