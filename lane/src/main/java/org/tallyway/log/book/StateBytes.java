package org.tallyway.log.book;

import java.util.Arrays;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;

/** A page's byte for each slot. Once nearly all are paid, stretches of equal bytes are shorter. */
final class StateBytes {
  /** In place of the number of bytes. */
  private static final int IN_STRETCHES = Page.SLOTS + 1;

  private StateBytes() {}

  static void encode(Encoder out, byte[] states, int used) {
    int stretches = 0;
    for (int at = 0; at < used; at = endOfStretch(states, at, used)) {
      stretches++;
    }
    if (3 * (stretches + 1) >= used) {
      out.number(used).raw(states, 0, used);
      return;
    }
    out.number(IN_STRETCHES).number(stretches);
    for (int at = 0; at < used; ) {
      int end = endOfStretch(states, at, used);
      out.number(end - at).u8(Byte.toUnsignedInt(states[at]));
      at = end;
    }
  }

  /** Gives the number of bytes that it has filled. */
  static int decode(Decoder in, byte[] states) {
    int head = in.number(IN_STRETCHES);
    if (head != IN_STRETCHES) {
      System.arraycopy(in.raw(head), 0, states, 0, head);
      return head;
    }
    int used = 0;
    for (int left = in.number(Page.SLOTS); left > 0; left--) {
      int end = used + in.number(Page.SLOTS - used);
      Arrays.fill(states, used, end, (byte) in.u8());
      used = end;
    }
    return used;
  }

  private static int endOfStretch(byte[] states, int from, int used) {
    int end = from + 1;
    while (end < used && states[end] == states[from]) {
      end++;
    }
    return end;
  }
}
