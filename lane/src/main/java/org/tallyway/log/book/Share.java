package org.tallyway.log.book;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * What one page has of a group, so that a search can pass over the page without reading it.
 *
 * @param firstSlot none has a lower slot
 * @param sinceUtcMs none has waited since earlier
 */
public record Share(int count, long firstSlot, long sinceUtcMs) implements Wire {
  static Share decode(Decoder in) {
    return new Share(in.number(Page.SLOTS), in.number(), in.number());
  }

  @Override
  public void encode(Encoder out) {
    out.number(count).number(firstSlot).number(sinceUtcMs);
  }
}
