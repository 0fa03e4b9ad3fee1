package org.tallyway.log.ids.prints;

import java.util.Arrays;

/**
 * One side of a merge.
 *
 * @param count about how many entries it has
 * @param stamp differs between inputs whose entries differ
 */
record Input(Cursor entries, long count, int leastBlock, int mostBlock, long stamp) {
  static Input none() {
    return new Input(
        new Cursor(new long[0], new int[0], 0), 0, Integer.MAX_VALUE, Integer.MIN_VALUE, 0);
  }

  /** The entries must be in order. */
  static Input of(long[] prints, int[] blocks) {
    var span = Arrays.stream(blocks).summaryStatistics();
    long stamp = Arrays.stream(prints).sum() + span.getSum();
    return new Input(
        new Cursor(prints, blocks, prints.length),
        prints.length,
        span.getMin(),
        span.getMax(),
        stamp);
  }
}
