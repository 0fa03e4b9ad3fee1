package org.tallyway.log.ids;

import java.util.List;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The newest ids at a durable point. With them the commands that follow it can be applied, and
 * their windows sealed, though the id index cannot be read.
 *
 * @param ids those placed at {@code firstSlot} or later, those barred later, and perhaps others
 */
public record RecentIds(long firstSlot, List<IdKey> ids) implements Wire {
  /** Five seconds of the design load, in half of what an archive's marker may take. */
  static final int MAX_COUNT = 1 << 15;

  /** For a point that kept none, given its next slot. */
  public static RecentIds none(long nextSlot) {
    return new RecentIds(nextSlot, List.of());
  }

  public static RecentIds decode(Decoder in) {
    return new RecentIds(in.number(), in.list(MAX_COUNT, IdKey::decode));
  }

  @Override
  public void encode(Encoder out) {
    out.number(firstSlot).list(ids);
  }
}
