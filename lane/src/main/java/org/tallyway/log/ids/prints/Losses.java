package org.tallyway.log.ids.prints;

import java.util.List;
import java.util.stream.Stream;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.Wire;

/**
 * The fingerprints that bad pages may have held. None of them counts as absent until the owner has
 * given those of every volume again.
 *
 * @param nextVolume those below it have been given again
 */
record Losses(List<Range> ranges, int nextVolume) implements Wire {
  static final Losses NONE = new Losses(List.of(), Integer.MIN_VALUE);

  private static final int MOST_RANGES = 256;

  static Losses decode(Decoder in) {
    return new Losses(in.list(MOST_RANGES, Range::decode), in.i32());
  }

  @Override
  public void encode(Encoder out) {
    out.list(ranges).i32(nextVolume);
  }

  Losses with(List<Range> more) {
    List<Range> all = Stream.concat(ranges.stream(), more.stream()).toList();
    return new Losses(all.size() > MOST_RANGES ? List.of(Range.ALL) : all, Integer.MIN_VALUE);
  }

  boolean holds(long print) {
    for (int i = 0; i < ranges.size(); i++) {
      if (ranges.get(i).holds(print)) {
        return true;
      }
    }
    return false;
  }
}
