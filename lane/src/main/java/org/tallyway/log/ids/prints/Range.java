package org.tallyway.log.ids.prints;

import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/** The fingerprints from one up to but not another. */
record Range(long from, long to) implements Wire {
  static final Range ALL = new Range(0, 1L << Fingerprints.BITS);

  static Range decode(Decoder in) {
    return new Range(in.i64(), in.i64());
  }

  @Override
  public void encode(Encoder out) {
    out.i64(from).i64(to);
  }

  long size() {
    return to - from;
  }

  boolean holds(long print) {
    return print >= from && print < to;
  }

  /** Which of so many equal parts has the fingerprint. The size must be a power of two. */
  int partOf(long print, int parts) {
    return (int)
        Math.unsignedMultiplyHigh((print - from) << (Long.numberOfLeadingZeros(size()) + 1), parts);
  }
}
