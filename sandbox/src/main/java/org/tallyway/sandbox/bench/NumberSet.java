package org.tallyway.sandbox.bench;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** A set of numbers that come in dense runs, at about one bit each. */
final class NumberSet {
  private static final int PAGE_BITS = 20;
  private static final long PAGE_MASK = (1 << PAGE_BITS) - 1;

  private final Map<Long, BitSet> pages = new HashMap<>();

  /** Returns false if the number was there already. */
  boolean add(long number) {
    BitSet page = pages.computeIfAbsent(number >>> PAGE_BITS, _ -> new BitSet());
    boolean fresh = !page.get((int) (number & PAGE_MASK));
    page.set((int) (number & PAGE_MASK));
    return fresh;
  }

  boolean contains(long number) {
    BitSet page = pages.get(number >>> PAGE_BITS);
    return page != null && page.get((int) (number & PAGE_MASK));
  }

  LongStream stream() {
    return pages.entrySet().stream()
        .flatMapToLong(
            page -> page.getValue().stream().mapToLong(bit -> (page.getKey() << PAGE_BITS) | bit));
  }
}
