package org.tallyway.watch.audit;

import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * Where the search of a window's wrong counts root has got to. A restart goes on from here, since
 * the operator can make each step take a whole deadline.
 *
 * @param level the maps differ among the 2^level buckets around the tag's
 */
record SearchStep(long window, Hash tag, int level) implements Wire {
  static SearchStep decode(Decoder in) {
    return new SearchStep(in.number(), Hash.decode(in), in.number(CountsTree.DEPTH));
  }

  @Override
  public void encode(Encoder out) {
    out.number(window).put(tag).number(level);
  }
}
