package org.tallyway.log.ids.prints;

import java.util.SplittableRandom;
import org.tallyway.log.ids.prints.Cursor;
import org.tallyway.log.ids.prints.Range;
import module java.base;

/** About so many random fingerprints of a range, in order, as sorting them would give. */
final class Spread extends Cursor {
  private final SplittableRandom random = new SplittableRandom();
  private final Range range;
  private final double meanGap;
  private final int oldBlocks;
  private long next;

  Spread(Range range, long count, int oldBlocks) {
    super(new long[1024], new int[1024], 0);
    this.range = range;
    this.oldBlocks = oldBlocks;
    meanGap = (double) range.size() / count;
    next = range.from();
  }

  @Override
  boolean refill() {
    for (at = size = 0; size < prints.length && next < range.to(); size++) {
      prints[size] = next;
      blocks[size] = -1 - random.nextInt(oldBlocks);
      next += 1 + (long) (random.nextExponential() * meanGap);
    }
    return size > 0;
  }
}
