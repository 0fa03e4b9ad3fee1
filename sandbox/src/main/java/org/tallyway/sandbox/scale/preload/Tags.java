package org.tallyway.sandbox.scale.preload;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import org.tallyway.protocol.counts.CountsTree;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.wire.Bisection;

/** The tags of the accounts that take turns, in their {@link AccountOrder}. */
record Tags(MemorySegment words) {
  int size() {
    return (int) (words.byteSize() / Hash.BYTES);
  }

  Hash get(int turn) {
    return new Hash(word(turn, 0), word(turn, 1), word(turn, 2), word(turn, 3));
  }

  void set(int turn, Hash tag) {
    long[] all = {tag.w0(), tag.w1(), tag.w2(), tag.w3()};
    MemorySegment.copy(all, 0, words, JAVA_LONG, (long) turn * Hash.BYTES, all.length);
  }

  /** The first turn in each bucket of the counts, and then the number of turns. */
  int[] bucketStarts() {
    int[] starts = new int[CountsTree.BUCKETS + 1];
    Arrays.parallelSetAll(
        starts,
        bucket ->
            (int) Bisection.first(size(), turn -> CountsTree.bucketOf(get((int) turn)) >= bucket));
    return starts;
  }

  private long word(int turn, int word) {
    return words.get(JAVA_LONG, (long) turn * Hash.BYTES + (long) word * Long.BYTES);
  }
}
