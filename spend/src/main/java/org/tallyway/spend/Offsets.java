package org.tallyway.spend;

import java.util.BitSet;
import org.tallyway.protocol.payment.Run;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/** The bytes of a set of one run's slots: its stretches, or a bitmap if that is shorter. */
public final class Offsets {
  private static final int BITMAP_BYTES = Run.SLOTS / Byte.SIZE;

  private Offsets() {}

  public static BitSet only(int offset) {
    var one = new BitSet();
    one.set(offset);
    return one;
  }

  public static void encode(Encoder out, BitSet offsets) {
    int stretches = 0;
    for (int at = offsets.nextSetBit(0);
        at >= 0;
        at = offsets.nextSetBit(offsets.nextClearBit(at))) {
      stretches++;
    }
    if (2 * stretches > Math.ceilDiv(offsets.length(), Byte.SIZE)) {
      byte[] bitmap = offsets.toByteArray();
      out.number(2L * bitmap.length + 1).raw(bitmap);
      return;
    }
    out.number(2L * stretches);
    int end = 0;
    for (int at = offsets.nextSetBit(0); at >= 0; at = offsets.nextSetBit(end)) {
      out.number(at - end);
      end = offsets.nextClearBit(at);
      out.number(end - at);
    }
  }

  public static BitSet decode(Decoder in) {
    int head = in.number(2 * BITMAP_BYTES + 1);
    if (head % 2 == 1) {
      return BitSet.valueOf(in.raw(head / 2));
    }
    var offsets = new BitSet();
    int end = 0;
    for (int left = head / 2; left > 0; left--) {
      int at = end + in.number(Run.SLOTS - end);
      end = at + in.number(Run.SLOTS - at);
      offsets.set(at, end);
    }
    return offsets;
  }
}
