package org.tallyway.log.ids.prints;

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
