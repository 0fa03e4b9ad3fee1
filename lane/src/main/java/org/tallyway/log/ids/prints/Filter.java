package org.tallyway.log.ids.prints;

import org.jspecify.annotations.Nullable;
import org.tallyway.archive.store.Prefetch;

/**
 * A Bloom filter that gives each fingerprint five bits of one word, so a test reads memory once.
 */
final class Filter {
  private final Range range;
  private final long[] words;

  Filter(Range range, long bits) {
    this.range = range;
    words = new long[Math.toIntExact(bits / Long.SIZE + 1)];
  }

  void add(long print) {
    words[range.partOf(print, words.length)] |= bitsOf(print);
  }

  /** Makes {@link #mayHold} quicker for each fingerprint that has a filter beside it. */
  static void expect(@Nullable Filter[] filters, long[] prints) {
    int[] places = new int[prints.length];
    for (int i = 0; i < prints.length; i++) {
      Filter filter = filters[i];
      places[i] = filter == null ? 0 : filter.range.partOf(prints[i], filter.words.length);
    }
    long sum = 0;
    for (int i = 0; i < prints.length; i++) {
      Filter filter = filters[i];
      sum += filter == null ? 0 : filter.words[places[i]];
    }
    Prefetch.keep(sum);
  }

  boolean mayHold(long print) {
    return (~words[range.partOf(print, words.length)] & bitsOf(print)) == 0;
  }

  private static long bitsOf(long print) {
    return (1L << print)
        | (1L << (print >>> 6))
        | (1L << (print >>> 12))
        | (1L << (print >>> 18))
        | (1L << (print >>> 24));
  }
}
