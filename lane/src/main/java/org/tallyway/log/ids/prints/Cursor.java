package org.tallyway.log.ids.prints;

/** Goes through entries in the order of their fingerprints, and then of their blocks. */
class Cursor {
  static final long END = Long.MAX_VALUE;

  final long[] prints;
  final int[] blocks;
  int at;
  int size;

  Cursor(long[] prints, int[] blocks, int size) {
    this.prints = prints;
    this.blocks = blocks;
    this.size = size;
  }

  /** The present entry's fingerprint, or {@link #END}. */
  final long print() {
    return at < size || refill() ? prints[at] : END;
  }

  final int block() {
    return blocks[at];
  }

  /** Moves on, and returns the new {@link #print}. */
  final long next() {
    at++;
    return print();
  }

  /** Puts at least one more entry in the arrays, if there is one. */
  boolean refill() {
    return false;
  }
}
